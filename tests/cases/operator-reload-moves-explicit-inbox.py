#!/usr/bin/env python3
"""Promise (docs/deployment.md, Reload): `state_directory` "keeps its value until a restart ... The rest of the file is
applied", and (docs/files.md) a file appears in `inbox_directory`.

Fault: none. The post's `inbox_directory` is DATA/inbox throughout. The operator changes `state_directory` to DATA and
reloads. Files then go to OLD_STATE_DIRECTORY/inbox, which no file ever named, and the sender's outbox deletes them.
--control changes `state_directory` to DATA/state.
"""

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    data_directory, outbox = post.directory / "data", engine.directory / "outbox/post-1"
    outbox.mkdir(parents=True)
    post.config["bulk"]["inbox_directory"] = data_directory / "inbox"
    engine.config["bulk"]["outbox_directory"] = outbox.parent
    start_hosts(post, engine)

    def send_file(name):
        (outbox / name).write_text(name)
        require(engine.run_cli("wait", "--bulk").returncode == 0, f"delivery of {name}")
        require(wait_until(lambda: not any(outbox.iterdir()), 10), f"deletion of {name}")

    send_file("before.log")
    post.config["node"]["state_directory"] = data_directory / "state" if IS_CONTROL else data_directory
    require(post.reload_daemon(), "the reload was refused")
    send_file("after.log")
    print("doctor:", [(item["check"], item["message"]) for item in post.run_doctor()[1]])
    post.restart_daemon()
    paths = sorted(str(path.relative_to(post.directory)) for path in post.directory.rglob("*.log"))
    print("received:", paths)
    return [] if "data/inbox/engine-7/after.log" in paths else ["a delivered file is not in inbox_directory"]


run_case(run_scenario)
