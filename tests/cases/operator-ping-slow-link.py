#!/usr/bin/env python3
"""Promise (docs/operation.md: "Does this link reach that peer?"): `kestrel ping PEER --link LINK` tests that link.

Fault: while the mesh is alive, a ping on a healthy, lossless satellite link gets no answer: the command reports
"no reply" and exits with 1, exactly as it does for a cut link. --control passes --class default.
"""

from lib.load import create_lab_pair, run_lab, wait_until
from lib_operator import IS_CONTROL, require, run_case


def run_scenario():
    _, drone = create_lab_pair(("mesh", "sat"), loss=0)

    def get_states():
        return [path["state"] for path in drone.get_status()["peers"][0]["paths"]]

    require(wait_until(lambda: get_states() == ["alive", "alive"], 10), f"path states: {get_states()}")
    arguments = ["ping", "post-1", "--link", "sat", "-c", "3"] + (["--class", "default"] if IS_CONTROL else [])
    healthy = drone.run_cli(*arguments)
    run_lab("cut", "sat")
    cut = drone.run_cli(*arguments)
    print(f"healthy link: status {healthy.returncode}\n{healthy.stdout}cut link: status {cut.returncode}\n{cut.stdout}")
    if (healthy.returncode, healthy.stdout, healthy.stderr) == (cut.returncode, cut.stdout, cut.stderr):
        return ["ping gives the same answer for a healthy link and for a cut one"]
    return []


run_case(run_scenario)
