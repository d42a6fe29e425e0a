#!/usr/bin/env python3
"""kestrel fleet trusts a revoked key again, without a warning, when a replacement node gets the same name."""

import sys

from lib.load import KESTREL, WORK_DIRECTORY, run_command


def generate_fleet(names):
    with open(f"{WORK_DIRECTORY}/fleet.toml", "w") as fleet_file:
        fleet_file.write('[[link]]\nname = "mesh"\ntype = "udp"\n')
        for index, name in enumerate(names, 1):
            fleet_file.write(
                f'[[node]]\nname = "{name}"\naddress = "10.99.0.{index}/16"\nlinks = [{{ name = "mesh" }}]\n'
            )
    result = run_command(KESTREL, "fleet", f"{WORK_DIRECTORY}/fleet.toml", check=False)
    print(result.stdout + result.stderr)


generate_fleet(["post", "drone-3"])
revoked_key = open(f"{WORK_DIRECTORY}/nodes/drone-3/public.key").read().strip()
generate_fleet(["post"])
generate_fleet(["post", "drone-3"])
is_trusted = revoked_key in open(f"{WORK_DIRECTORY}/nodes/post/kestrel.toml").read()
print(f"is_revoked_key_trusted={is_trusted}")
sys.exit(is_trusted)
