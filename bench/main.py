"""Measures two builds of Kestrel and wireguard-go in turn, and prints medians, ranges and ratios as Markdown."""

import argparse
import re
import statistics
import tempfile
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from api_cases import measure_bulk, measure_control, measure_send
from testbed import Hosts, Kestrel, Tunnel, UnsupportedError, WireguardGo, create_hosts, enter_sandbox
from tunnel_cases import POLICY_TABLES, measure_idle, measure_round_trip, measure_tcp, measure_udp


@dataclass
class Case:
    name: str
    measure: Callable[..., dict[str, float]]
    includes_wireguard: bool = False


CASES = [
    *(Case(f"tcp-{policy}", partial(measure_tcp, policy), True) for policy in POLICY_TABLES),
    *(
        Case(f"udp-{size}-{policy}", partial(measure_udp, policy, size), True)
        for size in (64, 1200)
        for policy in POLICY_TABLES
    ),
    Case("round-trip", measure_round_trip, True),
    Case("idle", measure_idle, True),
    Case("bulk-100B", partial(measure_bulk, 100, 8, 250)),
    Case("bulk-4MiB", partial(measure_bulk, 4 << 20, 2, 32)),
    Case("send-1x1GB", partial(measure_send, 10**9, 1)),
    Case("send-10000x1KiB", partial(measure_send, 1 << 10, 10_000)),
    *(Case(f"peers-{count}", partial(measure_control, count)) for count in (1, 50, 1000)),
]


def format_number(value: float) -> str:
    return f"{value:.3g}" if abs(value) < 1000 else f"{value:.0f}"


def format_samples(samples: list[float]) -> str:
    if not samples:
        return ""
    return f"{format_number(statistics.median(samples))} ({format_number(min(samples))}-{format_number(max(samples))})"


def format_ratio(samples: list[float], reference_samples: list[float]) -> str:
    reference = statistics.median(reference_samples or [0])
    return format_number(statistics.median(samples) / reference) if samples and reference else ""


def print_row(cells: list[str]) -> None:
    print("| " + " | ".join(cells) + " |", flush=True)


def run_case(case: Case, tunnels: dict[str, Tunnel], hosts: Hosts, arguments: argparse.Namespace) -> None:
    samples: dict[str, dict[str, list[float]]] = defaultdict(lambda: {name: [] for name in tunnels})
    for _ in range(arguments.repeats):
        for name, tunnel in tunnels.items():
            if isinstance(tunnel, Kestrel) or case.includes_wireguard:
                with suppress(UnsupportedError):
                    for metric, value in case.measure(tunnel, hosts, arguments.duration).items():
                        samples[metric][name].append(value)
    for metric, samples_by_tunnel in samples.items():
        current, *references = samples_by_tunnel.values()
        ratios = [format_ratio(current, reference) for reference in references]
        print_row([case.name, metric, *map(format_samples, samples_by_tunnel.values()), *ratios])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run", description=__doc__)
    parser.add_argument("--current-directory", type=Path, required=True, help="holds kestreld and kestrel")
    parser.add_argument("--baseline-directory", type=Path, help="holds the programs to compare with")
    parser.add_argument("--no-wireguard", action="store_true", help="do not measure wireguard-go")
    parser.add_argument("--filter", default="", help="a regular expression on: " + ", ".join(c.name for c in CASES))
    parser.add_argument("--repeats", type=int, default=3, help="runs of each case and program (default 3)")
    parser.add_argument("--duration", type=int, default=3, help="seconds of each traffic run (default 3)")
    parser.add_argument("--work-directory", default="/var/tmp", help="holds the stores (default /var/tmp)")
    arguments = parser.parse_args()
    arguments.cases = [case for case in CASES if re.search(arguments.filter, case.name)]
    if not arguments.cases:
        parser.error(f"--filter {arguments.filter!r} matches no case")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    enter_sandbox()
    tunnels: dict[str, Tunnel] = {"current": Kestrel(arguments.current_directory.resolve())}
    if arguments.baseline_directory:
        tunnels["baseline"] = Kestrel(arguments.baseline_directory.resolve())
    if not arguments.no_wireguard:
        tunnels["wireguard-go"] = WireguardGo()
    header = ["case", "metric", *tunnels, *(f"over {name}" for name in list(tunnels)[1:])]
    print_row(header)
    print_row(["---"] * len(header))
    with tempfile.TemporaryDirectory(prefix="kestrel-bench-", dir=arguments.work_directory) as directory:
        hosts = create_hosts(Path(directory))
        for case in arguments.cases:
            run_case(case, tunnels, hosts, arguments)


if __name__ == "__main__":
    main()
