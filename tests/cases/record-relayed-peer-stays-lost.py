#!/usr/bin/env python3
"""Two certified peers with a relay between them must be reachable again after an outage.

The chain is post-1, crew-1, crew-2, crew-3. crew-3 pings crew-1 through crew-2, and is then out of range for 40 s.
With --control the outage lasts 8 s.
"""

import time

from lib.harness import run_test, wait_until
from lib_certified_record import IS_CONTROL, Fleet

OUTAGE_TIME_S, RECOVERY_TIME_S = 8 if IS_CONTROL else 40, 30


def check_recovery():
    with Fleet(["post-1", "crew-1", "crew-2", "crew-3"], disk_mib=64) as fleet:
        post, near, relay, far = fleet.nodes.values()
        for first, second in ((post, near), (near, relay), (relay, far)):
            fleet.set_link("mesh", first, second, delay_ms=5)
        fleet.write_configs()
        fleet.start_daemons()
        far.wait_for_peer(post)
        wait_until(lambda: far.run_cli("ping", near.name).returncode == 0, 20, "ping before the outage")
        fleet.set_isolation(far, True)
        time.sleep(OUTAGE_TIME_S)
        fleet.set_isolation(far, False)
        time.sleep(RECOVERY_TIME_S)
        if far.run_cli("ping", post.name).returncode != 0:
            raise RuntimeError(f"the route from {far.name} to {post.name} through {near.name} does not work")
        violations = []
        for node, peer in ((near, far), (far, near)):
            contact, state = node.get_peer_status(peer.name)["contact"], node.get_status()["promises"][0]["state"]
            if contact not in ("connected", "idle"):
                violations.append(
                    f"{RECOVERY_TIME_S} s after the outage, {node.name} shows {peer.name} as "
                    f"{contact}, and P1 as {state}"
                )
        for node, *arguments in ((far, "wait", near.name, "--timeout", 8), (near, "ping", far.name)):
            result = node.run_cli(*arguments)
            if result.returncode != 0:
                first_line = (result.stdout + result.stderr).strip().splitlines()[0]
                violations.append(
                    f"`kestrel {arguments[0]}` on {node.name} exits with {result.returncode}: {first_line}"
                )
        far.post_message(near, "probe", b"probe")
        if len(near.drain_inbox(far, "probe", 3)) != 1:
            violations.append("a message is not delivered")
        return violations


run_test(check_recovery)
