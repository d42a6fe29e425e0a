// Tells tracks from alerts and chat in TAK mesh datagrams: Cursor on Target (CoT) events in XML or protobuf.
#pragma once

#include "base/bytes.hpp"
#include "traffic/packet_traits.hpp"

namespace kestrel {

// An alert or chat message is urgent, even if `payload` is only its first fragment. A payload that is exactly one track
// has a hash of its uid as the key. Anything else has default traits. Runs in linear time and does not allocate.
PacketTraits get_cot_traits(ByteView payload);
// True for an event of any type, or for its start.
bool is_cot_event(ByteView payload);

}  // namespace kestrel
