#!/usr/bin/env python3
"""Promise (docs/files.md): `kestrel wait --bulk` "waits until the outbox has no file". A file as users type it gives
the same result as a clean one, or a message that names the cause.

Fault: `outbox_directory` has a blank before its closing quote. `check`, `doctor`, `status` and the log report nothing,
and the daemon creates a second directory whose name ends in a blank. The manual's `cp ... && kestrel wait --bulk &&
poweroff` exits 0 with the file unsent. --control has no blank.
"""

from lib.load import KESTREL, run_command
from lib_operator import IS_CONTROL, create_pair, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    outbox = engine.directory / "outbox"
    (outbox / "post-1").mkdir(parents=True)
    engine.config["bulk"]["outbox_directory"] = f"{outbox}" if IS_CONTROL else f"{outbox} "
    engine.write_config()
    if run_command(KESTREL, "check", engine.config_path, check=False).returncode != 0 and not IS_CONTROL:
        return []
    start_hosts(post, engine)
    (outbox / "post-1/report.pdf").write_text("report")
    wait_status = engine.run_cli("wait", "--bulk", "--timeout", "15").returncode
    is_delivered = (post.state_directory / "inbox/engine-7/report.pdf").exists()
    print(f"wait={wait_status} delivered={is_delivered} doctor={engine.run_doctor()}", engine.get_status()["alerts"])
    return ["`wait --bulk` exited 0, and the file was not sent"] if wait_status == 0 and not is_delivered else []


run_case(run_scenario)
