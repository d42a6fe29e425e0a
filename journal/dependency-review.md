# Reading the code against what it relies on

The question for each dependency was whether the code assumes something that its documentation does not promise. A second
pass looked for ways to lose confirmed data or to disclose it under default settings. Every fault was found by reading,
and none was seen in a run. Each fix has a test. No fix was benchmarked.

## Faults

| Fault | Fix | Test |
| --- | --- | --- |
| The outbox deleted a file whose writers it could not see, after 10 s without a change. A writer that paused for longer lost the rest. | Such a file is neither sent nor deleted, and the log says why. | `SentFileTest` |
| The outbox checked a name and then unlinked it. A file renamed over the name in between was deleted unsent, and a writer that the lease had blocked wrote to a deleted file. | Rename to a private name, check again, and then unlink or rename back. | `SentFileTest` |
| Without systemd's umask, the daemon created the inbox with mode 0755, so every local user could read received files. | A new inbox or outbox has mode 0700. | `HidesANewInboxFromOtherUsers` |
| The store synced only the directories that it created itself, but the daemon's lock file creates the state directory first. | A new store syncs its ancestors. | `SyncsTheAncestorsOfANewStore` |
| After a failed sync the ledger appended to a log whose tail might never reach the disk. The store already handled this. | Both checkpoint when they open. | `RewritesACommitWhoseSyncFailed` |
| One peer could fill the inbox, which stopped the files of all others. | A peer must leave as much free as it uses, up to a second reserve. | `SpaceBudgetTest` |
| Inbox reads could hold 128 MiB against a budget of 8 MiB. | The store's read takes a size limit, and a refused read is repeated with a larger reservation. | `RepeatsAReadThatExceedsItsReservation` |
| A stalled disk let 256 MiB of bulk input queue. | 32 MiB, and beyond it 256 KiB for each peer. | `BoundsTheInputOfAllPeersWhileTheDiskIsStalled` |
| Validated endpoints shared the handshake budget of unknown ones, contrary to the manual. The per-source throttle had no test through the engine, which at first did not pass it the source. | A validated endpoint falls back on the budget of known sources. | `HandshakeLimitTest` |
| `TCSETS2` succeeds when a driver substitutes another baud rate, so the link was up and carried nothing. | The rate is read back, and an error above 5% is refused. | `RefusesARateThatTheDriverReplaced`, with a simulated driver |
| MAVLink messages 157, 284, 420 and 421 carry gimbal or stick input, and were in the `default` class. | They are commands. | The classifier's table of ids |
| The manual said that all algorithms come from OpenSSL. | It names ipsec-mb. | |

### Options that were rejected

For a file with unknown writers, sending it and keeping it would send every intermediate version of a growing log, and the
daemon would have to remember each kept file. Moving it to a hidden directory would keep later writes on the disk, but never
send them, and nobody would notice. The refusal shows at the first attempt, and the systemd unit has the capability.

A fixed inbox quota for each peer needs a setting, and any default is wrong for a post that serves one drone. The store's
rule, that a peer holds at most as much as remains free, would stop a lone peer at half of the disk. Applying that rule
only to the last space costs nothing until the disk is nearly full.

## Checked without a fault

| Subject | What was checked | Source that was opened |
| --- | --- | --- |
| MAVLink ids | All 30 ids in the classifier have the names in its comments. | `message_definitions/v1.0` of mavlink/mavlink at 860a8af4: minimal, standard, common, ardupilotmega, development |
| MAVLink signing | The flag is 0x01 and the signature has 13 bytes. Timestamps must increase for each system, component and link id, which one class for each UDP flow covers unless a sender spreads one link id over several flows. | `en/guide/message_signing.md` of mavlink/mavlink-devguide |
| TAK | The magic bytes and the field numbers 2, 1, 5, 15 and 1. | Copies of the schema in several public projects, not the TAK Product Center's own |
| ISA-L | `gf_vect_mad` needs at least 64 bytes and a 32-byte table. | `erasure_code.h` 2.30 |
| ipsec-mb | The error code is one global, which every successful call sets to 0, so another thread cannot cause a false failure. The feature mask includes VAES. | `intel-ipsec-mb.h` and `lib/include/error.h`, 1.3 |
| SQLite | `sqlite3_system_errno` describes the most recent I/O error, so it could be stale, but the first error closes the connection. Results are published only after a commit with `synchronous=FULL`. | `sqlite3.h` 3.40.1, and the page on `sqlite3_wal_checkpoint_v2` |
| Leases, termios | See the faults above. | fcntl(2) and termios(3), man-pages 6.03 |
| H.264 in RTP | The FU-A header. RFC 6184 tells a receiver to ignore the reserved bit. The detector counts a set bit against H.264, because senders must clear it; the packet is still forwarded. | The RFC's text as quoted in public source files |

Nonces were followed through the code. A path id continues its packet numbers when it is reused. They restart only with a
new connection, which needs a new incarnation, and that destroys every earlier session. A reload that adds a peer again
draws a new local incarnation. Relayed routes are ordinary paths of the same table. The two ciphers and the two directions
have separate keys. A group key has one counter for all links, and both are replaced together. Each Noise encryption follows
a key mix, so its nonce of zero is used once.

The other dependencies were compared with the reviewer's knowledge only. The second review opened their documents.

## What remains

- An `open` for writing that has resolved the name before the outbox's rename, and takes write access only after the second
  check, still writes to a deleted file. The writer must be preempted inside that one call. Writing to a dot name avoids it.
- With a stalled disk, 1,000 busy peers can still hold 256 KiB each.
- Inbox reads whose clients disconnect release their reservation before the store's read returns.
- Near a full disk, each file request walks its peer's inbox, until the count no longer changes the allowance.

## Second review, with the documents open

All faults were found by reading. No fix was benchmarked.

| Fault | Source | Test |
| --- | --- | --- |
| The key of the handshake throttle was a hash of the static private key. Noise forbids any other use of that key. It is now random. | Noise, section 14 | `CollisionsDependOnTheRandomSource` |
| The store read a column after a query that returned no row, which is undefined. | SQLite, `sqlite3_column_blob` | `ReportsAMissingPayloadAsCorruption` |
| An H.264 fragment without data counted as invalid. Only H.265 forbids it. | RFC 6184, 5.8; RFC 7798, 4.4.3 | `AcceptsEmptyFragmentOnlyInH264` |
| NAL unit types 13 to 15 made a packet opaque, with any parameter set in it. | RFC 6184, 5.2 | `TracksH264PicturesWithPrefixUnits` |
| An RTP padding count of 0 was accepted, although the count includes itself. | RFC 3550, 5.1 | `IgnoresPayloadWithInvalidPaddingCount` |
| A MAVLink frame with an unknown incompatibility flag was interpreted. | mavlink-devguide, `serialization.md` | `DoesNotInterpretMavlinkFrameWithUnknownIncompatibilityFlag` |

| Subject | Document that was opened | Result apart from those faults |
| --- | --- | --- |
| Noise IK | Revision 34 (noiseprotocol/noise_spec at ecdf084): 4.3, 5.1, 5.2, the IK pattern, 11.3, 11.4, 12 and 14 | The handshake matches. By design, the initiator keeps its state after an invalid response, frame keys are derived from the Noise keys and have their own nonce layout, and a rekey is a new handshake. |
| AEAD limits | RFC 9001, 6.6 and appendix B | A rekey starts by 1.2 × 2^26 frames. The confidentiality limits for packets of up to 2^11 bytes are 2^28 (GCM) and 2^26.5 (CCM). Nothing stops a session whose rekeys fail. |
| OpenSSL | EVP_EncryptInit(3), provider-cipher(7) and OSSL_PROVIDER(3), 3.0 | The handling of nonces, tags and the CCM length matches. |
| Netlink | netlink(7), and the kernel's `userspace-api/netlink/intro.rst` | `ENOBUFS` causes a new read of all interfaces. Only `getifaddrs` dumps, and the notification of a change during a dump causes another. |
| TUN offloads, UDP GSO and GRO | Linux 6.1.197 (`udp_send_skb`, `tun.c`, `virtio_net.h`), `segmentation-offloads.rst`, recvmmsg(2) | No mismatch. The available copies of udp(7) do not describe these options. |
| Serial ports | termios(3), ioctl_tty(2) | No mismatch |
| ISA-L | `erasure_code.h` | No mismatch |
| SQLite | 3.40.1: pragmas, WAL, powersafe overwrite, transactions, automatic checkpoints | The manual now states the assumptions about the device. `strace` shows a sync of the directory after each log is created. |
| RTP | RFC 3550, 5.1 to 5.3.1; RFC 6184, 5.2 to 5.5 and 5.8; RFC 7798, 4.1 and 4.4.1 to 4.4.3; all as copies in public repositories | No other mismatch |

The third review covers what was not opened then: ISO/IEC 13818-1 (MPEG-TS), the H.264 and H.265 standards, NIST SP 800-38C and D, the virtio
specification, and the source of the TUN device's UDP offload, which Linux 6.2 added.

### The systemd unit

This review did not run the unit under systemd. [The later run](systemd-unit.md) did.

`system.UnitTest` runs two daemons as an ordinary user with the unit's capabilities, and sends a file that root owns. It
fails if `CAP_LEASE` is removed from the unit. Under `strace`, the daemons of that test made 73 different system calls,
all within the unit's filter, used exactly its five address families, and mapped nothing writable and executable. That
run had no serial link, reload or host name.

Two faults were found by reading: a reload failed after root had replaced a file with one of mode 0600, and a restart
removed the lock files of running `kestrel send` commands.

### Reading the source

Helpers that several modules had written again now exist once: saturating subtraction, text parsing, the descriptor
owner, the packet filter and the decaying sum. Merging the descriptor code showed that the outbox compared a directory's
inode without its device. The lab's HTTP class is a client and shared only its name with the API's server. The lab keeps
its own checksum and packet code, so that it does not share a mistake with the product that it checks.

## Third review: media, AEAD limits and TUN offloads

| Fault | Source | Test |
| --- | --- | --- |
| Each PES packet counted as a frame, but it may hold any part of an access unit. | H.222.0, 2.14.1, as quoted by demultiplexers; GStreamer's output | `JoinsPesPacketsThatHoldOneNalUnitEach`, `JoinsAPesPacketWithoutStartCodeOrTimestamp` |
| A PPS, or an SPS that precedes every picture, passed for a keyframe. Shedding could then end at a frame that cannot be decoded. | FFmpeg's `h264_parser.c`; ffmpeg's output | `PredictsNoKeyframeFromAnSpsThatEveryPictureRepeats`, `PredictsNoKeyframeFromAnH265Pps` |
| An RTP marker always ended the access unit, although a receiver must not rely on it. | RFC 6184, 5.1 | `ContinuesAnAccessUnitAfterAPrematureMarker` |
| A recovery point was found only as the first message of an SEI unit. | FFmpeg's `h264_sei.c` | `FindsARecoveryPointAfterOtherSeiMessages` |
| The random access indicator was read only where a PES packet starts. It refers to the next one that starts. | H.222.0, 2.4.3.5 | `AppliesTheRandomAccessIndicatorToTheNextPesPacket` |
| A duplicate transport packet started a second frame. | H.222.0, 2.4.3.3 | `IgnoresADuplicateTransportPacket` |
| An adaptation field with only its flags counted as stuffing, and GStreamer writes one inside a PES packet. Stuffing after private data or an extension was missed. | H.222.0, 2.4.3.4 and 2.4.3.5 | `EndsAFrameOnlyAtStuffingBytes` |
| The codec of a PID was detected only once. | Reading | `FollowsChangeOfCodecOnOnePid` |
| A session whose rekeys failed encrypted without limit. A key now stops at 2^27 frames. The bound of 2^28 above did not apply, because a frame can have 2,200 bytes. | RFC 9001, 6.6 and appendix B | `StopsUsingEachKeyAtItsFrameLimit`, `DefaultFrameLimitMeetsTheConfidentialityBounds` |
| A persistent TUN device kept the offload header size of its previous user, so packets were misread. | `tun.c` | `ResetsTheOffloadHeaderSizeOfAPersistentDevice` |

The media and TUN tests fail on the earlier code. No fix was benchmarked.

### Real streams

Seven streams of 120 frames with 4 random access points each came from x264 and x265: several slices, open groups, intra
refresh, temporal layers and repeated parameter sets. ffmpeg 5.1 and GStreamer 1.22 packaged each in six ways, as RTP and
MPEG-TS. The parser now finds 120 frames and 4 keyframes in all 42. Ten were wrong before:

| Streams | Frames found before | Keyframes found before |
| --- | --- | --- |
| Seven from `mpegtsmux` with `alignment=nal` | 252 to 609 | 12 to 244 |
| Three in RTP with an SPS before every picture | 120 | 120 |

The first idea was to join PES packets that have the same timestamp. GStreamer advances the timestamp between the slices
of one picture, so the NAL units decide instead. The flags-only adaptation field does end about 1 in 184 of ffmpeg's
frames, whose blocks now close on the idle timeout.

### Sources

| Subject | What was opened | Result apart from those faults |
| --- | --- | --- |
| MPEG-TS | H.222.0, 2.4.3.1 to part of 2.4.3.5, as a copy in a public repository. The random access indicator and 2.14.1 only as quotations. The PES header in FFmpeg's `mpegtsenc.c` (50c198e). | No other mismatch |
| H.264 and H.265 | Not the standards. FFmpeg's type tables, `hevcdec.h` and parsers, and quotations of the rules for `nal_ref_idc` and sub-layer non-reference pictures. | The type numbers and reference rules match. |
| RTP payloads | The marker rule of RFC 6184, and FFmpeg's `rtpenc_h264_hevc.c` and `rtpdec_hevc.c` in place of RFC 7798 | FFmpeg gives every H.265 fragment temporal id 0, so fewer frames count as droppable: 44 instead of 62 in the layered stream. |
| GCM nonces | SP 800-38D, section 8, as a copy in a public repository | The frame nonce is the deterministic construction with 96 bits, so the limit of 2^32 calls does not apply. `BuildsTheNonceFromThePathIdAndThePacketNumber` holds the layout. |
| CCM | The CFRG draft on AEAD limits (c2cb97c). Of SP 800-38C, only a quotation of appendix B.2. | The tag has the 64 bits that need no special analysis. The draft's formula confirms the forgery bound in the manual. |
| ChaCha20-Poly1305 | Nothing | Kestrel does not use it. |
| TUN offloads | The virtio specification (bb1dd2e), packet transmission. Linux 6.12.124: `tun.c`, `virtio_net.h`, `udp_offload.c`, `tcp_offload.c`, `gro.h` and the feature checks in `dev.c`. | The flags, the partial checksums and the coalescing rules match. `hdr_len` is only a hint, and is not read. |

### What remains

- A group key has a time limit instead of a frame limit. By calculation, one link at the policer's limit with six copies reaches the
  volume for an advantage of 2^-57 (2^35 blocks) in about 8 days. The key is now replaced after an hour of use.
- At its limit a session still sends its frames, filled with zeros, until the paths fail.
- A PES packet with several access units counts as one frame.
