"""Changes the links of a fleet that `kestrel-lab up` runs, and records each change for audit.links."""

import bisect
import contextlib
import itertools
import math
import random
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from audit.client import start_client
from audit.fleet import run_command
from audit.plan import POST, SCOUT_RANGE, Plan, is_post, list_chain, select_group
from audit.record import AuditError, append_event

# The media that stay up. `carrier`, the second LTE carrier, is up only during two_carriers.
REMAINING_MEDIA = {
    "partition": (),
    "satellite_only": ("sat",),
    "serial_only": ("radio",),
    "mesh_only": ("mesh",),
    "lte_only": ("lte",),
}
CUT_KINDS = (*REMAINING_MEDIA, "one_way")
CONDITION_KINDS = ("delay_step", "asymmetry", "foreign_queue", "two_carriers", "distant", "stall", "relay_only")
LINK_KINDS = CUT_KINDS + CONDITION_KINDS
MEDIA = ("radio", "mesh", "lte", "sat")
NARROW_RATE_KBIT = 6000
TRACE_INTERVAL_S = 0.1

Trace = list[tuple[float, float]]  # time_s and rate_kbit.


def run_lab(*arguments: str) -> str:
    return run_command("kestrel-lab", *arguments)


def parse_trace(text: str) -> Trace:
    rows = (line.split(",") for line in text.splitlines() if line[:1].isdigit())
    return [(float(time_s), float(rate_kbit)) for time_s, rate_kbit in rows]


def sample_trace(trace: Trace, time_s: float) -> float:
    return trace[max(0, bisect.bisect(trace, (time_s % trace[-1][0], math.inf)) - 1)][1]


def run_client(role: str, node: str, directory: Path, *options: object) -> None:
    if status := start_client(role, node, directory, ["kestrel-lab", "exec", node], *options).wait():
        raise AuditError(f"the {role} client on {node} exited with {status}")


class LinkInjector:
    def __init__(self, plan: Plan, directory: Path, traces: list[Trace], wait_or_abort: Callable[[float], None]):
        self.nodes = [node for node in plan.nodes if not is_post(node)]
        self.media = {medium["name"]: {"rate_scale": 1, "foreign_bytes": 0} | medium for medium in plan.media}
        self.directory = directory
        self.traces = traces
        self.wait_or_abort = wait_or_abort
        self.lock = threading.RLock()  # Makes the recorded order of events the applied one.
        self.reserved_nodes: set[str] = set()  # swing_lte skips these.

    def apply_event(
        self, action: str, medium: str, nodes: list[str], direction: str = "", peer: str = "", **values: float
    ) -> None:
        """foreign_bytes is only recorded: the foreign client makes that queue."""
        arguments = [action, *(f"{key}={value}" for key, value in values.items() if key != "foreign_bytes")]
        options = {"medium": medium, "nodes": ",".join(nodes), "direction": direction, "peers": peer}
        arguments += [f"--{key}={value}" for key, value in options.items() if value]
        fields = {"medium": medium, "nodes": nodes, "direction": direction, "peer": peer, "values": values}
        with self.lock:
            start = time.monotonic_ns()
            run_lab("event", *arguments)
            append_event(self.directory / "links.events", action=action, start=start, end=time.monotonic_ns(), **fields)

    @contextlib.contextmanager
    def apply_action(
        self, action: str, undo_action: str, media: list[str], node: str, direction: str = "", peer: str = ""
    ) -> Iterator[None]:
        for medium in media:
            self.apply_event(action, medium, [node], direction, peer)
        yield
        for medium in media:
            self.apply_event(undo_action, medium, [node], direction, peer)

    def cut_other_media(self, node: str, *media: str, direction: str = "") -> contextlib.AbstractContextManager[None]:
        return self.apply_action("down", "up", [medium for medium in MEDIA if medium not in media], node, direction)

    @contextlib.contextmanager
    def set_conditions(self, medium: str, node: str, direction: str, **values: float) -> Iterator[None]:
        self.apply_event("set", medium, [node], direction, "", **values)
        yield
        self.apply_event("set", medium, [node], direction, "", **{key: self.media[medium][key] for key in values})

    @contextlib.contextmanager
    def isolate_on_lte(self, node: str, rate_kbit: float, *other_media: str) -> Iterator[None]:
        """Leaves node with other_media, and LTE at a rate that swing_lte does not change."""
        self.reserved_nodes.add(node)
        with self.set_conditions("lte", node, "", rate_kbit=rate_kbit), self.cut_other_media(node, "lte", *other_media):
            yield
        self.reserved_nodes.remove(node)

    def apply_initial_cuts(self, plan: Plan) -> None:
        """Leaves guests and scouts only the mesh, on which a scout hears only its neighbors in the chain."""
        self.apply_event("down", "carrier", self.nodes)
        scouts, chain = select_group(plan.nodes, "scout"), list_chain(plan.nodes)
        if mesh_nodes := scouts + select_group(plan.nodes, "guest"):
            for medium in (medium for medium in MEDIA if medium != "mesh"):
                self.apply_event("down", medium, mesh_nodes)
        for scout in scouts:
            index = chain.index(scout)
            neighbors = chain[max(0, index - SCOUT_RANGE) : index + SCOUT_RANGE + 1]
            self.apply_event("block", "mesh", [node for node in plan.nodes if node not in neighbors], peer=scout)

    def follow_traces(self, node: str, duration_s: float, generator: random.Random) -> None:
        start_time, offset_s = time.monotonic(), generator.uniform(0, 600)
        with self.apply_action("up", "down", ["carrier"], node):
            while (elapsed_s := time.monotonic() - start_time) < duration_s:
                for medium, trace in zip(("lte", "carrier"), self.traces, strict=True):
                    self.apply_event("set", medium, [node], rate_kbit=sample_trace(trace, offset_s + elapsed_s))
                self.wait_or_abort(TRACE_INTERVAL_S)

    def degrade_lte(self, kind: str, node: str, duration_s: float, generator: random.Random) -> None:
        direction, other_direction = generator.sample(("tx", "rx"), 2)
        if kind == "two_carriers":
            self.follow_traces(node, duration_s, generator)
        elif kind == "foreign_queue":
            window_bytes = round(generator.uniform(150, 600) * NARROW_RATE_KBIT / 8)
            with self.set_conditions("lte", node, "tx", rate_kbit=NARROW_RATE_KBIT, foreign_bytes=window_bytes):
                run_client("foreign", node, self.directory, window_bytes, duration_s)
        elif kind == "delay_step":
            self.wait_or_abort(duration_s / 4)
            with self.set_conditions("lte", node, direction, delay_ms=generator.uniform(60, 400)):
                self.wait_or_abort(duration_s / 2)
            self.wait_or_abort(duration_s / 4)
        elif kind == "asymmetry":
            with (
                self.set_conditions("lte", node, direction, delay_ms=generator.choice((2, 25))),
                self.set_conditions("lte", node, other_direction, delay_ms=generator.choice((2, 120, 300))),
            ):
                self.wait_or_abort(duration_s)
        else:  # Short stalls spread the ages across the deadlines.
            for _ in range(max(1, round(duration_s / 2))):
                with self.apply_action("hold", "release", ["lte"], node, direction):
                    self.wait_or_abort(generator.choice((0.03, 0.1, 0.3, 2.2)))
                self.wait_or_abort(1.5)

    def inject_fault(self, kind: str, node: str, duration_s: float, generator: random.Random) -> None:
        with contextlib.ExitStack() as stack:
            if kind in REMAINING_MEDIA:
                stack.enter_context(self.cut_other_media(node, *REMAINING_MEDIA[kind]))
            elif kind == "one_way":
                stack.enter_context(self.cut_other_media(node, "sat", direction=generator.choice(("tx", "rx"))))
            elif kind == "distant":
                stack.enter_context(self.set_conditions("mesh", node, "", rate_scale=0.2))
            elif kind == "relay_only":
                stack.enter_context(self.cut_other_media(node, "mesh"))
                stack.enter_context(self.apply_action("block", "unblock", ["mesh"], node, peer=POST))
            else:
                other_media = generator.choice(((), ("sat",)))
                with self.isolate_on_lte(node, self.media["lte"]["rate_kbit"], *other_media):
                    self.degrade_lte(kind, node, duration_s, generator)
                return
            self.wait_or_abort(duration_s)

    def swing_lte(self, end_time: float) -> None:
        """Takes the LTE rate of each half of the fleet in turn to 0 and back."""
        for half in itertools.cycle((self.nodes[0::2], self.nodes[1::2])):
            if time.monotonic() + 8 > end_time:
                return
            for rate_kbit in (8000, 2000, 0, self.media["lte"]["rate_kbit"]):
                self.wait_or_abort(2)
                with self.lock:
                    if nodes := [node for node in half if node not in self.reserved_nodes]:
                        self.apply_event("set", "lte", nodes, rate_kbit=rate_kbit)
