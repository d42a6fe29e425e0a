#!/usr/bin/env python3
"""With `survive_link_loss` for commands and a second link of 1 kbit/s, the data plane stalls for seconds in a parity
loop.

Promises: parity never exceeds a path's rate, a lossless fast link is alive. Fault: none. `[class.command]` has
policy = "fec" and survive_link_loss = true, and the second link has rate_kbit = 1. Once that link's next slot is
over 10 s away, the parity that must avoid the fast link is sent on it anyway. That adds no protection, so the block
is planned again within the same pass. With --control survive_link_loss is false.
"""

import json
import signal
import time

from lib.load import create_veth_pair, run_command, send_udp_load, start_daemons, start_function
from lib_guards import IS_CONTROL, run_case

ROUND_COUNT, DURATION_S, PAYLOAD_SIZE, RATE_PPS, COMMAND_PORT = 5, 12, 600, 50, 14550
MAX_STALL_S, MAX_AMPLIFICATION = 1, 30


def configure_node(node, peer, link_text):
    node.run_command("ip", "address", "add", f"10.96.0.{node.index}/24", "dev", "slow0")
    node.run_command("ip", "link", "set", "slow0", "up")
    node.write_config(
        peer,
        extra_text=f"""[[link]]
name = "slow"
type = "udp"
interface = "slow0"
{link_text}
[[rule]]
class = "command"
ports = {COMMAND_PORT}
[class.command]
policy = "fec"
survive_link_loss = {json.dumps(not IS_CONTROL)}""",
    )
    text = (
        open(node.config_path).read().replace('" }]', f'" }}, {{ link = "slow", endpoint = "10.96.0.{peer.index}" }}]')
    )
    with open(node.config_path, "w") as config_file:
        config_file.write(text)


def get_sent_bytes(node):
    return json.loads(node.run_command("ip", "-json", "-stats", "link", "show", "mesh0").stdout)[0]["stats64"]["tx"][
        "bytes"
    ]


def run_round(post, drone):
    """Starts both daemons, sends commands for DURATION_S, stops the daemons, and returns the violations."""
    start_daemons(post, drone)
    time.sleep(1)
    initial_bytes, max_stall_s = get_sent_bytes(drone), 0
    load = start_function(send_udp_load, drone, post.address, [COMMAND_PORT], PAYLOAD_SIZE, RATE_PPS, DURATION_S)
    while load.is_alive():
        start_time = time.monotonic()
        drone.send_request("GET", "/v1/peers/post", timeout_s=10)  # The data-plane thread answers this request.
        max_stall_s = max(max_stall_s, time.monotonic() - start_time)
        time.sleep(0.05)
    offered_count = DURATION_S * RATE_PPS
    amplification = (get_sent_bytes(drone) - initial_bytes) / (offered_count * PAYLOAD_SIZE)
    delivered_count = post.get_status()["classes"]["command"]["delivered_packets"]
    for node in (post, drone):
        node.stop_daemon(signal.SIGKILL)
    print(
        f"max_stall_s={max_stall_s:.2f} amplification={amplification:.0f} delivered={delivered_count}/{offered_count}"
    )
    violations = [f"the data plane stalled for {max_stall_s:.1f} s"] * (max_stall_s > MAX_STALL_S)
    return violations + [f"the mesh carried {amplification:.0f} times the payload"] * (
        amplification > MAX_AMPLIFICATION
    )


def check_data_plane():
    post, drone = create_veth_pair(start=False)
    run_command(
        "ip",
        "-n",
        post.namespace,
        "link",
        "add",
        "slow0",
        "type",
        "veth",
        "peer",
        "name",
        "slow0",
        "netns",
        drone.namespace,
    )
    configure_node(post, drone, "")
    configure_node(drone, post, "rate_kbit = 1")
    for _ in range(ROUND_COUNT):  # The loop does not start in every round.
        if violations := run_round(post, drone):
            return violations
    return []


run_case(check_data_plane)
