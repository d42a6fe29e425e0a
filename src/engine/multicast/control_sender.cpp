#include "engine/multicast/control_sender.hpp"

namespace kestrel {
namespace {

constexpr Duration kRetryInterval = 700ms;
constexpr int kMaxBackoffCount = 3;
constexpr Duration kDeferralInterval = 100ms;
constexpr Duration kMinLivenessInterval = 10ms;
constexpr double kMessageOverhead = 60;

}  // namespace

bool ControlSender::send_message(Peer& peer, Service service, ControlRetry& retry,
                                 const std::function<Bytes()>& encode) {
  const TimePoint now = node_.now;
  if (retry.due_time > now) return false;
  if (!peer.is_reachable()) {
    // A new connection has a live path within about a round trip.
    const Duration connection_age = now - peer.get_connection()->get_state().start_time;
    retry.due_time = now + std::clamp(connection_age / 2, kMinLivenessInterval, kRetryInterval);
    return false;
  }
  if (pacer_.get_ready_time() > now) {
    retry.due_time = pacer_.get_ready_time() + scale_duration(kDeferralInterval, node_.jitter.draw_uniform());
    return false;
  }
  const Bytes message = encode();
  const TrafficClass traffic_class = retry.uses_voice_class ? TrafficClass::kVoice : TrafficClass::kPosition;
  const auto send_copy = [&](std::optional<LinkId> link) {
    pacer_.add_bytes(static_cast<double>(message.size()) + kMessageOverhead, now);
    peer.offer_service_packet({.service = service,
                               .traffic_class = link ? TrafficClass::kPosition : traffic_class,
                               .policy = Policy::kBest,
                               .payload = message,
                               .ingress_time = now,
                               .required_link = link});
  };
  send_copy(std::nullopt);
  if (std::exchange(retry.uses_all_paths, false)) {
    for (const auto& path : peer.get_connection()->get_state().paths) {
      if (path->is_alive() && !path->link.is_relayed() && !path->link.is_serial()) send_copy(path->link.get_id());
    }
  }
  retry.uses_voice_class = !retry.uses_voice_class;
  retry.due_time = now + kRetryInterval * (1 << retry.attempt_count);
  retry.attempt_count = std::min(retry.attempt_count + 1, kMaxBackoffCount);
  return true;
}

}  // namespace kestrel
