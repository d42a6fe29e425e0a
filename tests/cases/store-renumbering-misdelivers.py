#!/usr/bin/env python3
"""Promise (docs/bulk.md, States): "A peer's messages follow its public key when it is renamed."

Fault: none. engine-7 is retired, and the post renumbers its other peers in one reload: engine-8 becomes engine-7, and
engine-9 becomes engine-8. The second rename takes the name of a peer that is still configured, so its messages must
follow its key. Instead that node receives the other node's messages, and its own are never sent. --control lists the
same two renames in the opposite order.
"""

from lib_operator import IS_CONTROL, Host, connect_hosts, require, run_case


def run_scenario():
    post = Host("post-1", 1)
    engines = [Host(f"engine-{index}", index) for index in (7, 8, 9)]
    for engine in engines:
        link_name, subnet = f"mesh{engine.index}", f"10.{100 + engine.index}.0"
        connect_hosts(post, engine, link_name, subnet)
        for host, peer in ((post, engine), (engine, post)):
            host.add_link(link_name, port=7400 + engine.index)
            host.add_peer(peer, {link_name: f"{subnet}.{peer.index}:{7400 + engine.index}"})
    post.start_daemon()
    for engine in engines:
        post.post_message(engine.name, "orders", f"for node {engine.index}".encode())

    _, second, third = post.config["peer"]
    peers = [{**second, "name": "engine-7"}, {**third, "name": "engine-8"}]
    post.config["peer"] = peers[::-1] if IS_CONTROL else peers
    require(post.reload_daemon(), "reload of the post")
    for engine in engines[1:]:
        engine.start_daemon()
    post.wait_for_peers()
    received = {engine.index: [item[1] for item in engine.drain_inbox("post-1", "orders", 4)] for engine in engines[1:]}
    wait_status = post.run_cli("wait", "engine-7", "engine-8", "--bulk", "--timeout", "3").returncode
    print(f"received by node: {received}; wait --bulk for both peers: {wait_status}")
    print(post.run_cli("bulk", "list", "--state", "any").stdout)
    return [] if received[9] == [b"for node 9"] else [f"node 9 received {received[9]}"]


run_case(run_scenario)
