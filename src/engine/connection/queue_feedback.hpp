// Connects the paths of a connection to the airtime budgets of their links.
//
// The receiver of a path owns its verified delay, which the deadline rule uses too. It measures each frame's queue
// against that delay, and reports the result in its acknowledgements, so both ends' budgets read one measurement.
#pragma once

#include "engine/connection/connection_state.hpp"

namespace kestrel {

// Requires `inbound.reverse` to be the path of the UDP link or route on which the frame arrived.
void measure_frame_queue(InboundPath& inbound, std::span<const Record> records, Duration raw_delay,
                         std::size_t wire_size, TimePoint now);
// The same for a group frame of the peer.
void measure_broadcast_queue(InboundPath& inbound, bool has_voice, Duration raw_delay, std::size_t wire_size,
                             TimePoint now);

// Completes an acknowledgement of `inbound` that leaves on `path`.
void add_queue_reports(AckRecord& ack, const InboundPath& inbound, const PeerPath& path, TimePoint now);
// Call for each acknowledgement of a new frame of `path`.
void handle_queue_reports(const AckRecord& ack, PeerPath& path, TimePoint now);

// Call in each pass. Answers that arrived within `backlog_age` may still wait in a socket.
void check_link_silence(const PeerPath& path, Duration backlog_age, TimePoint now);

}  // namespace kestrel
