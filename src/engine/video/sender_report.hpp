// Keeps an encoder's RTCP true of its spliced stream, so that a player can align that with the sound.
#pragma once

#include "engine/video/splice_table.hpp"

namespace kestrel {

// If `packet` is a sender report of a main encoder whose restart is hidden, returns it with the output's SSRC and
// clock.
std::optional<Bytes> rewrite_sender_report(const SpliceTable& streams, ByteView packet, const PacketInfo& info,
                                           TimePoint now);

}  // namespace kestrel
