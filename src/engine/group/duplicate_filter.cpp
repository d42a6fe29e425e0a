#include "engine/group/duplicate_filter.hpp"

#include <absl/hash/hash.h>
#include <absl/types/span.h>

#include <algorithm>

namespace kestrel {
namespace {

// A `default` packet has no ingress time, so a sender that missed the last delivered one takes over after this silence.
constexpr Duration kTakeoverDelay = 250ms;
// Two nodes of a LAN read one packet within this time, also from an access point that buffers multicast.
constexpr Duration kMaxIngressSkew = 1s;
// The packets that a flow sent before its content showed voice or video do not follow one of those within this time.
constexpr Duration kClassChangeDelay = 2s;
constexpr Duration kCleanupInterval = 1s;
constexpr std::size_t kMaxFlowCount = 16'384;
constexpr std::size_t kMaxPacketCount = 4096;  // For each flow.
constexpr std::size_t kMaxSenderCount = 64;    // For each flow: the bits of a sender_mask.

// Only some callers know the ports of a later fragment.
std::pair<int, int> get_ports(const PacketInfo& info) {
  return info.is_later_fragment() ? std::pair<int, int>()
                                  : std::pair<int, int>(info.key.source_port, info.key.destination_port);
}

std::size_t hash_flow(const PacketInfo& info) {
  return absl::HashOf(info.key.source.bytes, info.key.destination.bytes, get_ports(info), info.traffic_class_byte >> 2);
}

}  // namespace

std::size_t hash_datagram(const PacketInfo& info) {
  return absl::HashOf(info.key.source.bytes, info.key.destination.bytes, get_ports(info),
                      absl::MakeConstSpan(info.payload.data(), info.payload.size()));
}

// Returns the sender's bit in each sender_mask. Further senders share the last bit.
std::uint64_t DuplicateFilter::register_sender(Flow& flow, NodeTag sender) {
  const auto index = static_cast<std::size_t>(std::ranges::find(flow.senders, sender) - flow.senders.begin());
  if (index == flow.senders.size() && index + 1 < kMaxSenderCount) flow.senders.push_back(sender);
  return std::uint64_t{1} << index;
}

// A program may send equal datagrams, so each sender's copy matches one of them.
bool DuplicateFilter::match_copy(Flow& flow, std::size_t hash, const Copy& copy, std::uint64_t sender_bit) {
  if (flow.senders.size() == 1) return false;
  const TimePoint min_time = is_real_time(copy.traffic_class) ? copy.ingress_time - kMaxIngressSkew : kDistantPast;
  const auto original = std::find_if(
      std::ranges::lower_bound(flow.packets, min_time, {}, &DeliveredPacket::time), flow.packets.end(),
      [&](const DeliveredPacket& packet) { return packet.hash == hash && (packet.sender_mask & sender_bit) == 0; });
  if (original == flow.packets.end()) return false;
  original->sender_mask |= sender_bit;
  return true;
}

bool DuplicateFilter::follows_last_packet(const Flow& flow, const Copy& copy, std::uint64_t sender_bit, TimePoint now) {
  const auto has_copy = [&](const DeliveredPacket& packet) { return (packet.sender_mask & sender_bit) != 0; };
  const DeliveredPacket& last = flow.packets.back();
  if (copy.is_unordered || has_copy(last)) return true;
  if (is_real_time(copy.traffic_class)) return copy.ingress_time > last.time;
  // A sender without a match in a full list may lag behind all of it.
  return now - last.time >= kTakeoverDelay &&
         (flow.packets.size() < kMaxPacketCount || std::ranges::any_of(flow.packets, has_copy));
}

std::optional<DropReason> DuplicateFilter::admit_packet(const PacketInfo& info, const Copy& copy, TimePoint now) {
  const auto is_expired = [&](const DeliveredPacket& packet) { return now - packet.time > kMaxCopyDelay; };
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kCleanupInterval;
    absl::erase_if(flows_, [&](const auto& entry) { return is_expired(entry.second.packets.back()); });
  }
  const std::size_t key = hash_flow(info);
  if (flows_.size() >= kMaxFlowCount && !flows_.contains(key)) return DropReason::kPoliced;
  Flow& flow = flows_[key];
  while (!flow.packets.empty() && is_expired(flow.packets.front())) flow.packets.pop_front();

  const std::size_t hash = hash_datagram(info);
  const std::uint64_t sender_bit = register_sender(flow, copy.sender);
  if (!flow.packets.empty()) {
    const bool is_media = flow.traffic_class == TrafficClass::kVoice || flow.traffic_class == TrafficClass::kVideo;
    const bool is_overtaken = is_media && copy.traffic_class == TrafficClass::kDefault && !info.is_later_fragment() &&
                              now - flow.packets.back().time < kClassChangeDelay;
    if (match_copy(flow, hash, copy, sender_bit) || is_overtaken || !follows_last_packet(flow, copy, sender_bit, now)) {
      return DropReason::kSuperseded;
    }
  }
  if (flow.packets.size() == kMaxPacketCount) flow.packets.pop_front();
  flow.packets.push_back({hash, now, sender_bit});
  flow.traffic_class = copy.traffic_class;
  return std::nullopt;
}

}  // namespace kestrel
