#include "platform/lan_arbiter.hpp"

#include <algorithm>

#include "engine/multicast/duplicate_filter.hpp"

namespace kestrel {
namespace {

constexpr Duration kNodeLifetime = 3 * LanArbiter::kAnnouncementInterval + 500ms;
// Between the delays of mesh or LTE and that of a satellite, so that two nodes rarely write at the same time.
constexpr Duration kHoldDuration = 100ms;
constexpr Duration kExpiryMargin = 12ms;
constexpr std::size_t kMaxObservationCount = 65536;
constexpr std::size_t kMaxHeldCount = 1024;
constexpr std::size_t kMaxNodeCount = 64;

}  // namespace

bool LanArbiter::add_node(const MacAddress& address, TimePoint now) {
  if (address == own_address_ || (node_times_.size() == kMaxNodeCount && !is_node(address))) return false;
  return node_times_.insert_or_assign(address, now).second;
}

void LanArbiter::observe_packet(const PacketInfo& info, TimePoint now) {
  if (!node_times_.empty() && observed_.size() < kMaxObservationCount) observed_.emplace(hash_datagram(info), now);
}

bool LanArbiter::consume_observation(ByteView packet) {
  const auto entry = observed_.empty() ? observed_.end() : observed_.find(hash_datagram(*parse_ip_packet(packet)));
  if (entry == observed_.end()) return false;
  observed_.erase(entry);
  return true;
}

bool LanArbiter::admit_packet(ByteView packet, TimePoint expiry_time, TimePoint now) {
  if (consume_observation(packet)) return false;
  const auto rank = std::distance(node_times_.begin(), node_times_.lower_bound(own_address_));
  if (rank == 0) return true;
  const TimePoint due_time = std::min(now + rank * kHoldDuration, expiry_time - kExpiryMargin / rank);
  if (due_time > now && held_.size() < kMaxHeldCount) {
    held_.emplace(due_time, HeldPacket{copy_bytes(packet), expiry_time});
  }
  return false;
}

std::vector<Bytes> LanArbiter::take_due_packets(TimePoint now) {
  std::vector<Bytes> packets;
  while (get_next_timeout() <= now) {
    HeldPacket held = std::move(held_.extract(held_.begin()).mapped());
    if (!consume_observation(held.bytes) && now <= held.expiry_time) packets.push_back(std::move(held.bytes));
  }
  return packets;
}

void LanArbiter::remove_old_entries(TimePoint now) {
  std::erase_if(node_times_, [&](const auto& entry) { return now - entry.second > kNodeLifetime; });
  std::erase_if(observed_, [&](const auto& entry) { return now - entry.second > kMaxCopyDelay; });
}

}  // namespace kestrel
