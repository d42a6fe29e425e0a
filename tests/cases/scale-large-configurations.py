#!/usr/bin/env python3
"""Files below the 16 MiB limit crash kestrel check, or exceed 10 s or a 2 GB address space, instead of being
refused.
"""

import os
import sys

from lib.load import KESTREL, WORK_DIRECTORY, run_command

os.chdir(WORK_DIRECTORY)
fleet_text = '[[link]]\nname = "m"\ntype = "udp"\n' + "".join(
    f'[[node]]\nname = "n{index}"\naddress = "10.99.{index // 256}.{index % 256}/16"\nlinks = [{{ name = "m" }}]\n'
    for index in range(1, 10001)
)
cases = {
    "key with 100,000 dots": ("check", ".".join("a" * 100_000) + " = 1\n"),
    "1,000,000 unknown keys": ("check", "[node]\n" + "".join(f"k{index}=1\n" for index in range(1_000_000))),
    "8,000,000 groups": ("check", "[node]\ngroups = [" + "1," * 8_000_000 + "]\n"),
    "fleet of 10,000 nodes with default peers": ("fleet", fleet_text),
}
has_failed = False
for name, (subcommand, text) in cases.items():
    with open("input.toml", "w") as input_file:
        input_file.write(text)
    result = run_command("prlimit", "--as=2000000000", "timeout", "10", KESTREL, subcommand, "input.toml", check=False)
    print(f"{name}: size={len(text)} exit_status={result.returncode} stderr={result.stderr[:80]!r}")
    has_failed |= result.returncode not in (0, 1)
sys.exit(has_failed)
