#!/usr/bin/env python3
"""With certificates, group voice must reach every member, also through a post that is no member.

`kestrel fleet` writes a fleet with `[defaults] peers = "post-*"`. A post and two engines share a lossless mesh. All
list one group, and the engines also list their crew's channel. With --control the post lists that channel too.
"""

import time

from lib_certified_network import IS_CONTROL, VOICE_PORT, count_deliveries, run_case

COMMON_GROUP, CREW_GROUP = "239.192.41.1", "239.192.41.2"


def check_crew_channel(network):
    network.add_node("post-1", "post", groups=[COMMON_GROUP, CREW_GROUP] if IS_CONTROL else [COMMON_GROUP])
    talker, listener = (network.add_node(f"engine-{index}", groups=[COMMON_GROUP, CREW_GROUP]) for index in (1, 2))
    print("kestrel fleet warns:", repr(network.generate_fleet('[defaults]\npeers = "post-*"\n')))
    network.start_emulator()
    network.connect_all(network.nodes)
    network.start_daemons()
    time.sleep(20)
    voice_socket = listener.open_socket(VOICE_PORT, COMMON_GROUP, CREW_GROUP)
    if count_deliveries(talker, voice_socket, COMMON_GROUP) < 45:
        raise RuntimeError(f"the trees do not carry {COMMON_GROUP}")
    counts = [count_deliveries(talker, voice_socket, CREW_GROUP, 200) for _ in range(6)]
    print(f"{listener.name} received {counts} of 200 voice packets in each period of 4 s")
    print("its alerts:", [alert["message"] for alert in listener.get_status()["alerts"]])
    return [f"after 20 s of speech, {listener.name} receives {counts[-1]} of 200 packets"] if counts[-1] < 180 else []


run_case(check_crew_channel)
