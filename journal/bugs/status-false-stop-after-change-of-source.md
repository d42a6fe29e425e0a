# A change of a group stream's source reads as a stopped stream

**Found** by reading, while [the hub](../video-hub.md) was changed. It is open, and no fix has been tried.

**Cause.** The status judges incoming video for each peer. When a viewer moves between the hub and the sender, the stream from the former one ends, and raises the alert of stopped video. Viewers now change their source more often than in 0.3.0.

**Test.** None yet.
