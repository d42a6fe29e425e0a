# MAVLink, TAK alerts and first keyframes were lost

**Found by** tests with real clients. Signed MAVLink was all classed as commands, small telemetry wasted a radio, alerts waited behind positions, and a stream's first group was shed (MISS9, MISS10).

**Fix.** Messages are classed and queued by their content ([flow-classes.md](../flow-classes.md)), and a lone stream is admitted before its path is measured.

**Tests.** `tests/engine/client_traffic_test.cpp`, and the cases `client-small-telemetry`, `client-cot-alert` and `client-first-keyframe`.
