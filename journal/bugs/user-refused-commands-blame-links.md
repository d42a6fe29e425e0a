# Refused commands are blamed on the links

**Found** by an independent tester (a model), on real daemons. When a drone refuses a node's commands, the sender and the post blame the links. Only the drone's status names the refusal.

**Cause.** The drone does not tell the sender why the commands were not delivered.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/user-refused-commands-blame-links.py`, expected to fail.
