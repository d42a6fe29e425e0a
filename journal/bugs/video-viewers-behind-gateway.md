# Group video from behind a gateway reaches no distant viewer

**Found** by an independent tester (a model), on real daemons. A drone behind a gateway makes a copy of its group video for each viewer behind the post. If they exceed the uplink, none gets a picture.

**Cause.** The sender appears not to use a hub that it reaches only through a relay.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/video-viewers-behind-gateway.toml`, expected to fail.
