#!/usr/bin/env python3
"""Promise (CHANGELOG.md: "a script that expects kestrel0 to vanish must run `kestreld --remove-interface`").

The daemon ran with `--config FILE` and has stopped. The documented command exits with 0, prints nothing, and leaves
kestrel0 and its routes. An exit with an error counts as a pass. --control adds `--config FILE`.

"""

from lib.load import KESTRELD
from lib_operator import IS_CONTROL, create_pair, run_case


def run_scenario():
    _, engine = create_pair()
    engine.start_daemon()
    engine.stop_daemon()
    options = ["--config", engine.config_path] if IS_CONTROL else []
    result = engine.run_command(KESTRELD, *options, "--remove-interface", check=False)
    has_interface = "kestrel0" in engine.run_ip("-brief link")
    return ["the command exited with 0, and kestrel0 remains"] if result.returncode == 0 and has_interface else []


run_case(run_scenario)
