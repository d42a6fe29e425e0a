#include "engine/multicast/queue_prober.hpp"

#include "engine/multicast/member_paths.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kProbeSpacingBytes = 1000;
constexpr Duration kMinProbeInterval = 35ms;
// Fewer overdue probes in a row may be ordinary losses.
constexpr std::size_t kMinOverdueCount = 2;
constexpr Duration kMinMediumSilence = 80ms;
constexpr Duration kMinFullProbeInterval = 2s;
constexpr Duration kMinOneWayDuration = 200ms;
constexpr std::size_t kMaxProbeCount = 32;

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

void QueueProber::send_due_probe(std::span<const PeerId> members, TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::kVoice) repeat_overdue_probes(members);
  if (unprobed_bytes_ < kProbeSpacingBytes || node_.now - probe_time_ < kMinProbeInterval) return;
  const PeerId member = members[probe_count_++ % members.size()];
  if (const PeerPath* path = find_path(member); path == nullptr || !path->is_alive()) return;
  unprobed_bytes_ = 0;
  probe_time_ = node_.now;
  if (probes_.size() == kMaxProbeCount) probes_.pop_back();
  probes_.push_front({member, node_.now});
  awaited_members_.insert(member);
  // Unlike a ping, it waits in the radio's queue for `traffic_class`.
  peers_[to_index(member)]->offer_service_packet({.service = Service::kGroupPacket,
                                                  .traffic_class = traffic_class,
                                                  .policy = Policy::kBest,
                                                  .ingress_time = node_.now,
                                                  .required_link = link_.get_id(),
                                                  .is_unordered = true});
}

std::optional<Duration> QueueProber::take_sample() {
  std::optional<Duration> overdue_duration;
  for (std::size_t index = 0; index < probes_.size(); ++index) {
    const PeerPath* path = find_path(probes_[index].member);
    if (path == nullptr) continue;
    if (path->model.get_acknowledged_send_time() >= probes_[index].send_time) {
      probes_.resize(index);
      return path->model.delay.get_latest_queue_delay();
    }
    // Acknowledgements that return on another link may be slow for that reason alone.
    if (path->model.liveness.get_progress_time() > link_.receive_time + kMinOneWayDuration) continue;
    const Duration excess =
        node_.now - probes_[index].send_time - 2 * path->get_one_way_delay() - kMaxAckDelays[to_index(Tier::kUrgent)];
    if (index + kMinOverdueCount == probes_.size() && excess > 0us) overdue_duration = excess;
  }
  return overdue_duration;
}

}  // namespace kestrel
