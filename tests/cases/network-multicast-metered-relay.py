#!/usr/bin/env python3
"""Promise: a member that does not hear the broadcasts gets unicast copies, relayed if necessary.

Fault: a listener leaves mesh range between two calls, and its metered LTE link to the post stays up. The speaker
still broadcasts, because the listener's request for unicast needs a route, and neither broadcasts nor that request
count as traffic in the route search, which then excludes metered hops. The voice channel stays silent. With
--control, LTE is not metered.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

GROUP = "239.192.41.1"


def test_multicast_through_metered_relay():
    with NetworkFleet(["post", "speaker", "listener"], media=["mesh", "lte"]) as fleet:
        post, speaker, listener = fleet.nodes.values()
        fleet.add_all_peerings()
        for vehicle, other in ((speaker, listener), (listener, speaker)):
            vehicle.groups = [GROUP]
            vehicle.link_options["lte"] = {"metered": not IS_CONTROL}
            vehicle.learned_paths.add((other.name, "lte"))
            post.learned_paths.add((vehicle.name, "lte"))
            fleet.set_link("lte", post, vehicle, delay_ms=20, rate_kbit=10000)
        fleet.set_link("mesh", speaker, listener, delay_ms=10)
        fleet.start_daemons()
        speaker.wait_for_peer(listener)
        time.sleep(4)
        voice = Probe("voice", speaker, [listener], GROUP, payload_bytes=80).start_stream(50)
        before = voice.measure_period(3)
        if before["delivered_count"] < 0.9 * before["sent_count"]:
            raise RuntimeError(f"voice does not arrive over the mesh: {before}")
        voice.stop_stream()
        time.sleep(4)
        fleet.set_link("mesh", speaker, listener, is_cut=True)
        time.sleep(8)
        voice.start_stream(50)
        time.sleep(2)
        after = voice.measure_period(30)
        print("before:", before, "\nafter:", after)
        print(
            "speaker:", speaker.list_paths(listener), speaker.list_paths(post), "listener:", listener.list_paths(post)
        )
        print("speaker's counters:", speaker.request_json("GET", "/v1/status")[1]["classes"]["voice"])
    return (
        []
        if after["delivered_count"] >= 0.9 * after["sent_count"]
        else [
            f"{after['delivered_count']} of {after['sent_count']} voice packets "
            f"arrived from 10 to 40 s after the mesh failed"
        ]
    )


run_test(test_multicast_through_metered_relay)
