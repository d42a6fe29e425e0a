#!/usr/bin/env python3
"""docs/promises.md: after the failure of the fast link, a slow link takes over after about its delay. The promises
apply to multicast too (docs/field-network.md).

A talker has LTE and a satellite link to the post, which is its gateway. A listener is on the post's mesh. The
talker's LTE is cut, and 3 s later it speaks for 2 s. The listener must get 90% of the packets that the post gets.
With --control LTE is down from the start.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

GROUP = "239.192.41.1"


def test_speech_after_failover():
    with NetworkFleet(["post", "listener", "talker", "remote"], media=["mesh", "lte", "satellite"]) as fleet:
        post, listener, talker, remote = fleet.nodes.values()
        fleet.add_all_peerings()
        for node in fleet.nodes.values():
            node.groups = [GROUP]
        fleet.set_link("mesh", post, listener, delay_ms=5)
        fleet.set_link("lte", post, talker, delay_ms=25, rate_kbit=5000, is_cut=IS_CONTROL)
        for node in (talker, remote):
            fleet.set_link("satellite", post, node, delay_ms=300, rate_kbit=2000)
        fleet.start_daemons()
        time.sleep(15)
        probe = Probe("voice", talker, [post, listener], GROUP, 100)

        def send_speech():
            start_time = time.time()
            probe.start_stream(50)
            time.sleep(2)
            probe.stop_stream()
            time.sleep(2)
            return [probe.summarize_period(start_time, receiver=node)["delivered_count"] for node in (post, listener)]

        assert min(send_speech()) >= 90, "speech did not arrive before the cut"
        time.sleep(3)
        fleet.set_link("lte", post, talker, is_cut=True)
        time.sleep(3)
        post_count, listener_count = send_speech()
        print(f"listener's counters: {listener.request_json('GET', '/v1/status')[1]['classes']['voice']}")
    assert post_count > 0, "the post got no speech"
    summary = f"the post got {post_count} packets, and the listener {listener_count}"
    print(summary)
    return [summary] * (listener_count < 0.9 * post_count)


run_test(test_speech_after_failover)
