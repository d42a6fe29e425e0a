"""Loads one gateway with real peers, kills it, restarts it, and prints what arrived as JSON.

By default everything runs in private namespaces of this machine. With --role, each machine runs one part, and all take
the same other options. A machine with --role peers gets IP forwarding and the nftables table kestrel_bench, and its
iptables mangle table is replaced, so use disposable machines.
"""

import argparse
import itertools
import json
import math
import os
import resource
import secrets
import statistics
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import gateway_plan as schedule
from gateway_delay import start_delay
from gateway_host import run_gateway
from gateway_network import create_network, enter_namespace, steer_gateway_packets
from gateway_peers import run_peers
from gateway_plan import GATEWAY, Plan, get_link_address
from testbed import enter_sandbox

COMMAND_DEADLINE_S = 0.08
RECOVERY_LIMIT_S = 2
# Commands that are sent this close to the kill may be lost with the daemon.
KILL_MARGIN_S = 0.2
PEERS_PER_PROCESS = 50
STREAMS_PER_PROCESS = 10
CORES_PER_DELAY_PROCESS = 4


def summarize_commands(
    plan: Plan, commands_by_peer: dict[int, list[tuple[float, float]]], link_delay_s: float
) -> dict[str, float]:
    """The smallest age is taken to be `link_delay_s`, so this machine's clock may have any offset."""
    clock_offset = min(delay for commands in commands_by_peer.values() for _, delay in commands) - link_delay_s
    probe_delays = sorted(
        delay - clock_offset
        for samples in commands_by_peer.values()
        for send_time, delay in samples
        if send_time == schedule.PROBE_TIME
    )
    commands_by_peer = {
        peer: [sample for sample in samples if sample[0] != schedule.PROBE_TIME]
        for peer, samples in commands_by_peer.items()
    }
    link_metrics = {
        f"link.{name}_delay_ms": probe_delays[round(quantile * (len(probe_delays) - 1))] * 1e3
        for name, quantile in (("p99", 0.99), ("max", 1))
        if probe_delays
    }
    counted_duration_s = plan.duration_s - KILL_MARGIN_S
    ages, ratios = [], []
    recovery_times: dict[int, list[float]] = {restart_time: [] for restart_time in plan.restart_times_s}
    expected_count = duplicate_count = 0
    for peer, commands in commands_by_peer.items():
        ages_by_time = {send_time: delay - clock_offset for send_time, delay in commands}
        duplicate_count += len(commands) - len(ages_by_time)
        peer_ages = [a for t, a in ages_by_time.items() if 0 <= round(t - schedule.WARMUP_S, 4) < counted_duration_s]
        count = round(counted_duration_s * plan.get_command_rate_hz(peer))
        ratios.append(sum(age <= COMMAND_DEADLINE_S for age in peer_ages) / count)
        expected_count += count
        ages += peer_ages
        for restart_time, times in recovery_times.items():
            arrival_times = (t + age for t, age in ages_by_time.items() if t >= restart_time)
            times.append(min(arrival_times, default=math.inf) - restart_time)
    last_recovery_times = [max(times) for times in recovery_times.values()]
    return link_metrics | {
        "command.count": expected_count,
        "command.missed_count": expected_count - sum(age <= COMMAND_DEADLINE_S for age in ages),
        "command.worst_on_time_ratio": min(ratios),
        "command.late_count": sum(
            delay - clock_offset > COMMAND_DEADLINE_S for commands in commands_by_peer.values() for _, delay in commands
        ),
        "command.duplicate_count": duplicate_count,
        "command.median_age_ms": statistics.median(ages) * 1e3,
        "command.max_age_ms": max(ages) * 1e3,
        "command.median_recovery_ms": statistics.median(itertools.chain(*recovery_times.values())) * 1e3,
        "command.worst_recovery_ms": max(last_recovery_times) * 1e3,
        "command.slow_recovery_count": sum(time > RECOVERY_LIMIT_S for time in last_recovery_times),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/gateway", description=__doc__)
    parser.add_argument("--peers", type=int, default=1000, help="default 1000")
    parser.add_argument("--streams", type=int, default=40, help="peers that send 4 Mbit/s of video (default 40)")
    parser.add_argument("--bulk", type=float, default=100, help="GB an hour from the other peers (default 100)")
    parser.add_argument("--loss", type=float, default=10, help="percent in each direction (default 10)")
    parser.add_argument("--delay", type=float, default=35, help="ms in each direction, or 0 (default 35)")
    parser.add_argument("--rate", type=float, default=20, help="Mbit/s of a peer's link, or 0 for any (default 20)")
    parser.add_argument("--flood", type=int, default=0, help="bogus handshakes a second from peer 0 (default 0)")
    parser.add_argument("--duration", type=int, default=20, help="seconds of load before the kill (default 20)")
    parser.add_argument("--restarts", type=int, default=1, help="kills of the gateway, 7 s apart (default 1)")
    parser.add_argument("--clock-error", type=int, help="node.clock_error_ms of every node (default: not set)")
    parser.add_argument("--configure-endpoints", action="store_true", help="tell the gateway each peer's endpoint")
    parser.add_argument("--shards", type=int, help="of the gateway (default: its own choice)")
    parser.add_argument("--cores", type=int, help="of the gateway (default: a fifth of all, or half with --role)")
    parser.add_argument("--program", type=Path, default=Path("build/release/bin/kestreld"))
    parser.add_argument("--work-directory", default="/var/tmp", help="holds the gateway's store (default /var/tmp)")
    parser.add_argument("--role", choices=["gateway", "peers"], help="run only this part")
    parser.add_argument("--gateway-address", help="the gateway machine's IPv4 address")
    parser.add_argument("--secret", help="derives every key; required with --role")
    parser.add_argument("--part", type=int, nargs=2, default=[0, 1], metavar=("INDEX", "COUNT"), help="of the peers")
    arguments = parser.parse_args()
    if arguments.role and not (arguments.secret and arguments.gateway_address):
        parser.error("--role requires --secret and --gateway-address")
    if arguments.role and arguments.configure_endpoints:
        parser.error("--configure-endpoints excludes --role, because remote peers are behind NAT")
    if not 0 <= arguments.streams <= arguments.peers or arguments.duration < 2 or arguments.restarts < 1:
        parser.error("--streams must be from 0 to --peers, --duration at least 2, and --restarts at least 1")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    enter_sandbox(isolates_network=not arguments.role)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    plan = Plan(
        arguments.peers,
        arguments.streams,
        arguments.bulk,
        arguments.duration,
        arguments.secret or secrets.token_hex(),
        arguments.gateway_address if arguments.role else get_link_address(GATEWAY),
        arguments.configure_endpoints,
        arguments.shards,
        arguments.restarts,
        arguments.clock_error,
    )
    program = arguments.program.resolve(strict=True)
    peers = range(0) if arguments.role == "gateway" else range(arguments.part[0], plan.peer_count, arguments.part[1])
    if peers:
        nodes = peers if arguments.role else [GATEWAY, *peers]
        create_network(nodes, arguments.loss, arguments.rate, is_behind_nat=bool(arguments.role))

    # On one machine, the gateway gets a fifth of the cores, its load a tenth, and the peers get the rest.
    cores = sorted(os.sched_getaffinity(0))
    share = arguments.cores or max(1, len(cores) // (2 if arguments.role else 5))
    load_share = share if arguments.role else max(1, share // 2)
    peer_cores = cores[share + load_share :] or cores
    gateway_cores = cores[:share], cores[share : share + load_share] or cores
    if not arguments.role:
        steer_gateway_packets(peer_cores[:share])
        os.sched_setaffinity(0, peer_cores)
    delay_processes = start_delay(arguments.delay, math.ceil(len(cores) / CORES_PER_DELAY_PROCESS)) if peers else []
    process_count = math.ceil(len(peers) / PEERS_PER_PROCESS + sum(map(plan.sends_video, peers)) / STREAMS_PER_PROCESS)
    with (
        tempfile.TemporaryDirectory(prefix="kestrel-bench-", dir=arguments.work_directory) as directory,
        # The threads of a session share one CPU weight, so the peers must not be in the gateway's session.
        ProcessPoolExecutor(process_count + 1, initializer=os.setsid) as pool,
    ):
        # The peers' stores are in memory, so that they do not share the gateway's disk.
        groups = [
            pool.submit(run_peers, plan, peers[index::process_count], program, Path("/run"), arguments.flood)
            for index in range(process_count)
        ]
        metrics = {}
        if arguments.role != "peers":
            with nullcontext() if arguments.role else enter_namespace(GATEWAY):
                metrics = run_gateway(plan, program, Path(directory, "gateway"), *gateway_cores)
        if groups:
            commands_by_peer = {k: v for group in groups for k, v in group.result().items()}
            metrics |= summarize_commands(plan, commands_by_peer, arguments.delay / 1e3)
    if not all(process.is_alive() for process in delay_processes):
        raise RuntimeError("a process that delays packets exited, so the figures are invalid")
    print(json.dumps({name: round(value, 4) for name, value in sorted(metrics.items())}, indent=1))


if __name__ == "__main__":
    main()
