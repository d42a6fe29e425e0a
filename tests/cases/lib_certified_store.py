"""Shared code of the store-* cases: certified kestreld processes in anonymous network namespaces on one bridge."""

import ctypes
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path
from urllib.parse import quote

from lib_operator import format_value, require

IS_CONTROL = "--control" in sys.argv
CLONE_NEWNET, CLONE_NEWNS = 0x40000000, 0x20000
LIBC = ctypes.CDLL(None, use_errno=True)
REPEAT_ATTRIBUTE = "user.kestrel.possible_repeat"


def get_program_path(name):
    return str(Path(os.environ["BIN_DIRECTORY"], name))


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Returns the first true result of predicate, or its last result after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def run_command(*arguments, check=True, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, **options)
    require(not check or result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result


def create_network_namespace():
    """Returns the path of a new network namespace, which ends with this process and its children."""
    with open("/proc/thread-self/ns/net") as original:
        require(LIBC.unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET)")
        descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        require(LIBC.setns(original.fileno(), CLONE_NEWNET) == 0, "setns to the original namespace")
    return f"/proc/{os.getpid()}/fd/{descriptor}"


def run_in_namespace(namespace_path, command):
    return run_command("nsenter", f"--net={namespace_path}", *command.split())


def format_toml(tables):
    lines = []
    for header, content in tables.items():
        for table in content if isinstance(content, list) else [content]:
            lines.append(f"[[{header}]]" if isinstance(content, list) else f"[{header}]")
            lines += [f"{key} = {format_value(value)}" for key, value in table.items()]
    return "\n".join(lines) + "\n"


class UnixConnection(http.client.HTTPConnection):
    def __init__(self, socket_path, timeout_s):
        super().__init__("localhost", timeout=timeout_s)
        self.socket_path = socket_path

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self.socket_path)


class Node:
    """One certified node. Edit self.config before start_daemon or reload_daemon."""

    def __init__(self, fleet, name, role, index, **bulk_settings):
        self.fleet, self.name, self.role, self.index = fleet, name, role, index
        self.directory = fleet.directory / f"node{index}"
        self.state_directory = self.directory / "state"
        self.inbox_directory, self.outbox_directory = self.directory / "inbox", self.directory / "outbox"
        for directory in (self.state_directory, self.inbox_directory, self.outbox_directory):
            directory.mkdir(0o700, parents=True)
        self.socket_path, self.log_path = str(self.directory / "api.sock"), self.directory / "log"
        self.process, self.command_prefix = None, []
        self.namespace_path = create_network_namespace()
        fleet.run_on_bridge(f"ip link add sto{index} type veth peer name mesh netns {self.namespace_path}")
        fleet.run_on_bridge(f"ip link set sto{index} master stobridge up")
        for command in (f"address add 10.100.0.{index}/24 broadcast + dev mesh", "link set mesh up", "link set lo up"):
            run_in_namespace(self.namespace_path, f"ip {command}")
        self.config = {
            "node": {
                "private_key_file": "private.key",
                "certificate_file": "node.crt",
                "authority_files": [fleet.authority_directory / "ca.crt"],
                "address": [f"10.99.0.{index}/16"],
                "state_directory": self.state_directory,
                "control_socket": self.socket_path,
            },
            "link": [{"name": "mesh", "type": "udp", "interface": "mesh"}],
            "bulk": {"inbox_directory": self.inbox_directory, "outbox_directory": self.outbox_directory},
        }
        self.config["bulk"].update(bulk_settings)
        self.generate_key()
        self.sign_certificate()

    def generate_key(self):
        private_key = run_command(get_program_path("kestrel"), "genkey").stdout
        (self.directory / "private.key").touch(0o600)
        (self.directory / "private.key").write_text(private_key)
        self.public_key = run_command(get_program_path("kestrel"), "pubkey", input=private_key).stdout.strip()

    def sign_certificate(self, *options):
        """Signs the current name, role and key."""
        arguments = ("--name", self.name, "--role", self.role, "--address", f"10.99.0.{self.index}/16")
        certificate = self.fleet.run_authority("sign", *arguments, "--public-key", self.public_key, *options)
        (self.directory / "node.crt").write_text(certificate)

    def write_config(self):
        self.config["node"]["name"] = self.name
        (self.directory / "kestrel.toml").write_text(format_toml(self.config))

    def is_answering(self):
        try:
            return self.send_request("GET", "/v1/status", timeout_s=5)[0] == 200
        except (OSError, http.client.HTTPException):
            return False

    def start_daemon(self):
        self.write_config()
        command = ["nsenter", f"--net={self.namespace_path}", *self.command_prefix, get_program_path("kestreld")]
        with open(self.log_path, "a") as log_file:
            self.process = self.fleet.start_process(
                [*command, "--config", self.directory / "kestrel.toml"], stdout=log_file, stderr=log_file
            )
        wait_until(lambda: self.process.poll() is not None or self.is_answering(), 20, 0.02)
        require(self.is_answering(), f"{self.name} did not start: {self.log_path.read_text()}")

    def stop_daemon(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        return self.process.wait(60)

    def reload_daemon(self):
        self.write_config()
        log_size = len(self.log_path.read_text())
        self.process.send_signal(signal.SIGHUP)
        is_reloaded = wait_until(lambda: "reloaded" in self.log_path.read_text()[log_size:], 5, 0.02)
        require(is_reloaded, f"{self.name} did not reload: {self.log_path.read_text()[log_size:]}")

    def set_link_state(self, is_up):
        """Drops or passes the node's frames at the bridge, without a change of its own interface."""
        self.fleet.run_on_bridge(f"ip link set sto{self.index} {'master stobridge' if is_up else 'nomaster'}")

    def set_host_address(self, host_number):
        """Gives the link an address without a subnet, so that it carries no broadcasts."""
        for command in ("address flush", f"address add 10.100.0.{host_number}/32", "route add 10.100.0.0/24"):
            run_in_namespace(self.namespace_path, f"ip {command} dev mesh")

    def wipe_disk(self):
        for directory in (self.state_directory, self.inbox_directory):
            shutil.rmtree(directory)
            directory.mkdir(0o700)

    def change_boot_id(self):
        """The next start of the daemon sees a reboot: another boot id, and no file beside the control socket."""
        boot_id_path = self.directory / "boot_id"
        boot_id_path.write_text(f"{uuid.uuid4()}\n")
        script = f'mount --bind {boot_id_path} /proc/sys/kernel/random/boot_id && exec "$@"'
        self.command_prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
        Path(self.socket_path + ".commit").unlink(missing_ok=True)

    def limit_rate(self, rate_kbit):
        self.config["link"][0]["rate_kbit"] = rate_kbit

    def send_request(self, method, path, body=None, headers=None, timeout_s=60):
        """Returns (status, body, headers)."""
        connection = UnixConnection(self.socket_path, timeout_s)
        try:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read(), dict(response.getheaders())
        finally:
            connection.close()

    def get_json(self, path):
        return json.loads(self.send_request("GET", path)[1])

    def get_cli_command(self, *arguments):
        return [get_program_path("kestrel"), "--socket", self.socket_path, *map(str, arguments)]

    def run_cli(self, *arguments):
        return run_command(*self.get_cli_command(*arguments), check=False)

    def start_cli(self, *arguments):
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return self.fleet.start_process(self.get_cli_command(*arguments), **options)

    def wait_for_peers(self, *peers):
        result = self.run_cli("wait", "--timeout", 30, *(peer.name for peer in peers))
        require(result.returncode == 0, f"{self.name} did not connect: {result.stderr}")

    def get_bulk_counts(self):
        return {state: totals["count"] for state, totals in self.get_json("/v1/status")["bulk"]["usage"].items()}

    def try_post_message(self, peer_name, stream, payload, key=None):
        """Returns (status, decoded body)."""
        headers = {"Idempotency-Key": key} if key else {}
        path = f"/v1/outbox/{quote(peer_name, safe='')}/{stream}"
        status, body, _ = self.send_request("POST", path, payload, headers)
        return status, json.loads(body)

    def post_message(self, peer_name, stream, payload, key=None):
        status, body = self.try_post_message(peer_name, stream, payload, key)
        require(status == 201, f"POST to {peer_name}/{stream} returned {status}: {body}")
        return body["id"]

    def drain_inbox(self, peer_name, stream, timeout_s=2, max_count=None):
        """Reads and acknowledges until timeout_s passes without a message. Returns [(id, payload, headers)]."""
        path, messages = f"/v1/inbox/{quote(peer_name, safe='')}/{stream}", []
        while len(messages) != max_count:
            status, payload, headers = self.send_request("GET", f"{path}?timeout_ms={int(timeout_s * 1000)}")
            if status != 200:
                break
            messages.append((headers["Kestrel-Message-Id"], payload, headers))
            require(self.send_request("DELETE", f"{path}/{messages[-1][0]}")[0] == 204, "DELETE did not return 204")
        return messages

    def add_outbox_file(self, peer_name, name, content):
        path = self.outbox_directory / peer_name / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.with_name(".new").write_bytes(content)
        path.with_name(".new").rename(path)

    def list_inbox_files(self, peer_name):
        directory = self.inbox_directory / peer_name
        return sorted(str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file())


class Fleet:
    def __init__(self):
        require(LIBC.unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS)")
        run_command("mount", "--make-rprivate", "/")
        self.directory = Path(tempfile.mkdtemp(prefix="sto"))
        self.authority_directory = self.directory / "ca"
        self.processes, self.nodes, self.mount_points = [], [], []
        self.namespace_path = create_network_namespace()
        self.run_on_bridge("ip link add stobridge up type bridge")
        self.run_authority("init")

    def run_on_bridge(self, command):
        run_in_namespace(self.namespace_path, command)

    def run_authority(self, action, *arguments):
        directory = self.authority_directory
        return run_command(get_program_path("kestrel"), "ca", action, "--directory", directory, *arguments).stdout

    def add_node(self, name, role="crew", **bulk_settings):
        self.nodes.append(Node(self, name, role, len(self.nodes) + 1, **bulk_settings))
        return self.nodes[-1]

    def revoke_node(self, node, applying_node):
        policy = self.run_authority("revoke", "--public-key", node.public_key)
        status, body, _ = applying_node.send_request("POST", "/v1/policy", policy.encode())
        require(status == 200, f"POST /v1/policy returned {status}: {body}")

    def mount_tmpfs(self, directory, size_bytes):
        run_command("mount", "-t", "tmpfs", "-o", f"size={size_bytes},mode=700", "sto", directory)
        self.mount_points.append(directory)

    def start_process(self, command, **options):
        self.processes.append(subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, **options))
        return self.processes[-1]

    def clean_up(self):
        for process in self.processes:
            if process.poll() is None:
                process.kill()
                process.wait()
        if "--logs" in sys.argv:
            for node in self.nodes:
                if node.log_path.exists():
                    print(f"--- {node.name}\n" + "\n".join(node.log_path.read_text().splitlines()[-30:]))
        for directory in reversed(self.mount_points):
            run_command("umount", "--lazy", directory, check=False)
        shutil.rmtree(self.directory, ignore_errors=True)


def run_case(case_function):
    """Exits with 1 if case_function(fleet) returns any violation, 0 if it returns none, and 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    fleet = None
    try:
        fleet = Fleet()
        violations = case_function(fleet)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        if fleet:
            fleet.clean_up()
    for violation in violations:
        print("VIOLATION:", violation)
    print("FAIL" if violations else "PASS")
    sys.exit(1 if violations else 0)


def start_cellular_fleet(fleet, **sender_bulk_settings):
    """Starts a post and ten vehicles, more than their idle_peers, on links without broadcasts.

    Returns (post, sender, receiver), which are connected to each other.
    """
    post = fleet.add_node("post-1", "post")
    other_nodes = [fleet.add_node(f"crew-{index}") for index in range(8)]
    sender, receiver = fleet.add_node("engine-7", **sender_bulk_settings), fleet.add_node("engine-8")
    for node in (post, *other_nodes, sender, receiver):
        node.set_host_address(node.index)
        if node is not post:
            node.config["link"][0]["posts"] = [f"10.100.0.{post.index}"]
            node.config["node"]["idle_peers"] = 8
        node.start_daemon()
    receiver.wait_for_peers(post)
    sender.wait_for_peers(post, receiver)
    return post, sender, receiver
