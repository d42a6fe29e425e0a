#include "engine/multicast/queue_prober.hpp"

#include "engine/multicast/member_paths.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kProbeSpacingBytes = 1000;
constexpr Duration kMinProbeInterval = 35ms;
constexpr Duration kMinMediumSilence = 80ms;
constexpr Duration kMinFullProbeInterval = 2s;

}  // namespace

const PeerPath* QueueProber::find_path(PeerId member) const {
  return peers_[to_index(member)] ? peers_[to_index(member)]->find_path(link_) : nullptr;
}

// An idle path would take half a second for the trials that show its failure.
void QueueProber::repeat_overdue_probes(std::span<const PeerId> members) {
  std::erase_if(awaited_members_, [&](PeerId member) {
    const PeerPath* path = find_path(member);
    return path == nullptr || !path->is_alive() || path->model.liveness.get_overdue_time() == kNever;
  });
  if (link_.get_overhead_budget().is_congested()) return;
  // This node hears nobody, so it has probably left the medium, and its other links may have failed too.
  const auto is_stalled = [&](PeerId member) {
    return find_path(member)->model.liveness.get_stall_duration(node_.now) > 0us;
  };
  if (node_.now - link_.receive_time > kMinMediumSilence && node_.now - full_probe_time_ > kMinFullProbeInterval &&
      std::ranges::any_of(awaited_members_, is_stalled)) {
    full_probe_time_ = node_.now;
    awaited_members_.insert(members.begin(), members.end());
    for (const PeerId member : members) ping_paths(*peers_[to_index(member)], kMinProbeInterval);
    return;
  }
  for (const PeerId member : awaited_members_) {
    const PeerPath& path = *find_path(member);
    const Liveness& liveness = path.model.liveness;
    if (std::max(liveness.get_overdue_time(), liveness.get_send_time() + kMinProbeInterval) > node_.now) continue;
    peers_[to_index(member)]->get_connection()->request_ping(path);
    peers_[to_index(member)]->schedule_pass();
  }
}

void QueueProber::set_members(std::span<const PeerId> members, TrafficClass traffic_class) {
  members_.assign(members.begin(), members.end());
  if (traffic_class == TrafficClass::kVoice) repeat_overdue_probes(members);
}

std::optional<PeerId> QueueProber::send_due_probe(TrafficClass traffic_class) {
  if (unprobed_bytes_ < kProbeSpacingBytes || node_.now - probe_time_ < kMinProbeInterval) return std::nullopt;
  const PeerId member = members_[probe_count_++ % members_.size()];
  if (const PeerPath* path = find_path(member); path == nullptr || !path->is_alive()) return std::nullopt;
  unprobed_bytes_ = 0;
  probe_time_ = node_.now;
  awaited_members_.insert(member);
  // Unlike a ping, it waits in the radio's queue for `traffic_class`.
  peers_[to_index(member)]->offer_service_packet({.service = Service::kGroupPacket,
                                                  .traffic_class = traffic_class,
                                                  .policy = Policy::kBest,
                                                  .ingress_time = node_.now,
                                                  .required_link = link_.get_id(),
                                                  .is_unordered = true});
  return member;
}

}  // namespace kestrel
