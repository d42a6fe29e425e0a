#!/usr/bin/env python3
"""Promise: a command is never late.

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
    assert flow.ages_ms, "no command was delivered"
    late_count = sum(age > 100 for age in flow.ages_ms.values())
    return [f"{late_count} of {len(flow.ages_ms)} commands were late"] * (late_count > 0)


run_test(check_ages)
