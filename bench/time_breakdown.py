"""Shows where the daemons of a fleet spend their time.

Usage: time_breakdown.py [--warmup SECONDS] [--duration SECONDS] -- COMMAND...

COMMAND starts the daemons, as `kestrel-lab run` does. CPU time and run-queue delay come from the kernel's counters.
Disk time is the share of samples in which a thread was in uninterruptible sleep.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
import tomllib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from testbed import ApiConnection

SAMPLE_INTERVAL_S = 0.05
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
COLUMNS = ("user", "kernel", "run_queue", "disk", "idle")


@dataclass
class Daemon:
    pid: int
    name: str
    socket_path: Path
    start_time: float
    ready_time: float | None = None
    contact_time: float | None = None
    # For each thread name, the seconds of each column, and the number of wake-ups.
    usage: dict[str, dict[str, float]] = field(default_factory=lambda: defaultdict(lambda: defaultdict(float)))

    def get_cpu_time(self) -> float:
        return sum(values["user"] + values["kernel"] for values in self.usage.values())


def list_descendants(pid: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            children += map(int, path.read_text().split())
    return children + [descendant for child in children for descendant in list_descendants(child)]


def find_daemon(pid: int) -> Daemon | None:
    with contextlib.suppress(OSError):
        arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        if Path(arguments[0]).name == "kestreld":
            root = f"/proc/{pid}/root"
            node = tomllib.loads(Path(root + arguments[arguments.index("--config") + 1]).read_text())["node"]
            return Daemon(pid, node["name"], Path(root + node["control_socket"]), time.monotonic())
    return None


def update_startup_times(daemon: Daemon) -> None:
    with contextlib.suppress(OSError), contextlib.closing(ApiConnection(daemon.socket_path)) as connection:
        connection.request("GET", "/v1/status")
        response = connection.getresponse()
        if response.status != 200:
            return
        peers = json.load(response)["peers"]
        daemon.ready_time = daemon.ready_time or time.monotonic()
        if any(peer["connected"] for peer in peers):
            daemon.contact_time = time.monotonic()


def wait_for_contact(process: subprocess.Popen[bytes], warmup_s: float) -> list[Daemon]:
    """Returns the daemons once none has started for warmup_s."""
    daemons: dict[int, Daemon] = {}
    while not daemons or time.monotonic() < max(daemon.start_time for daemon in daemons.values()) + warmup_s:
        if process.poll() is not None:
            sys.exit(f"COMMAND exited with status {process.returncode} before the end of --warmup.")
        for pid in list_descendants(process.pid):
            if pid not in daemons and (daemon := find_daemon(pid)):
                daemons[pid] = daemon
        for daemon in daemons.values():
            if daemon.contact_time is None:
                update_startup_times(daemon)
        time.sleep(SAMPLE_INTERVAL_S)
    return list(daemons.values())


def read_stat(thread: Path) -> tuple[str, list[str]]:
    """Returns the thread's name, and the fields of its stat file from the state on."""
    head, _, tail = (thread / "stat").read_text().rpartition(") ")
    return head.partition("(")[2], tail.split()


def add_counters(daemon: Daemon, thread: Path, sign: int) -> None:
    name, fields = read_stat(thread)
    _, run_queue_ns, wakeup_count = map(int, (thread / "schedstat").read_text().split())
    usage = daemon.usage[name]
    usage["user"] += sign * int(fields[11]) / TICKS_PER_SECOND
    usage["kernel"] += sign * int(fields[12]) / TICKS_PER_SECOND
    usage["run_queue"] += sign * run_queue_ns / 1e9
    usage["wakeups"] += sign * wakeup_count


def measure_usage(daemons: list[Daemon], duration_s: float) -> float:
    """Fills each daemon's usage, and returns the seconds that it covers."""
    threads = [(daemon, thread) for daemon in daemons for thread in Path(f"/proc/{daemon.pid}/task").iterdir()]
    disk_counts: Counter[Path] = Counter()
    sample_count = 0
    start_time = time.monotonic()
    for daemon, thread in threads:
        add_counters(daemon, thread, -1)
    while time.monotonic() < start_time + duration_s:
        disk_counts.update(thread for _, thread in threads if read_stat(thread)[1][0] == "D")
        sample_count += 1
        time.sleep(SAMPLE_INTERVAL_S)
    elapsed_s = time.monotonic() - start_time
    for daemon, thread in threads:
        add_counters(daemon, thread, 1)
        daemon.usage[read_stat(thread)[0]]["disk"] += elapsed_s * disk_counts[thread] / sample_count
    return elapsed_s


def print_distribution(title: str, values: dict[str, float]) -> None:
    names = sorted(values, key=values.__getitem__)
    median, p90, last = (values[names[round(quantile * (len(names) - 1))]] for quantile in (0.5, 0.9, 1))
    print(f"{title}: median {median:.3f}, 90% {p90:.3f}, last {last:.3f} ({names[-1]}) of {len(names)} nodes")


def print_report(daemons: list[Daemon], elapsed_s: float) -> None:
    print_distribution("ready, s", {d.name: d.ready_time - d.start_time for d in daemons if d.ready_time})
    print_distribution("first contact, s", {d.name: d.contact_time - d.start_time for d in daemons if d.contact_time})
    print_distribution("CPU, cores", {d.name: d.get_cpu_time() / elapsed_s for d in daemons})
    groups: dict[str, list[Daemon]] = defaultdict(list)
    for daemon in daemons:
        groups[daemon.name.rpartition("-")[0]].append(daemon)
    print("group thread", *(f"{column}%" for column in COLUMNS), "wakeups/s")
    for group_name, members in sorted(groups.items()):
        for thread_name in sorted({name for member in members for name in member.usage}):
            rates = {
                column: sum(member.usage[thread_name][column] for member in members) / len(members) / elapsed_s
                for column in (*COLUMNS, "wakeups")
            }
            rates["idle"] = 1 - sum(rates[column] for column in COLUMNS)
            if rates["idle"] < 0.998:
                shares = (f"{100 * rates[column]:.1f}" for column in COLUMNS)
                print(group_name, thread_name, *shares, round(rates["wakeups"]))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--warmup", type=float, default=6, help="seconds between the last start and the measurement")
    parser.add_argument("--duration", type=float, default=24, help="seconds to measure")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    with subprocess.Popen(arguments.command) as process:
        daemons = wait_for_contact(process, arguments.warmup)
        try:
            elapsed_s = measure_usage(daemons, arguments.duration)
        except OSError as error:
            sys.exit(f"A daemon or one of its threads exited before the end of --duration: {error}")
    print_report(daemons, elapsed_s)
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
