#!/usr/bin/env python3
"""A distant spare must get its confirmed message within the lifetime, also beside other absent peers.

Three vehicles at the end of a chain of five crews are destroyed, and the first crew confirms a message for each. 100 s
later a spare replaces one whose tag is not the highest. The result depends on timing, so some runs pass.
--control confirms a message only for that one.
"""

import base64
import shutil
import signal
import time

from lib_certified_network import IS_CONTROL, poll_until, run_case, run_kestrel

ABSENCE_S, LIFETIME_S = 100, 240


def check_search(network):
    crews = [network.add_node(f"crew-{index}") for index in range(5)]
    vehicles = [network.add_node(f"engine-{index}") for index in range(3)]
    tags = {vehicle: base64.b64decode(vehicle.public_key)[:4] for vehicle in vehicles}
    highest = {max(vehicles, key=lambda vehicle: int.from_bytes(tags[vehicle], order)) for order in ("big", "little")}
    sender, spare = crews[0], next(vehicle for vehicle in vehicles if vehicle not in highest)
    sender.tables += f"[bulk]\nlifetime_s = {LIFETIME_S}\n"
    network.start_emulator()
    network.connect_chain(crews)
    for vehicle in vehicles:
        network.set_link(crews[-1], vehicle)
    network.start_daemons()
    sender.wait_for_contact(*vehicles)
    for vehicle in vehicles:
        vehicle.stop_daemon(signal.SIGKILL)
    time.sleep(20)
    for vehicle in [spare] if IS_CONTROL else vehicles:
        if sender.request_api("POST", f"/v1/outbox/{vehicle.name}/orders", b"order")[0] != 201:
            raise RuntimeError(f"the message for {vehicle.name} was not confirmed")
    time.sleep(ABSENCE_S)
    shutil.rmtree(spare.directory / "state")
    private_key = run_kestrel("genkey").stdout
    (spare.directory / "private.key").write_text(private_key)
    spare.public_key = run_kestrel("pubkey", input=private_key).stdout.strip()
    spare.sign_certificate()
    spare.start_daemon()
    start_time = time.monotonic()
    if poll_until(lambda: spare.get_status()["bulk"]["usage"]["inbox"]["count"], LIFETIME_S - ABSENCE_S + 2, 1):
        print(f"the message arrived after {time.monotonic() - start_time:.0f} s")
        return []
    return [f"the spare got no message, and the sender has {sender.get_status()['bulk']['usage']}"]


run_case(check_search)
