# One datagram made an ordinary flow video

**Found by** an independent tester (a model). Of 75 encrypted records to port 1234, 9 crossed a lossless radio, which carries no video.

**Cause.** On a media port or DSCP, any one datagram with a valid RTP header decided for good, and one random datagram in ten has such a header.

**Fix.** One header counts only at the start of a flow, where RTCP, STUN and DTLS may precede it, and only until another datagram contradicts it or eight of its source have not
advanced. Later it takes two packets of one source with rising sequence numbers. After the first datagram, the start of a transport stream must likewise occur twice.

The first version compared a packet with the last eight headers, and a reviewer (a model) showed that nine talkers on one socket never matched. A new source is now hardly
evidence against RTP (`KeepsTheClassOfRtpWhoseSourcesTakeTurns`).

A second tester showed that MessagePack records, each a new source, then stayed video for 1,024 datagrams. A header that continues no stream now counts only for 500 ms, and only without
a CSRC list, which every MessagePack map seems to have (`FlowStartTest`).

**Cost.** An opaque flow that starts like an RTP header still has its first datagram in a media class, and rarely the next few. RTP after other datagrams, or from a mixer, has its first packet in `default`.

**Tests.** `MediaDetectorTest.TakesNoOpaqueFlowForMediaBeyondItsStart` and `FindsRtpAfterOtherDatagramsAndKeepsItsClass`.

**Case.** `traffic-msgpack-records-taken-for-rtp`.
