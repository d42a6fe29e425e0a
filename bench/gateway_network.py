"""The network of a gateway run: a namespace for each node, joined by veth pairs to a router that loses packets."""

import ctypes
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from gateway_plan import GATEWAY, get_link_address, get_node_name
from testbed import run_command

ROUTER_ADDRESS = "198.18.0.254"
# Permanent neighbor entries do not count toward the kernel's limit of 1,024.
ROUTER_MAC, NODE_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
CLONE_NEWNET = 0x40000000
BURST_SIZE, BUFFER_SIZE = 3200, 1_000_000  # Of each direction of a peer's link, in bytes.


@contextmanager
def enter_namespace(node: int) -> Iterator[None]:
    def set_namespace(descriptor: int) -> None:
        if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET) < 0:
            raise OSError(ctypes.get_errno(), "setns failed")

    with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{get_node_name(node)}") as target:
        set_namespace(target.fileno())
        try:
            yield
        finally:
            set_namespace(original.fileno())


def create_network(nodes: Sequence[int], loss_percent: float, rate_mbit: float, is_behind_nat: bool) -> None:
    """Makes the current namespace the router. A peer segments in software, so that each datagram is lost alone."""
    commands = []
    for node in nodes:
        name, address = get_node_name(node), get_link_address(node)
        options = "" if node == GATEWAY else "gso_max_segs 1"
        commands.append(
            f"netns add {name}\n"
            f"link add {name} address {ROUTER_MAC} type veth peer lte address {NODE_MAC} {options} netns {name}\n"
            f"link set {name} addrgenmode none\nlink set {name} up\nroute add {address}/32 dev {name}\n"
            f"neighbor add {address} lladdr {NODE_MAC} dev {name} nud permanent\n"
        )
    run_command("ip", "-batch", "-", input_text="".join(commands))
    shaper = f"root tbf rate {rate_mbit}mbit burst {BURST_SIZE} limit {BUFFER_SIZE}\n"
    shaped_nodes = {node for node in nodes if node != GATEWAY and rate_mbit > 0}
    run_command(
        "tc", "-batch", "-", input_text="".join(f"qdisc add dev {get_node_name(n)} {shaper}" for n in shaped_nodes)
    )
    for node in nodes:
        node_commands = (
            f"link set lte addrgenmode none\nlink set lte up\naddress add {get_link_address(node)}/32 dev lte\n"
            f"route add default via {ROUTER_ADDRESS} dev lte onlink\n"
            f"neighbor replace {ROUTER_ADDRESS} lladdr {ROUTER_MAC} dev lte nud permanent\n"
        )
        with enter_namespace(node):
            run_command("ip", "-batch", "-", input_text=node_commands)
            if node in shaped_nodes:
                run_command("tc", "-batch", "-", input_text=f"qdisc add dev lte {shaper}")
    drop = f"numgen random mod 10000 < {round(loss_percent * 100)} drop"
    masquerade = 'iifname "peer-*" masquerade' if is_behind_nat else ""
    ruleset = f"""table ip kestrel_bench
        delete table ip kestrel_bench
        table ip kestrel_bench {{
            chain from_peers {{ type filter hook prerouting priority raw; iifname "peer-*" {drop}; }}
            chain to_peers {{ type filter hook postrouting priority filter; oifname "peer-*" {drop}; }}
            chain translation {{ type nat hook postrouting priority srcnat; {masquerade}; }}
        }}\n"""
    run_command("nft", "--file", "-", input_text=ruleset)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def steer_gateway_packets(cores: list[int]) -> None:
    """Forwards the gateway's packets on `cores`. Otherwise its send calls would run the peers' receive paths too."""
    run_command("mount", "-t", "sysfs", "sysfs", "/sys")
    mask = sum(1 << core for core in cores)
    words = [f"{mask >> shift & 0xFFFFFFFF:x}" for shift in range(0, mask.bit_length(), 32)]
    for path in Path("/sys/class/net", get_node_name(GATEWAY), "queues").glob("rx-*/rps_cpus"):
        path.write_text(",".join(reversed(words)))
