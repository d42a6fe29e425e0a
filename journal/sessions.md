# Sessions, ciphers and serial framing

Measurements are from a shared AMD EPYC virtual machine with OpenSSL 3.0.22, pinned to one core. Each is the fastest of
9 to 15 batches. The machine alternated between a fast and a slow state about 1.5 times apart, so compare figures only
within a column.

## Calling AES-GCM

Problem: a hub seals or opens every packet, and OpenSSL 3.0's EVP layer looks up parameters by name on each call.

Nanoseconds to seal, with a reused key schedule and 16 bytes of associated data:

| Option | 64 B, fast | 1200 B, fast | 64 B, slow | 1200 B, slow |
|---|---|---|---|---|
| EVP, tag through `EVP_CIPHER_CTX_ctrl` | 245 | 549 | 395 | 864 |
| EVP, tag through an `OSSL_PARAM` list | 237 | 524 | 355 | 867 |
| `CRYPTO_gcm128_*` with a key stream from EVP ECB | 125 | 496 | 137 | 646 |
| The provider's dispatch functions (chosen) | 151 | 461 | 230 | 697 |

The first guess was that `EVP_CIPHER_CTX_ctrl` was the overhead, and the first version only replaced that call. It
gained at most 10%. `CRYPTO_gcm128_*` is the fastest for short packets, but it needs our own counter mode, has no CCM
counterpart that shares the code, and would miss a newer OpenSSL's combined AES and GHASH routines. The dispatch
functions are a documented interface (provider-cipher(7)) and serve both ciphers.

Through `Session`, in the fast state, GCM seals and opens 64 bytes in 167 and 151 ns, and 1200 bytes in 466 and 448 ns.
CCM takes 257 and 293 ns for 64 bytes, and 504 ns to reject them.

## Simultaneous open

Problem: both nodes initiate, any message may be lost, and neither node may send under a key that the other lacks. The
first three options were rejected by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| The lower key ignores initiations while it initiates | Deadlocks if only the higher key can reach the other (NAT). |
| The lower key answers with its own initiation | Adds a flight at 30% loss, and misses the case where it responded before it initiated. |
| Complete both, and send under the last one confirmed | The nodes can swap sessions. The next rekey then evicts the one that the peer still uses. |
| Complete both, and order sessions by a rank that both know (chosen) | Costs one varint. |

The rank is a Lamport counter, with the lower initiator key as the tie-breaker. A node sends under the highest session
that it can use, so a frame under one rank proves that the peer has left all lower ones, and they can be destroyed. Two
are retained for frames in flight: the previous session, and the loser of a simultaneous open. The rank also rejects
replayed initiations of the current incarnation without a wall clock.

The guarantee holds for up to four consecutive unconfirmed handshakes, the bound on stored state. The two properties in
`tests/crypto/convergence_test.cpp` each passed 10,000 random schedules (seeds 2 to 5, `max_success=500`).

## Restarts

Incarnations are random, so they have no order, and a delayed frame from a dead process can arrive after a handshake
with its successor. A permanent list of replaced incarnations was rejected: one wrong guess about the order, or a second
machine briefly running the same key, would lock out the live process.

Instead, a change of incarnation destroys every session of any other incarnation and cancels local initiations. Every
later session then contains an ephemeral key created after the change, which proves that its peer was alive after it.
The cost is that a stale message can destroy the live process's pending session if the peer restarted within one flight
time of a handshake. The live process's frames then hit an unknown index, which starts another handshake.

## Replayed initiations

Initiations of earlier incarnations cannot be recognized after a local restart, and five of them in rotation would keep
a four-entry queue full forever. So an eviction raises a generation floor for its incarnation, and each recorded
initiation can cause one eviction at most. The victim comes from the incarnation with the most pending sessions, so a
long recording of one process mostly evicts itself. The floors cover 1,024 incarnations per peer.

## Handshake cost

| Step | Fast | Slow |
|---|---|---|
| Wrong filter MAC | 102 ns | 172 ns |
| Rate-limited | 122 ns | 207 ns |
| Cached response | 136 ns | 246 ns |
| Unknown initiator key | 47 µs | 68 µs |
| Create an initiation | 130 µs | 184 µs |
| Accept an initiation | 230 µs | 344 µs |

The budgets count multiplications and not messages, because a message costs one to five. The filter MAC has 4 bytes
where WireGuard has 16, because guessing it gains only one budgeted multiplication.

## No limit on failed CCM tags

The forgery probability is the number of tags tried times 2^-64, whichever keys they were tried under, so retiring a key
after some count would not lower it, and would let radio noise end a session. At 57,600 baud a line carries at most 576
ten-byte frames a second. With the worst case of 11 stored sessions and two timestamps, a year is 2^38.5 trials. The
usual case is two sessions.

## Status messages inside serial frames

A zero byte after `FE 09` or `FD nn` is either our delimiter or part of a SiK status message, and only later bytes can
tell. Waiting for them would hold a frame until the next one arrives. The decoder returns the frame at once, keeps its
state, and returns the repaired frame too if the status message completes.

The first test expected no false frame at any insertion offset. That is impossible without waiting: a status message
inserted two bytes before a COBS code byte or the delimiter makes a prefix that is byte for byte a valid frame. The
false frame fails its tag, and the real one follows.

## The cost of a rejected initiation

A rejected initiation takes 47 to 70 µs (AMD EPYC virtual machine, OpenSSL 3.0.22, a loop around `SessionTable::handle_message`), so unknown sources can take 6 to 8% of one core.
