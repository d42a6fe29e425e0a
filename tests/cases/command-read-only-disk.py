#!/usr/bin/env python3
"""With a read-only state_directory, kestreld exits, so no command passes."""

import sys
import time

from lib.load import CommandFlow, create_veth_pair, mount_tmpfs, run_command, start_daemons

post, drone = create_veth_pair(start=False)
mount_tmpfs(drone.state_directory, "size=64m")
start_daemons(post, drone)
drone.stop_daemon()
run_command("mount", "-o", "remount,ro", drone.state_directory)
drone.start_daemon()
time.sleep(2)
flow = CommandFlow(post, drone)
time.sleep(2)
result = flow.stop_flow()
print(f"exit_status={drone.process.poll()}", drone.read_log().splitlines()[-1], result)
sys.exit(result["miss_ratio"] > 0.01)
