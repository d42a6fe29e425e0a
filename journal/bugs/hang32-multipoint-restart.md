# A restart on a multipoint radio stopped commands for 60 s

**Found by** two independent testers (models). The drone listed the radio, and the post had learned the path.

**Cause.** The restarted post had no path on which to start a handshake. It sends no hint on such a radio, where most frames are for others,
and the drone started a handshake only after 60 s of silence.

**Fix.** Whichever end has data starts the handshake: after 1.5 s of silence if it has a multipoint path, and on every multipoint radio if it has no session.
After 12 attempts these are 2 s apart, because the peer is then probably out of range.

The first version passed the tester's case, which sends both ways, but not commands from the restarted end alone: the handshake ended, and the
initiator had no path for the frame that confirms it.

**Cost.** About 0.5 kbit/s of the channel for each silent peer with waiting data.

**Test.** `MultipointRestartTest`.
