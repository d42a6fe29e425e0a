#!/usr/bin/env python3
"""The unit's reload steps succeed and the status has no alert, but a removed peer stays connected if dashboard also
changed.
"""

import os
import signal
import sys
import time

from lib.load import KESTREL, CommandFlow, create_veth_pair, run_command

post, drone = create_veth_pair()
text = open(post.config_path).read()
with open(post.config_path, "w") as config_file:
    config_file.write(text[: text.index("[[peer]]")].replace("[[link]]", 'dashboard = "127.0.0.1:7471"\n[[link]]'))
check_status = run_command(KESTREL, "check", post.config_path, check=False).returncode
os.kill(post.pid, signal.SIGHUP)
time.sleep(1)
flow = CommandFlow(drone, post)
time.sleep(2)
result, alerts = flow.stop_flow(), post.get_status()["alerts"]
print(f"check_status={check_status} alerts={alerts} commands from the removed peer:", result)
sys.exit(result["lost"] < result["sent"])
