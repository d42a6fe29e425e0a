"""The gateway of a gateway run: its daemon, the commands that it sends, and the programs that consume its traffic."""

import http.client
import json
import os
import socket
import struct
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import gateway_plan as schedule
from gateway_plan import GATEWAY, Plan, get_link_address, get_node_name, get_overlay_address
from testbed import (
    SO_RCVBUFFORCE,
    ApiConnection,
    Process,
    has_resource,
    read_cpu_seconds,
    read_peak_rss_mib,
    start_process,
    wait_until,
)

TICK_RATE_HZ = 500
THREAD_NAMES = ("data-plane", "link-writer", "host-writer", "kestrel-store")


def sleep_until(monotonic_time: float) -> None:
    time.sleep(max(0, monotonic_time - time.monotonic()))


def send_commands(plan: Plan, start_time: float) -> None:
    """If the peers are on this machine, also sends one probe in each tick."""
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))  # A preemption would count in a command's age.
    has_local_peers = plan.gateway_address == get_link_address(GATEWAY)
    destinations: list[list[tuple[str, int]]] = [[] for _ in range(TICK_RATE_HZ)]
    for peer in range(plan.peer_count):
        period = TICK_RATE_HZ // plan.get_command_rate_hz(peer)
        for tick in range(peer % period, TICK_RATE_HZ, period):
            destinations[tick].append((get_overlay_address(peer), schedule.COMMAND_PORT))
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket, socket.socket(type=socket.SOCK_DGRAM) as probe_socket:
        udp_socket.bind(("", schedule.POSITION_PORT))  # Positions would otherwise cause ICMP errors.
        # An older daemon leaves no routes while it is stopped, and a command must not follow the default route.
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_DONTROUTE, 1)
        for tick in range(plan.end_time_s * TICK_RATE_HZ):
            sleep_until(start_time + tick / TICK_RATE_HZ)
            for destination in destinations[tick % TICK_RATE_HZ]:
                with suppress(OSError):
                    udp_socket.sendto(schedule.COMMAND_FORMAT.pack(tick / TICK_RATE_HZ, time.time()), destination)
            if has_local_peers:
                destination = (get_link_address(tick % plan.peer_count), schedule.COMMAND_PORT)
                probe_socket.sendto(schedule.COMMAND_FORMAT.pack(schedule.PROBE_TIME, time.time()), destination)
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))


def receive_video(plan: Plan, start_time: float) -> dict[str, float]:
    """Counts the frames that arrive whole, of those that each stream sends between the warm-up and the kill."""
    first_frame = schedule.WARMUP_S * schedule.VIDEO_FRAME_RATE
    frame_count = (plan.duration_s - 1) * schedule.VIDEO_FRAME_RATE
    packet_counts: Counter[tuple[str, bytes, int]] = Counter()
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        udp_socket.bind(("", schedule.VIDEO_PORT))
        udp_socket.setblocking(False)
        while time.monotonic() < start_time + plan.end_time_s:
            time.sleep(0.001)
            with suppress(BlockingIOError):
                while True:
                    header, (source, _) = udp_socket.recvfrom(15)
                    packet_counts[source, header[4:8], header[14]] += 1
    frames = [
        (source, count == expected_count)
        for (source, timestamp, expected_count), count in packet_counts.items()
        if 0 <= struct.unpack("!I", timestamp)[0] // 3000 - first_frame < frame_count
    ]
    complete_counts = Counter(source for source, is_complete in frames if is_complete)
    ratios = [complete_counts[get_overlay_address(peer)] / frame_count for peer in range(plan.stream_count)]
    return {
        "video.complete_ratio": sum(ratios) / len(ratios),
        "video.worst_complete_ratio": min(ratios),
        # Leaves out the frames of which nothing arrived, such as those of refused streams.
        "video.started_complete_ratio": complete_counts.total() / max(1, len(frames)),
    }


def consume_messages(plan: Plan, socket_path: Path, start_time: float) -> dict[str, float]:
    arrival_times = []

    def consume_stream(peer: int) -> None:
        path = f"/v1/inbox/{get_node_name(peer)}/logs"
        while True:
            with suppress(OSError, http.client.HTTPException), closing(ApiConnection(socket_path)) as connection:
                while True:
                    response, _ = connection.fetch_response("GET", f"{path}?timeout_ms=600000")
                    connection.fetch_response("DELETE", f"{path}/{response.headers['Kestrel-Message-Id']}", (204,))
                    arrival_times.append(time.monotonic() - start_time)
            time.sleep(0.5)

    for peer in range(plan.stream_count, plan.peer_count):
        threading.Thread(target=consume_stream, args=(peer,), daemon=True).start()
    sleep_until(start_time + plan.end_time_s)
    count = sum(schedule.WARMUP_S <= arrival_time < plan.kill_time_s for arrival_time in arrival_times)
    return {"bulk.gb_per_hour": count * schedule.BULK_MESSAGE_SIZE / plan.duration_s * 3600 / 1e9}


def fetch_status(socket_path: Path) -> Any:
    with closing(ApiConnection(socket_path)) as connection:
        return json.loads(connection.fetch_response("GET", "/v1/status")[1])


def read_counters(daemon: Process) -> dict[str, float]:
    """Returns totals under the names of their rates. A packet may be a batch of datagrams."""
    rows = [line.split() for line in Path(f"/proc/{daemon.pid}/net/dev").read_text().splitlines()[2:]]
    links = [row for row in rows if row[0] not in ("lo:", "kestrel0:")]
    return {
        "cpu_cores": read_cpu_seconds([daemon]),
        **{f"{name}_cores": read_cpu_seconds([daemon], name) for name in THREAD_NAMES},
        "received_packet_hz": sum(int(row[2]) for row in links),
        "sent_packet_hz": sum(int(row[10]) for row in links),
    }


def run_gateway(
    plan: Plan, program: Path, directory: Path, daemon_cores: list[int], load_cores: list[int]
) -> dict[str, float]:
    os.sched_setaffinity(0, load_cores)
    plan.write_config(GATEWAY, directory)
    socket_path = directory / "control.sock"

    @contextmanager
    def start_daemon() -> Iterator[Process]:
        command = ["taskset", "-c", ",".join(map(str, daemon_cores)), str(program)]
        with start_process(
            [*command, "--config", f"{directory}/kestrel.toml"], directory / "log", is_session_leader=True
        ) as process:
            yield process
            if process.poll() is not None:
                log_end = (directory / "log").read_text()[-1000:]
                raise RuntimeError(f"the gateway exited with status {process.returncode}: {log_end}")

    connected_names: set[str] = set()

    def have_peers_connected() -> bool:
        time.sleep(1)
        connected_names.update(peer["name"] for peer in fetch_status(socket_path)["peers"] if peer["connected"])
        return all(get_node_name(peer) in connected_names for peer in range(plan.peer_count))

    with ProcessPoolExecutor(3, initializer=os.setsid) as pool:
        with start_daemon() as daemon:
            wait_until(lambda: has_resource(socket_path, "/v1/status"), "the gateway to start")
            wait_until(have_peers_connected, "all peers to connect", 300)
            start_time = time.monotonic() + 1
            commands = pool.submit(send_commands, plan, start_time)
            consumers = [pool.submit(consume_messages, plan, socket_path, start_time)]
            if plan.stream_count > 0:
                consumers.append(pool.submit(receive_video, plan, start_time))
            sleep_until(start_time + schedule.WARMUP_S - 0.5)
            metrics = {f"gateway.{key}_count": n for key, n in fetch_status(socket_path)["rejected_frames"].items()}
            sleep_until(start_time + schedule.WARMUP_S)
            start_counters = read_counters(daemon)
            sleep_until(start_time + plan.kill_time_s)
            for name, value in read_counters(daemon).items():
                metrics[f"gateway.{name}"] = (value - start_counters[name]) / plan.duration_s
            metrics["gateway.peak_rss_mib"] = read_peak_rss_mib(daemon)
        for restart_time_s in plan.restart_times_s:
            sleep_until(start_time + restart_time_s)
            with start_daemon():
                sleep_until(start_time + restart_time_s + schedule.RECOVERY_S)
        commands.result()
        for consumer in consumers:
            metrics |= consumer.result()
    subprocess.run(["ip", "link", "delete", "kestrel0"], capture_output=True, check=False)  # It outlives the daemon.
    return metrics
