"""The bulk API, file transfer and the daemon's control operations. Each case returns its metrics by name."""

import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from testbed import (
    ApiConnection,
    Hosts,
    Kestrel,
    UnsupportedError,
    format_absent_peer,
    has_resource,
    read_cpu_seconds,
    read_peak_rss_mib,
    run_command,
    start_process,
    wait_until,
)

RECOVERY_MESSAGE_COUNT = 2000


def measure_ms(operation: Callable[[], object]) -> float:
    start_time = time.monotonic()
    operation()
    return (time.monotonic() - start_time) * 1e3


def measure_bulk(
    message_size: int, stream_count: int, messages_per_stream: int, kestrel: Kestrel, hosts: Hosts, _duration_s: int
) -> dict[str, float]:
    """Times messages from the first POST to the last DELETE, with one writer and one reader on each stream."""
    body = os.urandom(message_size)

    def post_messages(stream: int) -> None:
        with closing(ApiConnection(hosts[0].socket_path)) as connection:
            for _ in range(messages_per_stream):
                connection.fetch_response("POST", f"/v1/outbox/{hosts[1].name}/{stream}", (201,), body)

    def consume_messages(stream: int) -> None:
        path = f"/v1/inbox/{hosts[0].name}/{stream}"
        with closing(ApiConnection(hosts[1].socket_path)) as connection:
            for _ in range(messages_per_stream):
                response, content = connection.fetch_response("GET", f"{path}?timeout_ms=30000")
                if content != body:
                    raise RuntimeError(f"a message on stream {stream} differs from the one that was posted")
                connection.fetch_response("DELETE", f"{path}/{response.headers['Kestrel-Message-Id']}", (204,))

    with kestrel.start_tunnel(hosts) as processes, ThreadPoolExecutor(2 * stream_count) as pool:
        start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(processes)
        tasks = [(task, stream) for task in (post_messages, consume_messages) for stream in range(stream_count)]
        for future in [pool.submit(*task) for task in tasks]:
            future.result()
        message_count = stream_count * messages_per_stream
        return {
            "messages/s": message_count / (time.monotonic() - start_time),
            "CPU ms/message": (read_cpu_seconds(processes) - start_cpu_seconds) / message_count * 1e3,
        }


def measure_rsync_ms(directory: str, hosts: Hosts) -> float:
    """Copies `directory` to an rsync daemon on the receiver's tunnel address."""
    with tempfile.TemporaryDirectory(dir=hosts[1].directory) as output_directory:
        config_path = hosts[1].directory / "rsyncd.conf"
        config_path.write_text(
            f"uid = 0\ngid = 0\nuse chroot = no\n[output]\npath = {output_directory}\nread only = no\n"
        )
        server = hosts[1].build_command("rsync", "--daemon", "--no-detach", f"--config={config_path}")
        url = f"rsync://{hosts[1].address}/"
        with start_process(server, hosts[1].directory / "rsync.log"):
            probe = hosts[0].build_command("rsync", url)
            wait_until(lambda: subprocess.run(probe, capture_output=True, check=False).returncode == 0, "rsync")
            return measure_ms(
                lambda: hosts[0].run_command("rsync", "--recursive", "--fsync", directory, url + "output")
            )


def measure_send(file_size: int, file_count: int, kestrel: Kestrel, hosts: Hosts, _duration_s: int) -> dict[str, float]:
    client = kestrel.bin_directory / "kestrel"
    if "\n  send " not in run_command(client, "--help"):
        raise UnsupportedError
    with tempfile.TemporaryDirectory(dir=hosts[0].directory) as directory, kestrel.start_tunnel(hosts):
        for index in range(file_count):
            Path(directory, str(index)).write_bytes(os.urandom(file_size))
        os.sync()
        command = hosts[0].build_command(
            client, "--socket", hosts[0].socket_path, "send", "--to", hosts[1].name, directory
        )
        duration_ms = measure_ms(lambda: run_command(*command))
        received_directory = next((hosts[1].state_directory / "inbox").rglob(Path(directory).name))
        run_command("diff", "--recursive", "--brief", directory, received_directory)
        return {"seconds": duration_ms / 1e3, "rsync seconds": measure_rsync_ms(directory, hosts) / 1e3}


def measure_control(peer_count: int, kestrel: Kestrel, hosts: Hosts, _duration_s: int) -> dict[str, float]:
    """No peer answers, so the daemon sends handshakes to all of them throughout."""
    host = hosts[0]
    peers = "".join(format_absent_peer(index, hosts[1]) for index in range(peer_count))
    kestrel.write_config(host, peers)
    metrics = {}
    with kestrel.start_daemon(host) as process, closing(ApiConnection(host.socket_path)) as connection:
        metrics["start-up ms"] = measure_ms(
            lambda: wait_until(lambda: has_resource(host.socket_path, "/v1/peers/peer-0"), "a start")
        )
        status_command = (kestrel.bin_directory / "kestrel", "--socket", host.socket_path, "status")
        requests: dict[str, Callable[[], object]] = {
            "status ms": lambda: subprocess.run(status_command, stdout=subprocess.DEVNULL, check=True),
            "metrics ms": lambda: connection.fetch_response("GET", "/metrics"),
        }
        for name, request in requests.items():
            metrics[name] = statistics.median(measure_ms(request) for _ in range(5))

        kestrel.write_config(host, peers + format_absent_peer(peer_count, hosts[1]))
        process.send_signal(signal.SIGHUP)
        new_peer_path = f"/v1/peers/peer-{peer_count}"
        metrics["reload ms"] = measure_ms(
            lambda: wait_until(lambda: has_resource(host.socket_path, new_peer_path), "a reload")
        )

        for index in range(RECOVERY_MESSAGE_COUNT):
            stream_path = f"/v1/outbox/peer-{index % peer_count}/logs"
            _, content = connection.fetch_response("POST", stream_path, (201,), bytes(16384))
        message_path = f"{stream_path}/{json.loads(content)['id']}"
        metrics["peak RSS MiB"] = read_peak_rss_mib(process)
    with kestrel.start_daemon(host, keeps_state=True):
        metrics["recovery ms"] = measure_ms(
            lambda: wait_until(lambda: has_resource(host.socket_path, message_path), "recovery")
        )
    return metrics
