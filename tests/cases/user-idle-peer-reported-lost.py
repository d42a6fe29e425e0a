#!/usr/bin/env python3
"""An idle peer that one relay reaches must not be reported as lost (docs/field-network.md, "Relays").

The drone loses its mesh and keeps LTE to the post, which shares the mesh with the engine. The drone's status then says
"contact lost on every link" and P1 `failing` until a program sends a packet to the engine. --control keeps the mesh.
"""

import time

from lib_field import IS_CONTROL, Lab, run_test

SCENARIO = """
duration_s = 600
certificates = true
group = [
  { name = "post", media = ["mesh", "lte"] },
  { name = "drone", media = ["mesh", "lte"] },
  { name = "engine", media = ["mesh"] },
]
medium = [
  { name = "mesh", type = "shared", rate_kbit = 50000, delay_ms = 5, broadcast = true },
  { name = "lte", type = "access", wired = "post", rate_kbit = 20000, delay_ms = 20 },
]
"""
OUTAGE_S = 40


def check_idle_peer(stack):
    lab = Lab(stack, SCENARIO)
    # `kestrel wait engine-1` would count as demand for that peer, which hides the fault.
    lab.run_lab("exec", "drone-1", "kestrel", "wait", "post-1", "--timeout", 15)
    time.sleep(5)
    if "2 of 2 peers connected" not in lab.run_lab("exec", "drone-1", "kestrel", "status").stdout:
        raise RuntimeError("expected drone-1 to connect to post-1 and engine-1 within 5 s")
    if not IS_CONTROL:
        lab.run_lab("cut", "mesh", "--nodes", "drone-1")
    time.sleep(OUTAGE_S)
    status = lab.run_lab("exec", "drone-1", "kestrel", "status").stdout
    doctor = lab.run_lab("exec", "drone-1", "kestrel", "doctor", check=False)
    print("\n".join(status.splitlines()[:18]), f"\nexit status of doctor: {doctor.returncode}")
    print(lab.run_lab("exec", "drone-1", "ping", "-c", 3, "-W", 5, "engine-1").stdout)
    if "engine-1: contact lost" in status:
        return [f"{OUTAGE_S} s after the cut, the status reports engine-1 as lost, but it answers ping through post-1"]
    return []


run_test(check_idle_peer)
