#!/usr/bin/env python3
"""Promise (docs/files.md): "`kestrel wait --bulk` waits until the outbox has no file", so `&& poweroff` is safe.

Fault: none. A file waits in OUTBOX/post-1 during an outage, and the operator renames the peer to post-north. Stored
messages follow the rename. The file is never sent, and `kestrel wait --bulk` exits with 0. --control keeps the name.
"""

from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    outbox_directory = engine.directory / "outbox"
    engine.config["bulk"]["outbox_directory"] = outbox_directory
    (outbox_directory / "post-1").mkdir(parents=True)
    (outbox_directory / "post-1/flight.log").write_bytes(b"log")
    engine.start_daemon()
    require(engine.run_cli("wait", "--bulk", "--timeout", "3").returncode == 1, "`wait --bulk` passed in the outage")
    if not IS_CONTROL:
        engine.config["peer"][0]["name"] = "post-north"
    require(engine.reload_daemon(), "reload of the engine")
    start_hosts(post)
    exit_status = engine.run_cli("wait", "--all", "--bulk", "--timeout", "15").returncode
    print(engine.send_request("GET", "/v1/files")[1])
    if exit_status == 0 and not (post.state_directory / "inbox/engine-7/flight.log").exists():
        return ["`wait --all --bulk` exited with 0, and flight.log has not arrived"]
    return []


run_case(run_scenario)
