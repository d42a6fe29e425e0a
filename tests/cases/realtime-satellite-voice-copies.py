#!/usr/bin/env python3
"""Promise: with only the satellite, the median command age is within 100 ms of its delay.

Eight G.711 voice channels (172 bytes at 50 Hz, 550 kbit/s together) share the lossless 2 Mbit/s satellite with 50 Hz
commands. Copies of the voice packets fill the link and hold a queue in it, so commands take about 470 ms instead of
300 ms, and voice packets are lost. The control has one voice channel.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, SATELLITE, Flow, Network, stop_flows


def check_delivery():
    with Network({"sat": {**SATELLITE, "queue_ms": 1200}}) as network:
        post, drone = network.nodes
        network.start_daemons()
        time.sleep(3)
        flows = [Flow("command", post, drone)]
        flows += [Flow("voice", post, drone, size=172) for _ in range(1 if IS_CONTROL else 8)]
        time.sleep(10)
        start_time = time.time()
        time.sleep(30)
        stop_flows(flows)
        print("sent bytes:", post.get_status()["links"][0]["sent_bytes"])
    commands, *voices = (flow.summarize_interval(start_time) for flow in flows)
    voice_ratio = sum(voice["delivered"] for voice in voices) / sum(voice["sent"] for voice in voices)
    print(commands, f"voice delivered: {voice_ratio:.1%}")
    if not commands["delivered"] or commands["median_ms"] > SATELLITE["delay_ms"] + 100:
        return [f"the median command age is {commands['median_ms']} ms on a satellite of {SATELLITE['delay_ms']} ms"]
    return []


run_test(check_delivery)
