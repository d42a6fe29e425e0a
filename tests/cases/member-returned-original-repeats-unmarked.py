#!/usr/bin/env python3
"""A message that a reader may have acknowledged elsewhere has `Kestrel-Possible-Repeat`.

A spare stands in for engine-1 under its name. Its reader acknowledges three messages while it is out of range.
The spare is then retired and revoked, and the original returns with its disk.
--control lets a second spare with an empty disk return instead.
"""

import time

from lib_member import IS_CONTROL, post_message, read_messages, run_case, set_mesh_contact


def check_marks(network):
    authority = network.add_authority("ca")

    def start_node(name, role, address=None):
        node = network.add_node(name).join_mesh()
        node.address = address or node.address
        return node.install_certificate(authority, role).write_config([authority.format_file()]).start_daemon()

    post, original = start_node("post-1", "post"), start_node("engine-1", "crew")
    original.wait_for_contact(post)
    post_message(post, "engine-1", "greeting")
    if read_messages(original, "post-1") != ["greeting"]:
        raise RuntimeError("the first message did not arrive")
    original.stop_daemon()

    spare = start_node("engine-1", "crew", original.address)
    spare.wait_for_contact(post)
    for index in range(3):
        post_message(post, "engine-1", f"order {index}")
    time.sleep(3)
    set_mesh_contact(spare, False)
    spare_texts = read_messages(spare, "post-1")
    if len(spare_texts) != 3:
        raise RuntimeError(f"the spare read {spare_texts}; expected 3 messages")
    spare.stop_daemon()
    post.apply_policy(authority.run_ca("revoke", "--public-key", spare.public_key).stdout)

    successor = start_node("engine-1", "crew", original.address) if IS_CONTROL else original.start_daemon()
    successor.wait_for_contact(post)
    time.sleep(3)
    texts = read_messages(successor, "post-1")
    print(f"the spare read {spare_texts}\nits successor read {texts}")
    repeated_texts = [text for text in texts if text in spare_texts and "possible repeat" not in text]
    return [f"{text!r} was returned twice without a mark" for text in repeated_texts]


run_case(check_marks)
