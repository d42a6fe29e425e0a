#!/usr/bin/env python3
"""A file belongs to the key that its peer's name had when it was stored (docs/bulk.md, Renames and spares).

A file waits for engine-8, which is destroyed. engine-9 is renumbered engine-8, and connects. The post then stores a
file for it, and runs `kestrel bulk redirect engine-8~1 engine-20`. The later file must reach the new engine-8, and
only the earlier one engine-20. --control stores the later file after the redirect.
"""

import signal
import time

from lib_certified_store import IS_CONTROL, require, run_case, wait_until


def check_redirect(fleet):
    post = fleet.add_node("post-1", "post")
    former_holder, holder, target = (fleet.add_node(name) for name in ("engine-8", "engine-9", "engine-20"))
    for node in fleet.nodes:
        node.start_daemon()
    post.wait_for_peers(former_holder, holder, target)
    former_holder.stop_daemon(signal.SIGKILL)
    post.add_outbox_file("engine-8", "earlier.bin", b"earlier")
    time.sleep(2)
    holder.name = "engine-8"
    holder.sign_certificate()
    holder.reload_daemon()
    post.wait_for_peers(holder)
    time.sleep(3)
    if not IS_CONTROL:
        post.add_outbox_file(holder.name, "later.bin", b"later")
    time.sleep(3)
    result = post.run_cli("bulk", "redirect", "engine-8~1", target.name)
    require(result.returncode == 0, result.stderr)
    if IS_CONTROL:
        post.add_outbox_file(holder.name, "later.bin", b"later")
    wait_until(lambda: len(holder.list_inbox_files(post.name) + target.list_inbox_files(post.name)) == 2, 15)
    files = {node.name: node.list_inbox_files(post.name) for node in (holder, target)}
    return [] if files == {"engine-8": ["later.bin"], "engine-20": ["earlier.bin"]} else [f"the inboxes have {files}"]


run_case(check_redirect)
