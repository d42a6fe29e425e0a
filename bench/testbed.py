"""Two network namespaces joined by two veth pairs, and the tunnels that run between them."""

import base64
import http.client
import os
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

LINK_COUNT = 2
SO_RCVBUFFORCE = 33
Process = subprocess.Popen[bytes]


class UnsupportedError(Exception):
    """The program under test lacks the feature that a case measures."""


def run_command(*command: str | Path, input_text: str | None = None) -> str:
    return subprocess.run(command, input=input_text, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


def enter_sandbox(isolates_network: bool = True) -> None:
    """Restarts this program as the first process of a PID namespace, with a private /run.

    When it ends, the kernel ends every process and network namespace that it created.
    """
    if os.getpid() != 1:
        options = ["--pid", "--fork", "--kill-child", "--mount-proc", *(["--net"] if isolates_network else [])]
        os.execvp("unshare", ["unshare", *options, *sys.orig_argv])
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 30) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(0.001)


@contextmanager
def start_process(command: list[str], log_path: Path, is_session_leader: bool = False) -> Iterator[Process]:
    with (
        log_path.open("ab") as log,
        subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=is_session_leader
        ) as process,
    ):
        try:
            yield process
        finally:
            process.kill()


def read_cpu_seconds(processes: list[Process], thread_name: str = "") -> float:
    """Returns the run time of the live threads whose names start with `thread_name`."""
    tasks = (task for process in processes for task in Path(f"/proc/{process.pid}/task").iterdir())
    selected_tasks = (task for task in tasks if (task / "comm").read_text().startswith(thread_name))
    return sum(int((task / "schedstat").read_text().split()[0]) for task in selected_tasks) / 1e9


def read_peak_rss_mib(process: Process) -> float:
    return int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


@dataclass
class Host:
    """One namespace. Its last core runs the load generators, and the others run the tunnel."""

    name: str
    number: int
    cores: list[int]
    directory: Path

    def __post_init__(self) -> None:
        self.address = f"10.99.0.{self.number}"
        self.config_path = self.directory / "kestrel.toml"
        self.key_path = self.directory / "private.key"
        self.socket_path = self.directory / "control.sock"
        self.state_directory = self.directory / "state"
        self.directory.mkdir()
        self.key_path.touch(0o600)
        self.key_path.write_text(run_command("wg", "genkey"))
        self.public_key = run_command("wg", "pubkey", input_text=self.key_path.read_text())

    def get_link_address(self, link_index: int) -> str:
        return f"192.168.{link_index}.{self.number}"

    def build_command(self, *command: str | Path, is_tunnel: bool = False) -> list[str]:
        cores = (self.cores[:-1] or self.cores) if is_tunnel else self.cores[-1:]
        return ["nsenter", f"--net=/run/netns/{self.name}", "taskset", "-c", ",".join(map(str, cores))] + [
            str(argument) for argument in command
        ]

    def run_command(self, *command: str | Path) -> str:
        return run_command(*self.build_command(*command))

    def can_reach(self, other: "Host") -> bool:
        command = self.build_command("ping", "-c1", "-W0.2", other.address)
        return subprocess.run(command, capture_output=True, check=False).returncode == 0


Hosts = tuple[Host, Host]


def create_hosts(directory: Path) -> Hosts:
    """Requires enter_sandbox."""
    cores = sorted(os.sched_getaffinity(0))
    half = max(1, len(cores) // 2)
    hosts = Host("sender", 1, cores[:half], directory / "a"), Host("receiver", 2, cores[-half:], directory / "b")
    for host in hosts:
        run_command("ip", "netns", "add", host.name)
        host.run_command("ip", "link", "set", "lo", "up")
    for index in range(LINK_COUNT):
        name = f"link{index}"
        hosts[0].run_command("ip", "link", "add", name, "type", "veth", "peer", name, "netns", hosts[1].name)
        for host in hosts:
            host.run_command("ip", "address", "add", f"{host.get_link_address(index)}/24", "dev", name)
            host.run_command("ip", "link", "set", name, "up")
    return hosts


class ApiConnection(http.client.HTTPConnection):
    def __init__(self, socket_path: Path) -> None:
        super().__init__("localhost")
        self.socket_path = str(socket_path)

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self.socket_path)

    def fetch_response(
        self, method: str, path: str, expected_statuses: tuple[int, ...] = (200,), body: bytes | None = None
    ) -> tuple[http.client.HTTPResponse, bytes]:
        self.request(method, path, body)
        response = self.getresponse()
        content = response.read()
        if response.status not in expected_statuses:
            raise RuntimeError(f"{method} {path} returned {response.status}: {content!r}")
        return response, content


def has_resource(socket_path: Path, path: str) -> bool:
    connection = ApiConnection(socket_path)
    try:
        return connection.fetch_response("GET", path, (200, 404, 503))[0].status == 200
    except (FileNotFoundError, ConnectionError):
        return False
    finally:
        connection.close()


def format_peer(name: str, public_key: str, address: str, other: Host, port: int) -> str:
    paths = ", ".join(
        f'{{ link = "link{index}", endpoint = "{other.get_link_address(index)}:{port}" }}'
        for index in range(LINK_COUNT)
    )
    return f'[[peer]]\nname = "{name}"\npublic_key = "{public_key}"\nallowed_ips = "{address}/32"\npaths = [{paths}]\n'


def format_absent_peer(index: int, other: Host) -> str:
    """Returns a peer whose endpoints are unused ports of `other`."""
    public_key = base64.b64encode(os.urandom(31) + b"\1").decode()
    return format_peer(f"peer-{index}", public_key, f"10.99.{1 + index // 250}.{1 + index % 250}", other, 20000 + index)


@dataclass
class Kestrel:
    bin_directory: Path

    def write_config(self, host: Host, tables: str) -> None:
        links = "".join(
            f'[[link]]\nname = "link{index}"\ntype = "udp"\ninterface = "link{index}"\n' for index in range(LINK_COUNT)
        )
        host.config_path.write_text(
            f'[node]\nname = "{host.name}"\nprivate_key_file = "private.key"\naddress = "{host.address}/16"\n'
            f'state_directory = "state"\ncontrol_socket = "control.sock"\n{links}{tables}'
        )

    @contextmanager
    def start_daemon(self, host: Host, keeps_state: bool = False) -> Iterator[Process]:
        if not keeps_state:
            shutil.rmtree(host.state_directory, ignore_errors=True)
        command = host.build_command(self.bin_directory / "kestreld", "--config", host.config_path, is_tunnel=True)
        with start_process(command, host.directory / "tunnel.log") as process:
            yield process

    @contextmanager
    def start_tunnel(self, hosts: Hosts, tables: str = "") -> Iterator[list[Process]]:
        for host, other in (hosts, hosts[::-1]):
            self.write_config(host, format_peer(other.name, other.public_key, other.address, other, 7470) + tables)
        check_command = (self.bin_directory / "kestrel", "check", hosts[0].config_path)
        check = subprocess.run(check_command, capture_output=True, text=True, check=False)
        if "unknown key" in check.stdout + check.stderr:
            raise UnsupportedError
        with ExitStack() as stack:
            processes = [stack.enter_context(self.start_daemon(host)) for host in hosts]
            wait_until(lambda: hosts[0].can_reach(hosts[1]), "a ping through kestreld")
            yield processes


class WireguardGo:
    """Uses the first link only, and has no policies."""

    @contextmanager
    def start_tunnel(self, hosts: Hosts, tables: str = "") -> Iterator[list[Process]]:
        with ExitStack() as stack:
            processes = []
            for host, other in (hosts, hosts[::-1]):
                # Kestrel's device outlives its daemon, and has the same address and route.
                subprocess.run(host.build_command("ip", "link", "delete", "kestrel0"), capture_output=True, check=False)
                # So does its packet filter, which drops the overlay's addresses on any other device.
                host.run_command("nft", "flush", "ruleset")
                device = f"wg{host.number}"
                socket_path = Path(f"/run/wireguard/{device}.sock")
                socket_path.unlink(missing_ok=True)
                command = host.build_command("wireguard-go", "--foreground", device, is_tunnel=True)
                processes.append(stack.enter_context(start_process(command, host.directory / "tunnel.log")))
                wait_until(socket_path.exists, "wireguard-go's control socket")
                host.run_command("wg", "set", device, "listen-port", "51820", "private-key", host.key_path)
                peer = ["peer", other.public_key, "endpoint", f"{other.get_link_address(0)}:51820"]
                host.run_command("wg", "set", device, *peer, "allowed-ips", other.address)
                host.run_command("ip", "address", "add", f"{host.address}/16", "dev", device)
                host.run_command("ip", "link", "set", device, "up")
            wait_until(lambda: hosts[0].can_reach(hosts[1]), "a ping through wireguard-go")
            yield processes


Tunnel = Kestrel | WireguardGo
