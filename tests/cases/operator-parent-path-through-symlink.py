#!/usr/bin/env python3
"""Promise (docs/configuration.md): "A relative path starts at the directory of the configuration file."

Fault: none. As on a node with a read-only root, etc/kestrel is a symbolic link to data/config, and the file has
state_directory = "../state". The daemon starts once by the file's real path and once through the link. The second run
creates etc/state, so the confirmed backlog is never sent, while `wait --bulk` and `doctor` exit 0.
--control writes the same directory as an absolute path.
"""

from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

MESSAGE_COUNT = 5


def run_scenario():
    post, engine = create_pair()
    config_directory, link = engine.directory / "data/config", engine.directory / "etc/kestrel"
    config_directory.mkdir(parents=True)
    link.parent.mkdir()
    link.symlink_to(config_directory)
    (engine.directory / "private.key").rename(config_directory / "private.key")
    engine.config["node"]["state_directory"] = engine.directory / "data/state" if IS_CONTROL else "../state"
    engine.config_path = config_directory / "kestrel.toml"
    engine.start_daemon()
    posted_ids = [engine.post_message("post-1", "logs", b"log") for _ in range(MESSAGE_COUNT)]
    engine.stop_daemon()
    require((link / "../state/bulk/store.db").exists(), "the kernel resolves ../state to the store")

    engine.config_path = link / "kestrel.toml"
    if not engine.start_daemon(must_start=False):
        require(not IS_CONTROL, "the daemon starts")
        return [] if "symbolic link" in engine.read_log() else ["the start failed without naming the cause"]
    engine.stop_daemon()
    start_hosts(post, engine)
    wait_status = engine.run_cli("wait", "--bulk", "--timeout", "10").returncode
    received_ids = [message[0] for message in post.drain_inbox("engine-7", "logs")]
    stores = [str(path.relative_to(engine.directory)) for path in engine.directory.rglob("store.db")]
    print(f"wait={wait_status} doctor={engine.run_doctor()} stores={stores}")
    return [] if received_ids == posted_ids else [f"{len(received_ids)} of {MESSAGE_COUNT} confirmed messages arrived"]


run_case(run_scenario)
