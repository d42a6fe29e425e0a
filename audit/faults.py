"""Injects faults into a fleet that `kestrel-lab up` runs, and records the interval of each."""

import collections
import contextlib
import fcntl
import functools
import itertools
import os
import random
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from pathlib import Path
from typing import IO, NamedTuple

from audit.bulk_client import get_overload_path
from audit.fleet import NodeOperator, run_command
from audit.inbox import copy_inbox, replace_inbox
from audit.intervals import MAX_TIME
from audit.link_faults import CUT_KINDS, LINK_KINDS, NARROW_RATE_KBIT, LinkInjector, Trace, run_client, run_lab
from audit.loop_disk import drop_unsynced_writes
from audit.plan import CLASSES, POST, POST_ROLE, Plan, find_allocating_node, is_post
from audit.record import AuditError, Fault, append_fault
from audit.redirect import redirect_messages

DAEMON_KINDS = ("kill", "pause", "wipe", "rollback", "reload", "reboot")
DISK_KINDS = ("disk_full", "read_errors")
OVERLOAD_KINDS = tuple(f"overload_{name}" for name in CLASSES)
POST_KINDS = ("allocator_death", *DAEMON_KINDS, *DISK_KINDS, "clock_step", *CUT_KINDS)
FAULT_KINDS = tuple(dict.fromkeys(POST_KINDS + LINK_KINDS + OVERLOAD_KINDS + ("redirect",)))
TMPFS_KINDS = ("wipe", "rollback", "disk_full")  # They need a file system that frees space at once.
# The others show nothing unless they last for seconds.
SHORT_KINDS = (*DAEMON_KINDS, *DISK_KINDS, "partition", "power_loss")
CLOCK_STEPS_S = (300, 7200, 3 * 86400)  # Each exceeds the minute that TimestampConverter requires.
POLL_INTERVAL_S = 0.25
RELEASE_TIMEOUT_S = 10
POST_FAULT_PERIOD = 10
REBOOT_PROBABILITY = 0.5  # Of a wipe or rollback.
MIN_DISK_FAULT_S = 2  # Added to the duration of a full disk, and to the age of a snapshot.
POST_CHANGE_TIME_S = 5  # Exceeds the 3 s after which a sender changes to another post.
DISK_LOSS_TIME_S = 10  # From the start of a round of overlapping faults.


class FaultGroup(NamedTuple):
    """Kinds that exclude each other on a node, and how a round of overlapping faults draws them."""

    kinds: tuple[str, ...]
    start_range_s: tuple[float, float]  # Relative to DISK_LOSS_TIME_S.
    longest_s: float
    peer_probability: float  # On a node at the other end from those that lose their disks.
    target_probability: float  # On a node that loses its disk.


class ScheduledFault(NamedTuple):
    start_s: float
    kind: str
    duration_s: float
    seed: int = 0


FAULT_GROUPS = {
    "daemon": FaultGroup(DAEMON_KINDS, (-4, 16), 12, 0.8, 0.3),
    "disk": FaultGroup(DISK_KINDS, (-6, 1), 45, 0.8, 0.3),
    "links": FaultGroup(CUT_KINDS, (-6, 16), 12, 0.3, 0.3),
}


def draw_clock_step(generator: random.Random) -> int:
    return generator.choice((-1, 1)) * generator.choice(CLOCK_STEPS_S)


def is_applicable(kind: str, node: str, plan: Plan) -> bool:
    """The links of scouts and of further posts stay as they are, and audit.guests alone acts on guests."""
    if kind == "redirect":
        return any(stream.is_redirected and stream.sender == node for stream in plan.streams)
    if node.startswith("scout-") or (is_post(node) and node != POST):
        return kind in (*DAEMON_KINDS, *DISK_KINDS, "clock_step", "power_loss")
    return not node.startswith("guest-")


def draw_duration(kind: str, node: str, run_duration_s: float, generator: random.Random) -> float:
    longest_s = min(4 if node == POST and kind != "allocator_death" else 30, run_duration_s / 5)
    if kind in SHORT_KINDS:
        return generator.choice((0.05, 0.5, longest_s, longest_s)) * generator.uniform(0.2, 1)
    return longest_s * generator.uniform(0.3, 0.8)


def kill_daemon(node: str, state_directory: Path) -> None:
    """Returns when the daemon has released the lock on its store. `kestrel-lab kill` only sends the signal."""
    run_lab("kill", node)
    with contextlib.suppress(FileNotFoundError), contextlib.ExitStack() as stack:  # The store may not exist yet.
        descriptor = os.open(state_directory / "bulk", os.O_RDONLY)
        stack.callback(os.close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_UN)  # A child that another thread has just forked shares the descriptor.


def copy_directory(source: Path, destination: Path) -> None:
    """Keeps the holes, without which the copy of a full disk would not fit on it."""
    run_command("cp", "--archive", "--sparse=auto", source, destination)


def wait_until_empty(mount_point: Path) -> None:
    """A deleted file keeps its space until the last descriptor is closed, and an exiting daemon closes them in turn."""
    deadline = time.monotonic() + RELEASE_TIMEOUT_S
    while used_bytes := shutil.disk_usage(mount_point).used:
        if time.monotonic() > deadline:
            raise AuditError(f"{mount_point} holds {used_bytes} bytes {RELEASE_TIMEOUT_S} s after its files' deletion")
        time.sleep(0.001)


def draw_round(
    nodes: list[str], kinds: list[str], generator: random.Random
) -> dict[tuple[str, str], list[ScheduledFault]]:
    """Returns overlapping faults by node and group. The posts lose their disks, or all other nodes do."""
    is_post_target = generator.random() < 0.5
    loss_kinds = [kind for kind in ("rollback", "rollback", "wipe") if kind in kinds]
    schedule = collections.defaultdict(list)
    for node in nodes:
        is_target = is_post(node) == is_post_target
        if is_target and loss_kinds:
            schedule[node, "daemon"].append(
                ScheduledFault(0, "rollback", DISK_LOSS_TIME_S - MIN_DISK_FAULT_S, generator.getrandbits(32))
                if generator.choice(loss_kinds) == "rollback"
                else ScheduledFault(DISK_LOSS_TIME_S, "wipe", 0, generator.getrandbits(32))
            )
        for name, group in FAULT_GROUPS.items():
            group_kinds = [kind for kind in group.kinds if kind in kinds]
            if group_kinds and generator.random() < (group.target_probability if is_target else group.peer_probability):
                start_s = DISK_LOSS_TIME_S + generator.uniform(*group.start_range_s)
                kind, seed = generator.choice(group_kinds), generator.getrandbits(32)
                duration_s = generator.uniform(0, group.longest_s)
                schedule[node, name].append(ScheduledFault(start_s, kind, duration_s, seed))
    return schedule


class Disk:
    """A node's file system. One thread can keep it full while another replaces its contents."""

    def __init__(self, mount_point: Path) -> None:
        self.mount_point = mount_point
        self.lock = threading.RLock()
        self.filler: IO[bytes] | None = None

    def allocate_free_space(self) -> None:
        with self.lock, contextlib.suppress(OSError):  # The daemon took some of the space first, or none is free.
            if self.filler:
                descriptor = self.filler.fileno()
                os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, shutil.disk_usage(self.mount_point).free)

    @contextlib.contextmanager
    def open_filler(self) -> Iterator[None]:
        with tempfile.TemporaryFile(dir=self.mount_point) as file:
            self.filler = file
            try:
                yield
            finally:
                with self.lock:
                    file.truncate(0)
                    self.filler = None

    @contextlib.contextmanager
    def replace_directory(self, directory: Path) -> Iterator[None]:
        """Deletes directory, and yields an empty file system. If it was full, it is full again afterwards."""
        with self.lock:
            if self.filler:
                self.filler.truncate(0)
            shutil.rmtree(directory)
            wait_until_empty(self.mount_point)
            yield
            self.allocate_free_space()


class FaultInjector:
    def __init__(
        self,
        plan: Plan,
        state_directories: dict[str, Path],
        operators: dict[str, NodeOperator],
        record_directory: Path,
        traces: list[Trace],
    ) -> None:
        """Each of state_directories is on its own file system, which has room for temporary files beside it."""
        self.links = LinkInjector(plan, record_directory, traces, self.wait_or_abort)
        self.plan = plan
        self.has_outboxes = any(item.uses_outbox for item in plan.transfers)  # A disk's image then has the inbox.
        self.operators = operators
        self.state_directories = state_directories
        self.record_directory = record_directory
        self.disks = {node: Disk(directory.parent) for node, directory in state_directories.items()}
        self.abort_event = threading.Event()
        self.background_tasks: dict[str, Callable[[float], None]] = {"swing_lte": self.links.swing_lte}
        self.futures: dict[str, tuple[str, Future[None]]] = {}  # The description and future of each unfinished task.

    def wait_or_abort(self, duration_s: float) -> None:
        """Sleeps, and raises CancelledError as soon as the run is aborted."""
        if self.abort_event.wait(max(0, duration_s)):
            raise CancelledError

    @contextlib.contextmanager
    def record_fault(self, kind: str, node: str) -> Iterator[Fault]:
        fault = Fault(kind, node, time.monotonic_ns(), 0)
        yield fault
        fault.end = time.monotonic_ns()
        append_fault(self.record_directory, fault)

    @contextlib.contextmanager
    def stop_daemon(self, kind: str, node: str) -> Iterator[Fault]:
        with self.record_fault(kind, node) as fault:
            kill_daemon(node, self.state_directories[node])
            yield fault
            if fault.is_reboot:
                self.operators[node].prepare_reboot()
            run_lab("start", node)
        self.operators[node].wait_for_time_namespace()

    def wipe_disk(self, node: str, duration_s: float, has_reboot: bool) -> None:
        with self.stop_daemon("wipe", node) as fault:
            fault.has_reboot, fault.has_inbox_loss = has_reboot, has_reboot and self.has_outboxes
            with self.disks[node].replace_directory(self.state_directories[node]):
                self.state_directories[node].mkdir(mode=0o700)
            if fault.has_inbox_loss:
                replace_inbox(self.plan, node, self.record_directory)
            self.wait_or_abort(duration_s)

    def roll_back_disk(self, node: str, duration_s: float, has_reboot: bool) -> None:
        state_directory = self.state_directories[node]
        snapshot_directory = self.record_directory / f"{node}.snapshot"
        snapshot_time = time.monotonic_ns()
        with self.stop_daemon("kill", node):
            copy_directory(state_directory, snapshot_directory)
            if has_reboot and self.has_outboxes:
                copy_inbox(self.plan, node)
        self.wait_or_abort(MIN_DISK_FAULT_S + duration_s)
        with self.stop_daemon("rollback", node) as fault:
            fault.snapshot_time = snapshot_time
            fault.has_reboot, fault.has_inbox_loss = has_reboot, has_reboot and self.has_outboxes
            with self.disks[node].replace_directory(state_directory):
                copy_directory(snapshot_directory, state_directory)
            if fault.has_inbox_loss:
                replace_inbox(self.plan, node, self.record_directory)
        shutil.rmtree(snapshot_directory)

    def restart_daemon(self, kind: str, node: str, duration_s: float = 0) -> None:
        with self.stop_daemon(kind, node):
            self.wait_or_abort(duration_s)

    def cut_power(self, node: str, duration_s: float, generator: random.Random) -> None:
        """A partition precedes half of them, so that only node's disk has its latest posts and acknowledgements."""
        with contextlib.ExitStack() as stack:
            if is_applicable("partition", node, self.plan) and generator.random() < 0.5:
                stack.enter_context(self.record_fault("partition", node))
                stack.enter_context(self.links.cut_other_media(node))
                self.wait_or_abort(MIN_DISK_FAULT_S)
            with self.stop_daemon("power_loss", node):
                drop_unsynced_writes(self.disks[node].mount_point)
                self.wait_or_abort(duration_s)

    def destroy_last_post(self) -> None:
        """Stops the other posts until the uploads to the role go to the last one, and then removes it permanently."""
        *other_posts, post = self.plan.list_readers(POST_ROLE)
        with contextlib.ExitStack() as stack:
            for other_post in other_posts:
                stack.enter_context(self.stop_daemon("kill", other_post))
            time.sleep(POST_CHANGE_TIME_S)
        time.sleep(POST_CHANGE_TIME_S)
        append_fault(self.record_directory, Fault("destroy", post, time.monotonic_ns(), MAX_TIME))
        kill_daemon(post, self.state_directories[post])
        replace_inbox(self.plan, post, self.record_directory)
        time.sleep(POST_CHANGE_TIME_S)

    def fill_disk(self, node: str, duration_s: float) -> None:
        """Fills the file system, and keeps taking the space that the daemon frees."""
        with self.disks[node].open_filler():
            end_time = time.monotonic() + duration_s
            while time.monotonic() < end_time:
                self.disks[node].allocate_free_space()
                self.wait_or_abort(0.2)

    def overload_class(self, traffic_class: str, node: str, duration_s: float, generator: random.Random) -> None:
        """Floods the post from node, through all links or through one narrow link."""
        with contextlib.ExitStack() as stack:
            if generator.random() < 0.7:
                stack.enter_context(self.links.isolate_on_lte(node, generator.uniform(0.3, 1) * NARROW_RATE_KBIT))
            if traffic_class == "bulk":
                get_overload_path(self.record_directory, node).touch()
                self.wait_or_abort(duration_s)
                get_overload_path(self.record_directory, node).unlink()
            else:
                run_client("overload", node, self.record_directory, traffic_class, duration_s)

    def disturb_running_daemon(self, kind: str, node: str, duration_s: float, generator: random.Random) -> None:
        if kind == "pause":
            run_lab("pause", node)
            self.wait_or_abort(duration_s)
            run_lab("resume", node)
        elif kind == "disk_full":
            self.fill_disk(node, MIN_DISK_FAULT_S + duration_s)
        elif kind == "read_errors":
            with self.operators[node].inject_read_errors(generator):
                self.wait_or_abort(MIN_DISK_FAULT_S + duration_s)
        elif kind == "reload":
            self.operators[node].reload_config()
        elif kind == "redirect":
            stream = next(stream for stream in self.plan.streams if stream.is_redirected and stream.sender == node)
            restart_daemon = functools.partial(self.restart_daemon, "kill", node)
            redirect_messages(stream, self.record_directory, self.operators[node], restart_daemon, generator)
        elif kind == "clock_step":
            run_lab("event", "step_wall_clock", f"step_s={draw_clock_step(generator)}", f"--nodes={node}")
        elif kind in OVERLOAD_KINDS:
            self.overload_class(kind.removeprefix("overload_"), node, duration_s, generator)
        else:
            self.links.inject_fault(kind, node, duration_s, generator)

    def inject_fault(self, kind: str, node: str, duration_s: float, seed: int) -> None:
        if kind in ("kill", "allocator_death", "reboot"):
            self.restart_daemon(kind, node, duration_s)
        elif kind == "power_loss":
            self.cut_power(node, duration_s, random.Random(seed))
        elif kind in ("wipe", "rollback"):
            lose_disk = self.wipe_disk if kind == "wipe" else self.roll_back_disk
            lose_disk(node, duration_s, random.Random(seed).random() < REBOOT_PROBABILITY)
        else:
            with self.record_fault(kind, node):
                self.disturb_running_daemon(kind, node, duration_s, random.Random(seed))

    def supervise_until(self, deadline: float, check_clients: Callable[[], None]) -> None:
        """Raises within POLL_INTERVAL_S if a fault fails or check_clients raises: the record is then invalid."""
        while True:
            time.sleep(max(0, min(POLL_INTERVAL_S, deadline - time.monotonic())))
            check_clients()
            for key, (description, future) in list(self.futures.items()):
                if future.done():
                    if error := future.exception():
                        raise AuditError(f"fault {description} failed: {error}") from error
                    del self.futures[key]
            if time.monotonic() >= deadline:
                return

    @contextlib.contextmanager
    def open_executor(self, end_time: float, check_clients: Callable[[], None]) -> Iterator[ThreadPoolExecutor]:
        """Starts background_tasks. On exit, supervises self.futures until end_time and until all have ended."""
        thread_count = len(self.state_directories) * len(FAULT_GROUPS) + len(self.background_tasks)
        with ThreadPoolExecutor(thread_count) as executor, contextlib.ExitStack() as stack:
            stack.callback(self.abort_event.set)
            for name, task in self.background_tasks.items():
                self.futures[name] = (name, executor.submit(task, end_time))
            yield executor
            while self.futures or time.monotonic() < end_time:
                self.supervise_until(time.monotonic() + POLL_INTERVAL_S, check_clients)

    def inject_faults(
        self, kinds: list[str], duration_s: float, interval_s: float, seed: int, check_clients: Callable[[], None]
    ) -> None:
        """Starts a fault every interval_s on a node that has none, and returns when all have ended."""
        generator = random.Random(seed)
        end_time = time.monotonic() + duration_s
        post_kinds = collections.deque(kind for kind in kinds if kind in (*POST_KINDS, "power_loss"))
        other_kinds = collections.deque(kind for kind in kinds if kind != "allocator_death")
        generator.shuffle(other_kinds)
        # The queue and the nodes of each turn. A further post has faults as often as post-1.
        turns = [(other_kinds, [node for node in self.state_directories if not is_post(node)])] * POST_FAULT_PERIOD
        turns[0] = (post_kinds, [POST] if POST in self.state_directories else [])
        if further_posts := [node for node in self.state_directories if is_post(node) and node != POST]:
            further_kinds = [kind for kind in post_kinds if is_applicable(kind, further_posts[0], self.plan)]
            turns[POST_FAULT_PERIOD // 2] = (collections.deque(further_kinds), further_posts)
        with self.open_executor(end_time, check_clients) as executor:
            for index in itertools.count(1):
                self.supervise_until(time.monotonic() + interval_s, check_clients)
                if time.monotonic() > end_time:
                    break
                queue, nodes = turns[index % POST_FAULT_PERIOD]
                if queue and queue[0] == "allocator_death":
                    nodes = [find_allocating_node(self.plan)]
                nodes = [node for node in nodes if queue and is_applicable(queue[0], node, self.plan)]
                if candidates := [node for node in nodes if node not in self.futures]:
                    kind, node = queue[0], generator.choice(candidates)
                    queue.rotate(-1)
                    arguments = (
                        kind,
                        node,
                        draw_duration(kind, node, duration_s, generator),
                        generator.getrandbits(32),
                    )
                    self.futures[node] = (f"{kind} on {node}", executor.submit(self.inject_fault, *arguments))

    def inject_sequence(self, node: str, faults: list[ScheduledFault]) -> None:
        """Injects each of faults at its start_s from now, or when the previous one ends."""
        start_time = time.monotonic()
        for fault in faults:
            self.wait_or_abort(start_time + fault.start_s - time.monotonic())
            self.inject_fault(fault.kind, node, fault.duration_s, fault.seed)

    def inject_overlapping_faults(
        self, kinds: list[str], duration_s: float, interval_s: float, seed: int, check_clients: Callable[[], None]
    ) -> None:
        """Starts a round of faults interval_s after the previous one has ended, and returns when the last has ended."""
        generator = random.Random(seed)
        end_time = time.monotonic() + duration_s
        with self.open_executor(end_time, check_clients) as executor:
            while time.monotonic() + interval_s < end_time:
                self.supervise_until(time.monotonic() + interval_s, check_clients)
                schedule = {
                    (node, group): faults
                    for (node, group), faults in draw_round(list(self.state_directories), kinds, generator).items()
                    if all(is_applicable(fault.kind, node, self.plan) for fault in faults)
                }
                for (node, group), faults in schedule.items():
                    description = f"{' or '.join(fault.kind for fault in faults)} on {node}"
                    self.futures[f"{node}.{group}"] = (description, executor.submit(self.inject_sequence, node, faults))
                while any(f"{node}.{group}" in self.futures for node, group in schedule):
                    self.supervise_until(time.monotonic() + POLL_INTERVAL_S, check_clients)
