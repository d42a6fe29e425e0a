# The bulk protocol

These decisions come from analysis, and the alternatives were not built. The figures are bounds that the tests assert.
The waiting retry and the 16 ranges below have been [replaced](bulk-identity.md).

## One epoch for each stream and run

Problem: a sender that returns with an empty or old disk must not have new messages taken for duplicates, and one with
an old disk must not have old messages delivered again.

A counter that continues across runs fails the first case. One epoch for the whole node fixes that, but the record of
a finished stream could then never be deleted, because a new message would start at 1 under the same epoch. A random
id for each stream and run lets either side delete old records. The cost is 10 bytes whenever the sender changes
streams.

## The receiver decides expiry

Problem: a channel can hold bytes for minutes and then deliver them, and an acknowledgement can be lost. The sender
alone cannot know whether an overdue message arrived.

A cumulative watermark cannot express "1 to 10, except 4", so the receiver stores the ranges that it skipped and sends
them with the watermark. Until then the sender reports `may_have_arrived`. A retry of such a message could have been
refused, but then nothing could be retried during an outage. It is recorded instead, and takes effect only if the
receiver reports the message as skipped.

A retried message takes a new sequence number and carries its old id. Sending it under its old number would have
required a set of received numbers in place of the watermark.

The receiver keeps its 16 newest ranges after the sender has recorded them. A sender that returns with a disk older
than that can report a skipped message as delivered.

## Sessions inside a channel

Problem: a store error, an input overflow and an invalid frame all need both sides to start again from their durable
state, but only a restart replaces the channel.

A generation number gives all three the path that a restart takes. The Hello frame is handled where frames are queued
rather than on the store's thread: if an overflow could drop a Hello, both sides could wait for each other for ever.
Every byte string parses as a sequence of frames, so a reset never has to find a frame boundary again.

## Credit is not a reservation

Problem: a gateway has 1,000 peers, and any of them may send a 4 MiB message.

Reserving that for each would hold 4 GB for peers that are mostly idle. Each peer is instead offered half the
difference between the free space and what it already holds. One peer then fills at most half, and offers shrink as the
store fills. If peers together exceed the space, a session resets and nothing is lost.

Space is granted for a whole message when it begins. With credit in bytes, several streams could each send part of a
message and leave no room to finish any.

Memory has its own window. Sizing it from the measured rate was rejected: the window would stop growing once the
round trip, including the wait for retransmissions, exceeded the averaging time. It is 16 MiB, and falls to 2 MiB when
input waits for the disk. With a round trip of 2 s at 5 MB/s, 50 MB arrive within 13 s of the channel's opening.

## The output queue holds 250 ms

Problem: the engine's thread cannot read the disk, so frames are queued ahead of it, and the rate ranges over six
orders of magnitude. A queue of 1 MiB would delay a short message by three hours at 100 B/s.

The queue's target is what the engine read in the last 250 ms, from 512 bytes to 2 MiB, and fragments are half of it.
Acknowledgements are made from the current state when there is room, so a slow channel carries only the latest. A
short message passes a 4 MiB one on another stream within 15 s at 100 B/s, and within 1 s at 1 MB/s.
