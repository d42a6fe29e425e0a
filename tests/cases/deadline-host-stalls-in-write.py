#!/usr/bin/env python3
"""Promise: a command is never late, unless the host stalls in its write, and the status then says so.

The receiving daemon stalls for 200 ms after its last check of a deadline, inside the write to the tunnel device. The
control has no stall.
"""

import os
import time
from pathlib import Path
from unittest import mock

from lib.harness import run_command, run_test
from lib_realtime import IS_CONTROL, MESH, Flow, Network, stop_flows


def check_ages():
    with Network({"mesh": MESH}) as network:
        shim_path = network.directory / "shim.so"
        run_command("c++", "-shared", "-fPIC", "-o", shim_path, Path(__file__).parent / "lib/write_stall_shim.cpp")
        with mock.patch.dict(os.environ, {} if IS_CONTROL else {"LD_PRELOAD": str(shim_path)}):
            network.start_daemons()
        flow = Flow("command", *network.nodes)
        time.sleep(8)
        stop_flows([flow])
        status = network.nodes[1].get_status()
    assert flow.ages_ms, "no command was delivered"
    late_count = sum(age > 100 for age in flow.ages_ms.values())
    assert IS_CONTROL or late_count > 0, "no stall made a command late"
    count, state = status.get("possibly_late_packets", 0), status["promises"][1]["state"]
    is_true = count >= late_count and state == ("enforced" if IS_CONTROL else "warning")
    return [] if is_true else [f"{late_count} commands were late, the status counts {count}, and P2 is {state}"]


run_test(check_ages)
