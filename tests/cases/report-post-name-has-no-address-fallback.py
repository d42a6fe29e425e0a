#!/usr/bin/env python3
"""Promise: a node finds the fleet through the endpoints in `posts`, and uses a link that is alive.

Trigger: the post's DNS name has an IPv6 and an IPv4 address. The vehicle has routes to both, but IPv6 packets are
dropped beyond its router. The daemon uses only the first address, so the vehicle never connects although IPv4 works.
With --control, the name has only the IPv4 address.

Requires root. BIN_DIRECTORY names the directory of kestreld and kestrel.
Exits with 1 if the bug shows, 0 if it does not, and 2 if the setup failed.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
MESH_LINK = '[[link]]\nname = "mesh"\ntype = "udp"\ninterface = "eth0"\n'
cleanup_stack = contextlib.ExitStack()


def get_program(name):
    return Path(os.environ["BIN_DIRECTORY"]).resolve() / name


def run_command(*arguments, check=True, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, errors="replace", **options)
    if check and result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result


def create_directory():
    return Path(cleanup_stack.enter_context(tempfile.TemporaryDirectory(prefix="rep-")))


def create_authority():
    directory = create_directory() / "ca"
    run_command(get_program("kestrel"), "ca", "init", "--directory", directory)
    return directory


def wait_until(predicate, timeout_s):
    """Returns the elapsed seconds when predicate() is true, or None after timeout_s."""
    start_time = time.monotonic()
    while not predicate():
        if time.monotonic() - start_time > timeout_s:
            return None
        time.sleep(0.1)
    return time.monotonic() - start_time


def require_condition(predicate, description, timeout_s=15):
    if wait_until(predicate, timeout_s) is None:
        raise RuntimeError(f"setup failed: not true within {timeout_s} s: {description}")


class Host:
    """A network namespace, with an optional daemon whose overlay address is 10.99.0.INDEX."""

    def __init__(self, name, index=0):
        self.name, self.address, self.directory = name, f"10.99.0.{index}", create_directory()
        self.namespace = f"rep-{os.getpid()}-{name}"
        run_command("ip", "netns", "add", self.namespace)
        cleanup_stack.callback(run_command, "ip", "netns", "delete", self.namespace)
        self.run_ip("link set lo up")

    def run_program(self, *arguments, **options):
        return run_command("ip", "netns", "exec", self.namespace, *arguments, **options)

    def run_ip(self, *commands):
        run_command("ip", "-n", self.namespace, "-batch", "-", input="\n".join(commands))

    def run_cli(self, *arguments):
        return run_command(get_program("kestrel"), "--socket", self.directory / "api.sock", *arguments, check=False)

    def get_status(self):
        return json.loads(self.run_cli("status", "--json").stdout)

    def attach_switch(self, switch, address=None, interface="eth0"):
        port = f"{self.name[-8:]}-{interface}"
        self.run_ip(f"link add {interface} up type veth peer name {port} netns {switch.namespace}")
        switch.run_ip(f"link set {port} master br0 up")
        if address:
            self.run_ip(f"address add {address} dev {interface}")

    def sign_certificate(self, authority, role, *options):
        key_path = self.directory / "private.key"
        if not key_path.exists():
            key_path.touch(0o600)
            key_path.write_text(run_command(get_program("kestrel"), "genkey").stdout)
        public_key = run_command(get_program("kestrel"), "pubkey", input=key_path.read_text()).stdout.strip()
        arguments = ["--directory", authority, "--name", self.name, "--role", role, "--public-key", public_key]
        arguments += ["--address", f"{self.address}/16", *options]
        result = run_command(get_program("kestrel"), "ca", "sign", *arguments, check=False)
        (self.directory / "node.crt").write_text(result.stdout)
        return result

    def write_config(self, authorities, tables):
        """`tables` follows the keys of [node], so it may start with further keys."""
        authority_files = json.dumps([str(authority / "ca.crt") for authority in authorities])
        (self.directory / "kestrel.toml").write_text(
            f'[node]\nname = "{self.name}"\nprivate_key_file = "private.key"\naddress = "{self.address}/16"\n'
            f'state_directory = "state"\ncontrol_socket = "api.sock"\ncertificate_file = "node.crt"\n'
            f"authority_files = {authority_files}\n{tables}"
        )

    def start_daemon(self, *wrapper):
        command = ["ip", "netns", "exec", self.namespace, *wrapper, get_program("kestreld"), "--config"]
        command.append(self.directory / "kestrel.toml")
        with open(self.directory / "log", "a") as log_file:
            self.daemon = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        cleanup_stack.callback(self.daemon.wait)
        cleanup_stack.callback(self.daemon.kill)
        if self.run_cli("wait", "--timeout", 15).returncode != 0:
            raise RuntimeError(f"the daemon of {self.name} did not start: {self.read_log()}")

    def join_fleet(self, authority, role, tables, *options):
        self.sign_certificate(authority, role, *options)
        self.write_config([authority], tables)
        self.start_daemon()

    def read_log(self):
        return (self.directory / "log").read_text(errors="replace")

    def can_ping(self, address):
        return self.run_program("ping", "-n", "-c", 1, "-W", 0.5, address, check=False).returncode == 0


def create_switch(name):
    switch = Host(name)
    switch.run_ip("link add br0 type bridge mcast_snooping 0", "link set br0 up")
    return switch


def create_nat(name, wan_switch, public_address, lan_switch, lan_address, options="", prerouting_rule=""):
    """Returns a router that masquerades lan_switch, drops unsolicited packets, and has no hairpinning."""
    router = Host(name)
    router.attach_switch(wan_switch, f"{public_address}/24", "wan")
    router.attach_switch(lan_switch, f"{lan_address}/24", "lan")
    router.run_program("sysctl", "net.ipv4.ip_forward=1")
    router.run_program(
        "nft",
        "-f",
        "-",
        input=f"""table ip nat {{
        chain prerouting {{ type nat hook prerouting priority -100; {prerouting_rule}
        }}
        chain postrouting {{ type nat hook postrouting priority 100; oifname wan masquerade {options}; }}
        chain input {{ type filter hook input priority 0; meta l4proto udp drop; }}
    }}""",
    )
    return router


def run_case(find_violations):
    try:
        with cleanup_stack:
            violations = find_violations()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print("VIOLATION:", violation)
    sys.exit(1 if violations else 0)


def find_violations():
    authority, internet, carrier = create_authority(), create_switch("internet"), create_switch("carrier")
    router = create_nat("router", internet, "203.0.113.2", carrier, "192.168.1.1")
    router.run_ip("address add 2001:db8:1::1/64 dev lan nodad")
    post, engine = Host("post-1", 1), Host("engine-1", 7)
    post.attach_switch(internet, "203.0.113.1/24")
    engine.attach_switch(carrier, "192.168.1.10/24")
    engine.run_ip(
        "address add 2001:db8:1::7/64 dev eth0 nodad",
        "route add default via 2001:db8:1::1",
        "route add default via 192.168.1.1",
    )
    require_condition(lambda: engine.can_ping("203.0.113.1"), "IPv4 reaches the post")
    hosts_path, nsswitch_path = engine.directory / "hosts", engine.directory / "nsswitch.conf"
    hosts_path.write_text("203.0.113.1 post.test\n" + ("" if IS_CONTROL else "2001:db8:2::1 post.test\n"))
    nsswitch_path.write_text("hosts: files\n")
    post.join_fleet(authority, "post", MESH_LINK)
    engine.sign_certificate(authority, "crew")
    engine.write_config([authority], MESH_LINK + 'posts = ["post.test"]\n')
    mount_commands = f"mount --bind {hosts_path} /etc/hosts && mount --bind {nsswitch_path} /etc/nsswitch.conf"
    engine.start_daemon("unshare", "--mount", "sh", "-c", f'{mount_commands} && exec "$@"', "sh")
    require_condition(lambda: "203.0.113.1" in engine.read_log(), "the daemon resolves the IPv4 address")
    elapsed_s = wait_until(lambda: engine.can_ping(post.address), 45)
    print("seconds until the first reply:", elapsed_s, "alerts:", engine.get_status()["alerts"])
    return ["engine-1 did not reach post-1 within 45 s"] if elapsed_s is None else []


run_case(find_violations)
