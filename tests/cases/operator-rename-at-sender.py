#!/usr/bin/env python3
"""Promise: confirmed messages arrive while their receiver is reachable, and the tools do not say so
falsely.

Fault: the sender reloads with a new `name` for the same public key while it has a backlog. The backlog is never sent,
while `kestrel wait NEW_NAME --bulk` and `kestrel doctor` exit with 0 and P3 is holding. --control keeps the name.
"""

from lib_operator import IS_CONTROL, create_pair, run_case


def run_scenario():
    post, engine = create_pair()
    engine.start_daemon()
    ids = [engine.post_message("post-1", "logs", b"%d" % index) for index in range(10)]
    engine.config["peer"][0]["name"] = "post-1" if IS_CONTROL else "post-north"
    peer_name = engine.config["peer"][0]["name"] if engine.reload_daemon() else "post-1"
    post.start_daemon()
    engine.wait_for_peers()
    wait_status = engine.run_cli("wait", peer_name, "--bulk", "--timeout", "10").returncode
    received = [message[0] for message in post.drain_inbox("engine-7", "logs", 8)]
    doctor_status, findings = engine.run_doctor()
    promise = engine.get_promise("P3")
    print(f"received={len(received)} of 10, wait={wait_status} doctor={doctor_status} {findings} P3={promise}")
    if received != ids:
        return [f"{10 - len(received)} confirmed messages are stranded"]
    return []


run_case(run_scenario)
