# An encoder's restart reaches a fallback viewer

**Found** by an independent tester (a model), on real daemons. With `fallback_ports`, an encoder that restarts before the first switch, or after 20 s of silence, can freeze the viewer's player.

**Cause.** The splicer passes a new encoder on until a switch, and its state ends with the flow.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-fallback-shows-encoder-restart.py`, expected to fail.
