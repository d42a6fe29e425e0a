// Keeps an encoder's RTCP true of its spliced stream, so that a player can align that with the sound.
#pragma once

#include "engine/video/splice_table.hpp"

namespace kestrel {

// If `packet` is a sender report of a main encoder whose restart is hidden, returns it with the output's SSRC and
// clock. Returns no bytes for a report that must be dropped, because that clock is not known yet.
std::optional<Bytes> rewrite_sender_report(const SpliceTable& streams, ByteView packet, const PacketInfo& info,
                                           TimePoint now);

}  // namespace kestrel
