#!/usr/bin/env python3
"""Promise (docs/bulk.md): "A peer's messages follow its public key when it is renamed, and stay with its name when its
key changes", and a restored sender loses only messages that are newer than the copy.

Fault: the post is backed up with orders for engine-7, which is out of range. The peer is renamed, and later gets a new
key, and the orders follow both changes. The post is then restored. Nothing connects the orders with the peer, so an
alert must name the command that delivers them. --control leaves out the new key.
"""

import shutil
import time

from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

MESSAGE_COUNT = 5
BACKUP_FILE_NAMES = ("store.db", "store.db-wal", "payloads")


def copy_store(source_directory, target_directory):
    target_directory.mkdir(exist_ok=True)
    for name in BACKUP_FILE_NAMES:
        shutil.copy(source_directory / name, target_directory / name)


def run_scenario():
    post, engine = create_pair()
    post.start_daemon()
    posted_ids = [post.post_message("engine-7", "orders", b"order") for _ in range(MESSAGE_COUNT)]
    post.stop_daemon()
    copy_store(post.state_directory / "bulk", post.directory / "backup")
    post.start_daemon()
    post.config["peer"][0]["name"] = "engine-17"
    require(post.reload_daemon(), "the rename")
    time.sleep(1)
    if not IS_CONTROL:
        engine.generate_key()
        post.config["peer"][0]["public_key"] = engine.public_key
        require(post.reload_daemon(), "the new key")
    time.sleep(1)
    require(post.get_message_state("engine-17", "orders", posted_ids[0])["state"] == "stored", "the orders followed")

    post.stop_daemon()
    copy_store(post.directory / "backup", post.state_directory / "bulk")
    start_hosts(post, engine)
    if not IS_CONTROL:
        if "kestrel bulk redirect" not in post.run_cli("status", "--json").stdout:
            return ["no alert names `kestrel bulk redirect`"]
        require(post.run_cli("bulk", "redirect", "engine-7", "engine-17").returncode == 0, "the redirect")
    received_ids = [message[0] for message in engine.drain_inbox("post-1", "orders", 4)]
    wait_status = post.run_cli("wait", "engine-17", "--bulk", "--timeout", "5").returncode
    print(f"wait engine-17 --bulk: {wait_status}; doctor: {post.run_doctor()}\n{post.run_cli('bulk', 'list').stdout}")
    return [] if received_ids == posted_ids else [f"{len(received_ids)} of {MESSAGE_COUNT} confirmed messages arrived"]


run_case(run_scenario)
