#!/usr/bin/env python3
"""Promise (docs/operation.md, Doctor): the check `routes` finds "`allowed_ips` that the kernel routes elsewhere".

Fault: the vehicle's [[peer]] table for the post has the vehicle's own address as its only `allowed_ips`, as when the
post's table is copied. The kernel routes it to `lo`, and no command passes. `check` accepts the file, and `doctor` says
"every peer's allowed_ips are routed to kestrel0" and "commands on time". --control lists the post's address.
"""

import time

from lib.load import KESTREL, run_command
from lib_operator import IS_CONTROL, create_pair, measure_commands, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    address = post.address if IS_CONTROL else engine.address
    engine.config["peer"][0]["allowed_ips"] = [f"{address}/32"]
    engine.write_config()
    if run_command(KESTREL, "check", engine.config_path, check=False).returncode != 0 and not IS_CONTROL:
        return []
    start_hosts(post, engine)
    time.sleep(2)
    results = [measure_commands(engine, post, 2), measure_commands(post, engine, 2)]
    print(engine.run_ip(f"route get {address}").splitlines()[0], *results, sep="\n")
    print(engine.run_command(KESTREL, "doctor", engine.config_path, check=False).stdout)
    print("post:", post.get_promise("P1"))
    if all(result["lost"] == result["sent"] for result in results) and not engine.run_doctor()[1]:
        return ["no command passes in either direction, and doctor has no warning"]
    return []


run_case(run_scenario)
