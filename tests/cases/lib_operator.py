"""Helpers of the operator-* cases: kestreld processes in anonymous network namespaces, with editable configurations."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path
from urllib.parse import quote

from lib.load import (
    CLONE_NEWNET,
    KESTREL,
    KESTRELD,
    LIBC,
    WORK_DIRECTORY,
    CommandFlow,
    Node,
    run_command,
    wait_until,
)

IS_CONTROL = "--control" in sys.argv
CLONE_NEWNS = 0x20000
STORE_FILE_NAMES = ("store.db", "store.db-wal")


def run_case(case_function):
    """Exits with 1 if case_function returns any violation, 0 if it returns none, and 2 if it raises."""
    try:
        violations = case_function()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print("VIOLATION:", violation)
    print("FAIL" if violations else "PASS")
    sys.exit(1 if violations else 0)


def require(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def format_value(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(str(value) if isinstance(value, Path) else value)


def format_toml(tables):
    """tables maps a header to a dict, or to a list of dicts for an array of tables."""
    lines = []
    for header, content in tables.items():
        for table in content if isinstance(content, list) else [content]:
            lines.append(f"[[{header}]]" if isinstance(content, list) else f"[{header}]")
            lines += [f"{key} = {format_value(value)}" for key, value in table.items()]
    return "\n".join(lines) + "\n"


def create_network_namespace():
    """Returns the path of a new network namespace, which ends with this process and the daemons in it."""
    with open("/proc/thread-self/ns/net") as original:
        require(LIBC.unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET)")
        descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        require(LIBC.setns(original.fileno(), CLONE_NEWNET) == 0, "setns to the original namespace")
    return f"/proc/{os.getpid()}/fd/{descriptor}"


class Host(Node):
    """One node. Edit self.config, then call start_daemon or reload_daemon."""

    def __init__(self, name, index):
        self.name, self.index, self.address = name, index, f"10.99.0.{index}"
        self.namespace_path = create_network_namespace()
        self.directory = Path(WORK_DIRECTORY, f"node{index}")
        self.state_directory, self.socket_path = self.directory / "state", str(self.directory / "control.sock")
        self.config_path, self.log_path = self.directory / "kestrel.toml", self.directory / "log"
        self.state_directory.mkdir(0o700, parents=True)
        self.process, self.command_prefix, self.daemon_path = None, [], KESTRELD
        self.run_ip("link set lo up")
        self.generate_key()
        self.config = {
            "node": {
                "name": name,
                "private_key_file": "private.key",
                "address": [f"{self.address}/16"],
                "state_directory": self.state_directory,
                "control_socket": self.socket_path,
            },
            "link": [],
            "peer": [],
            "bulk": {},
        }

    def generate_key(self):
        private_key = run_command(KESTREL, "genkey").stdout
        (self.directory / "private.key").touch(0o600)
        (self.directory / "private.key").write_text(private_key)
        self.public_key = run_command(KESTREL, "pubkey", input=private_key).stdout.strip()

    def run_ip(self, arguments):
        return self.run_command("ip", *arguments.split()).stdout

    def add_link(self, name, **options):
        self.config["link"].append({"name": name, "type": "udp", "interface": name, **options})

    def add_peer(self, peer, endpoints):
        """endpoints maps a link's name to the peer's endpoint on it."""
        self.config["peer"].append(
            {
                "name": peer.name,
                "public_key": peer.public_key,
                "allowed_ips": [f"{peer.address}/32"],
                "paths": [{"link": link, "endpoint": endpoint} for link, endpoint in endpoints.items()],
            }
        )

    def write_config(self):
        if self.config is not None:
            self.config_path.with_suffix(".new").write_text(format_toml(self.config))
            self.config_path.with_suffix(".new").rename(self.config_path)

    def is_answering(self):
        try:
            return self.send_request("GET", "/v1/status", timeout_s=5)[0] == 200
        except OSError:
            return False

    def start_daemon(self, must_start=True):
        """Returns whether the daemon became ready."""
        self.write_config()
        with open(self.log_path, "a") as log_file:
            self.process = self.start_process(
                *self.command_prefix,
                self.daemon_path,
                "--config",
                self.config_path,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )
        self.pid = self.process.pid
        wait_until(lambda: self.process.poll() is not None or self.is_answering(), 20, 0.01)
        require(self.process.poll() is None or not must_start, f"{self.name} did not start: {self.read_log()}")
        return self.process.poll() is None

    def stop_daemon(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        return self.process.wait(60)

    def restart_daemon(self):
        self.stop_daemon()
        self.start_daemon()

    def reload_daemon(self):
        """Runs the steps of `systemctl reload kestrel`. Returns whether the check and the daemon accepted the file."""
        self.write_config()
        if run_command(KESTREL, "check", self.config_path, check=False).returncode != 0:
            return False
        log_size = len(self.read_log())
        self.process.send_signal(signal.SIGHUP)
        wait_until(lambda: "reload" in self.read_log()[log_size:], 5, 0.01)
        time.sleep(0.1)
        return "reload failed" not in self.read_log()[log_size:]

    def read_log(self):
        return self.log_path.read_text(errors="backslashreplace")

    def wait_for_peers(self, timeout_s=20):
        result = self.run_cli("wait", "--all", "--timeout", timeout_s)
        require(result.returncode == 0, f"{self.name}: {result.stderr}")

    def run_doctor(self):
        """Returns (exit status, findings whose state is not "ok")."""
        self.write_config()
        result = self.run_command(KESTREL, "--json", "doctor", self.config_path, check=False)
        return result.returncode, [item for item in json.loads(result.stdout)["findings"] if item["state"] != "ok"]

    def get_metrics(self):
        lines = self.send_request("GET", "/metrics")[1].decode().splitlines()
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if not line.startswith("#")}

    def get_promise(self, promise_id):
        return next(item for item in self.get_status()["promises"] if item["id"] == promise_id)

    def get_bulk_counts(self):
        return {state: totals["count"] for state, totals in self.get_status()["bulk"]["usage"].items()}

    def post_message(self, peer_name, stream, payload):
        status, body, _ = self.send_request("POST", f"/v1/outbox/{quote(peer_name)}/{stream}", payload)
        require(status == 201, f"POST to {peer_name}/{stream} returned {status}: {body}")
        return json.loads(body)["id"]

    def get_message_state(self, peer_name, stream, message_id):
        return json.loads(self.send_request("GET", f"/v1/outbox/{quote(peer_name)}/{stream}/{message_id}")[1])

    def drain_inbox(self, peer_name, stream, timeout_s=2, max_count=None):
        """Reads and acknowledges until timeout_s passes without a message. Returns [(id, payload, headers)]."""
        path, messages = f"/v1/inbox/{quote(peer_name)}/{stream}", []
        while len(messages) != max_count:
            status, payload, headers = self.send_request("GET", f"{path}?timeout_ms={int(timeout_s * 1000)}")
            if status != 200:
                break
            messages.append((headers["Kestrel-Message-Id"], payload, headers))
            require(self.send_request("DELETE", f"{path}/{messages[-1][0]}")[0] == 204, "DELETE did not return 204")
        return messages

    def back_up_store(self):
        """Follows docs/bulk.md: copies both files while the daemon is stopped."""
        self.stop_daemon()
        (self.directory / "backup").mkdir(exist_ok=True)
        for name in STORE_FILE_NAMES:
            shutil.copy2(self.state_directory / "bulk" / name, self.directory / "backup" / name)
        self.start_daemon()

    def restore_store(self):
        self.stop_daemon()
        for name in STORE_FILE_NAMES:
            shutil.copy2(self.directory / "backup" / name, self.state_directory / "bulk" / name)
        self.start_daemon()


def connect_hosts(first, second, interface, subnet):
    """Joins the hosts with a veth pair. Each gets the address SUBNET.INDEX/24."""
    first.run_ip(f"link add {interface} type veth peer name {interface} netns {second.namespace_path}")
    for host in (first, second):
        host.run_ip(f"address add {subnet}.{host.index}/24 dev {interface}")
        host.run_ip(f"link set {interface} up")


def create_pair(link_names=("mesh",), **link_options):
    """Returns (post, engine), configured as mutual peers. Link number N uses the subnet 10.(100 + N).0.0/24."""
    post, engine = Host("post-1", 1), Host("engine-7", 7)
    for number, link_name in enumerate(link_names):
        connect_hosts(post, engine, link_name, f"10.{100 + number}.0")
    for host, peer in ((post, engine), (engine, post)):
        for link_name in link_names:
            host.add_link(link_name, **link_options)
        host.add_peer(peer, {name: f"10.{100 + number}.0.{peer.index}" for number, name in enumerate(link_names)})
    return post, engine


def start_hosts(*hosts):
    for host in hosts:
        host.start_daemon()
    for host in hosts:
        host.wait_for_peers()


def measure_commands(sender, receiver, duration_s):
    flow = CommandFlow(sender, receiver)
    time.sleep(duration_s)
    return flow.stop_flow()


def enter_private_mount_namespace():
    require(LIBC.unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS)")
    run_command("mount", "--make-rprivate", "/")


def get_sent_bytes(host, interface):
    return json.loads(host.run_ip(f"-json -statistics link show {interface}"))[0]["stats64"]["tx"]["bytes"]


def get_unprivileged_prefix(user_id):
    """Returns a command prefix with the user and the capabilities of kestrel.service.

    It gives this process a private mount namespace with its own TUN device node, which every user may open.
    """
    enter_private_mount_namespace()
    run_command("mount", "-t", "tmpfs", "-o", "mode=755", "case", "/dev/net")
    run_command("mknod", "-m", "666", "/dev/net/tun", "c", "10", "200")
    capabilities = "+net_admin,+net_raw,+lease"
    return [
        "setpriv",
        f"--reuid={user_id}",
        f"--regid={user_id}",
        "--clear-groups",
        f"--inh-caps={capabilities}",
        f"--ambient-caps={capabilities}",
    ]


def flip_size_bit(database_path, message_bytes):
    """A row stores its size in 2 bytes. The table is a b-tree of index pages."""
    content = bytearray(database_path.read_bytes())
    size_bytes = message_bytes.to_bytes(2, "big")
    for page_offset in range(0, len(content), 4096):
        page = content[page_offset : page_offset + 4096]
        is_index_leaf = page[0] == 0x0A
        cell_count = int.from_bytes(page[3:5], "big") if is_index_leaf else 0
        for cell_index in range(cell_count):
            cell_offset = int.from_bytes(page[8 + 2 * cell_index : 10 + 2 * cell_index], "big")
            offset = page.find(size_bytes, cell_offset, cell_offset + page[cell_offset])
            if page[cell_offset + 1] == 17 and offset > 0:
                content[page_offset + offset + 1] ^= 1
                database_path.write_bytes(content)
                return
    require(False, f"no row of 16 columns with size {message_bytes}")
