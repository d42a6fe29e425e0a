#!/usr/bin/env python3
"""A member delivers no group voice of a guest from MAX_DELAY_S after the guest's certificate has expired.

The guest talks at 20 Hz from before the expiry until OBSERVATION_S after it. With --control, the guest's certificate
does not expire, and the authority revokes it at that time.
"""

import time

from lib_member import IS_CONTROL, drain_socket, run_case

LIFETIME_S, MAX_DELAY_S, OBSERVATION_S = 22, 5, 25
VOICE = ("239.192.41.1", 38801)


def check_voice(network):
    authority = network.add_authority("own")
    post = network.add_node("post-1").join_mesh().install_certificate(authority, "post")
    engine = network.add_node("engine-1").join_mesh().install_certificate(authority, "crew")
    guest = network.add_node("county-5").join_mesh()
    guest.install_certificate(authority, "guest", *(() if IS_CONTROL else ("--lifetime", f"{LIFETIME_S}s")))
    expiry_time = time.monotonic() + LIFETIME_S
    for node in network.nodes:
        node.write_config([authority.format_file()], f'groups = ["{VOICE[0]}"]\n').start_daemon()
    guest.wait_for_contact(post, engine)
    sender, listener = guest.open_socket(), engine.open_socket(VOICE[1], VOICE[0])

    def send_voice_until(end_time):
        """Returns the time of each delivery, in seconds since expiry_time."""
        delivery_times = []
        while time.monotonic() < end_time:
            sender.sendto(bytes(60), VOICE)
            time.sleep(0.05)
            delivery_times += [time.monotonic() - expiry_time for _ in drain_socket(listener)]
        return delivery_times

    if not send_voice_until(expiry_time):
        raise RuntimeError("engine-1 delivered no voice before the expiry")
    if IS_CONTROL:
        post.apply_policy(authority.run_ca("revoke", guest.name).stdout)
    delay_s = max(send_voice_until(expiry_time + OBSERVATION_S), default=0)
    summary = f"engine-1 delivered the guest's voice until {delay_s:.1f} s after the end of its membership"
    print(summary)
    return [f"{summary}; expected at most {MAX_DELAY_S} s"] if delay_s > MAX_DELAY_S else []


run_case(check_voice)
