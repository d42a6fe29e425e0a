#!/usr/bin/env python3
"""`kestrel send` takes an argument in square brackets for a list, sends other files than the named one, and exits with
0.

Promises: docs/files.md, Send with a command (exit status 0 means that the peer has stored every file). Fault: none.
The directory "[public]" is beside the directory "public", and the file "[]" is among the arguments. CLI11 splits
"[a,b]" into "a" and "b" for an option that takes several values. With --control the names use parentheses.
"""

from pathlib import Path

from lib.load import WORK_DIRECTORY, create_veth_pair
from lib_guards import IS_CONTROL, run_case

DIRECTORY_NAME, FILE_NAME = ("(public)", "()") if IS_CONTROL else ("[public]", "[]")


def check_send():
    post, drone = create_veth_pair()
    source = Path(WORK_DIRECTORY, "source")
    for name in (f"{DIRECTORY_NAME}/selected.txt", "public/not-selected.txt", FILE_NAME):
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        (source / name).write_text(name)
    result = drone.run_cli("send", "--to", "post", "--timeout", "20", DIRECTORY_NAME, FILE_NAME, cwd=source)
    inbox = Path(post.state_directory, "inbox", "drone")
    received = {str(path.relative_to(inbox)) for path in inbox.rglob("*") if path.is_file()}
    expected = {f"{DIRECTORY_NAME}/selected.txt", FILE_NAME}
    print(f"exit_status={result.returncode} output={result.stdout.strip()!r} received={sorted(received)}")
    violations = [f"{name!r} was sent, but is not among the arguments" for name in received - expected]
    if result.returncode == 0:
        violations += [f"exit status 0, but {name!r} did not arrive" for name in sorted(expected - received)]
    return violations


run_case(check_send)
