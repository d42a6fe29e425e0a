#include "engine/group/duplicate_filter.hpp"

#include <absl/hash/hash.h>
#include <absl/types/span.h>

#include <algorithm>

namespace kestrel {
namespace {

// A peer that missed the last delivered packet takes over after this silence.
constexpr Duration kTakeoverDelay = 250ms;
constexpr std::size_t kMaxSourceCount = 1024;
constexpr std::size_t kMaxPacketCount = 1024;  // For each source.

}  // namespace

std::size_t hash_datagram(const PacketInfo& info) {
  // Only some callers know the ports of a later fragment.
  const auto ports =
      info.is_fragment ? std::pair<int, int>() : std::pair<int, int>(info.key.source_port, info.key.destination_port);
  return absl::HashOf(info.key.source.bytes, info.key.destination.bytes, ports,
                      absl::MakeConstSpan(info.payload.data(), info.payload.size()));
}

bool DuplicateFilter::admit_packet(const PacketInfo& info, std::size_t peer_index, TimePoint now) {
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kMaxCopyDelay;
    std::erase_if(packets_, [&](const auto& entry) { return now - entry.second.back().time > kMaxCopyDelay; });
  }
  const std::pair key(info.key.source, info.key.destination);
  if (packets_.size() >= kMaxSourceCount && !packets_.contains(key)) return false;
  std::deque<DeliveredPacket>& packets = packets_[key];
  while (!packets.empty() && now - packets.front().time > kMaxCopyDelay) packets.pop_front();

  const std::size_t hash = hash_datagram(info);
  const std::uint64_t peer_bit = std::uint64_t{1} << (peer_index % 64);
  // A program may send equal datagrams, so each peer's copy matches one of them.
  const auto original = std::ranges::find_if(packets, [&](const DeliveredPacket& packet) {
    return packet.hash == hash && (packet.peer_mask & peer_bit) == 0;
  });
  if (original != packets.end()) {
    original->peer_mask |= peer_bit;
    return false;
  }
  if (!packets.empty() && (packets.back().peer_mask & peer_bit) == 0 && now - packets.back().time < kTakeoverDelay) {
    return false;
  }
  if (packets.size() == kMaxPacketCount) packets.pop_front();
  packets.push_back({hash, now, peer_bit});
  return true;
}

}  // namespace kestrel
