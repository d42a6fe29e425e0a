#include "platform/lan_arbiter.hpp"

#include <algorithm>

#include "engine/group/duplicate_filter.hpp"

namespace kestrel {
namespace {

constexpr Duration kNodeLifetime = 3 * LanArbiter::kAnnouncementInterval + 500ms;
// Between the delays of mesh or LTE and that of a satellite, so that two nodes rarely write at the same time.
constexpr Duration kHoldDuration = 100ms;
constexpr Duration kExpiryMargin = 12ms;
// For this long, a packet on the LAN that this node has not received is taken for a later one than it has.
constexpr Duration kReorderWindow = 250ms;
constexpr std::size_t kMaxFlowCount = 1024;
constexpr std::size_t kMaxObservationCount = 1024;  // For each flow.
constexpr std::size_t kMaxHeldCount = 1024;
constexpr std::size_t kMaxNodeCount = 64;

}  // namespace

bool LanArbiter::add_node(const MacAddress& address, TimePoint now) {
  if (address == own_address_ || (node_times_.size() == kMaxNodeCount && !is_node(address))) return false;
  return node_times_.insert_or_assign(address, now).second;
}

void LanArbiter::observe_packet(const PacketInfo& info, TimePoint now) {
  if (node_times_.empty()) return;
  const std::size_t hash = hash_datagram(info);
  // The flow's held packets that precede this one can no longer be written in order.
  for (auto entry = held_.begin(); entry != held_.end();) {
    const bool is_copy = entry->second.key == info.key && entry->second.hash == hash;
    entry = entry->second.key == info.key ? held_.erase(entry) : std::next(entry);
    if (is_copy) return;
  }
  if (observations_.size() >= kMaxFlowCount && !observations_.contains(info.key)) return;
  std::deque<Observation>& observations = observations_[info.key];
  if (observations.size() == kMaxObservationCount) observations.pop_front();
  observations.push_back({hash, now});
}

bool LanArbiter::admit_packet(ByteView packet, TimePoint expiry_time, TimePoint now) {
  if (node_times_.empty() && held_.empty()) return true;
  const PacketInfo info = *parse_ip_packet(packet);
  const std::size_t hash = hash_datagram(info);
  const auto rank = std::distance(node_times_.begin(), node_times_.lower_bound(own_address_));
  if (const auto flow = observations_.find(info.key); flow != observations_.end() && !flow->second.empty()) {
    std::deque<Observation>& observations = flow->second;
    if (const auto copy = std::ranges::find(observations, hash, &Observation::hash); copy != observations.end()) {
      std::for_each(observations.begin(), copy, [](Observation& earlier) { earlier.is_overtaken = true; });
      observations.erase(copy);
      return false;
    }
    if (rank > 0 && !observations.back().is_overtaken && now - observations.back().time < kReorderWindow) return false;
  }
  TimePoint due_time = rank == 0 ? now : std::min(now + rank * kHoldDuration, expiry_time - kExpiryMargin / rank);
  const auto previous =
      std::find_if(held_.rbegin(), held_.rend(), [&](const auto& entry) { return entry.second.key == info.key; });
  if (previous != held_.rend()) {
    due_time = std::max(due_time, previous->first);
  } else if (due_time <= now) {
    return rank == 0;
  }
  if (held_.size() < kMaxHeldCount) {
    held_.emplace(due_time, HeldPacket{copy_bytes(packet), info.key, hash, expiry_time});
  }
  return false;
}

std::vector<LanArbiter::HeldPacket> LanArbiter::take_due_packets(TimePoint now) {
  std::vector<HeldPacket> packets;
  while (get_next_timeout() <= now) {
    HeldPacket held = std::move(held_.extract(held_.begin()).mapped());
    if (now <= held.expiry_time) packets.push_back(std::move(held));
  }
  return packets;
}

void LanArbiter::remove_old_entries(TimePoint now) {
  std::erase_if(node_times_, [&](const auto& entry) { return now - entry.second > kNodeLifetime; });
  for (auto& [key, observations] : observations_) {
    while (!observations.empty() && now - observations.front().time > kMaxCopyDelay) observations.pop_front();
  }
  std::erase_if(observations_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace kestrel
