# A stopped daemon leaked overlay traffic, and a restart broke programs' sockets

**Found by** independent testers (models). Commands followed the default route while the daemon was killed. After a restart, multicast
receivers got nothing more and ffmpeg exited.

**Cause.** The TUN device, its routes and its memberships ended with the process.

**Fix.** The device is persistent; [stopped-daemon.md](../stopped-daemon.md) has the options. The [overlay filter](sec7-overlay-addresses-on-links.md)
covers a device that is down or deleted.

Another tester found that `kestreld --remove-interface` without the daemon's `--config` did nothing and exited with 0. It now names the file to pass.

**Tests.** `KestreldPairTest.KeepsTheOverlayOffTheDefaultRouteWhileKilled`, `TunRoutesTest.OutlivesTheDaemonAndReplacesWhatAnEarlierOneLeft`,
`TunRoutesTest.ARemovalThatLeavesTheInterfaceFails`.
