# After a restart, commands wait for seconds if the way back is slow

**Found by** the developers, in `restart-slow-uplink`. The only link takes 25 ms toward the vehicle and 590 ms back. Commands resume 2 s after the post's start on average, and after 4.3 s in
the worst of 12 seeds. 0.1.0 needed about 6 s.

**Cause.** The causal bound cannot prove any age under 615 ms there, so commands need the extended deadline, and that needs a confirmed reference delay: three frames that waited
behind no backlog. A trace of three slow seeds showed the reference unconfirmed for 1.9 to 3.7 s. Probably the post's bulk marks the frames, and the receiver's request for a pause takes the slow way back.

A trace of one slow seed showed nearly every frame marked for 2.8 s, also the first pings, before any bulk could leave on that path. So the marks probably stand for other peers' load on the post's link, and not for the path's own.

**A wrong guess** was the wait of 1.5 s for a slower path's first frame. It had ended in every slow seed.

**Open, with no attempt.** Accepting an unconfirmed reference would take a queue at a path's start for its delay, which is how [packets become late](wrong7-to-wrong10-late-commands.md).
The case `restart-with-slow-uplink` shows it.
