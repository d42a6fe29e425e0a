#include "link/link_scheduler.hpp"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "wire/serial_framing.hpp"

namespace kestrel {
namespace {

constexpr Duration kStalledPortRetryInterval = 10ms;
constexpr double kMinLeaseRate = 200;
constexpr Duration kBusyPollInterval = 1ms;
constexpr double kMinPositionShare = 0.05;

}  // namespace

LinkScheduler::LinkScheduler(LinkId id, const LinkDeviceSettings& settings, FrameOutput& output, TimerQueue& timers,
                             const TimePoint& now, std::function<void(PeerId)> run_peer)
    : id_(id),
      settings_(settings),
      output_(output),
      now_(now),
      run_peer_(std::move(run_peer)),
      timer_(timers, [this] { serve_waiters(); }),
      pacer_(get_configured_rate(), settings.is_serial ? 0ms : 2ms) {}

void LinkScheduler::update_settings(const LinkDeviceSettings& settings) {
  settings_ = settings;
  radio_rate_ = {};
  pacer_.set_rate(get_configured_rate(), now_);
}

TimePoint LinkScheduler::get_device_ready_time(TrafficClass traffic_class) const {
  TimePoint paced_time = settings_.rate ? pacer_.get_ready_time() : kDistantPast;
  // Reports and relayed frames wait as commands too, and the budget's limit on commands does not apply to them.
  if (traffic_class != TrafficClass::kCommand) {
    paced_time =
        std::max({paced_time, reservation_end_, budget_.get_ready_time({FrameKind::kOriginal, traffic_class}, now_)});
  }
  if (!is_real_time(traffic_class)) {
    paced_time = std::max(paced_time, get_lease_ready_time());
  }
  const bool is_busy = traffic_class >= TrafficClass::kVideo && output_.is_link_busy(id_);
  return is_busy ? std::max(paced_time, now_ + kBusyPollInterval) : paced_time;
}

TimePoint LinkScheduler::get_ready_time(TrafficClass traffic_class) const {
  const TimePoint ready_time = get_device_ready_time(traffic_class);
  if (is_voice_deferred_ && traffic_class == TrafficClass::kVoice) return std::max(ready_time, now_ + 1us);
  // The budget keeps a share for positions, whatever voice waits for it.
  if (waiter_count_ == 0 || (traffic_class == TrafficClass::kPosition && !settings_.rate)) return ready_time;
  const bool is_granted = granted_class_ && traffic_class <= *granted_class_;
  const bool has_waiter = std::any_of(waiters_.begin(), waiters_.begin() + to_index(traffic_class) + 1,
                                      [](const auto& queue) { return !queue.empty(); });
  return has_waiter && !is_granted ? std::max(ready_time, now_ + 1us) : ready_time;
}

void LinkScheduler::add_waiter(PeerId peer, TrafficClass traffic_class) {
  if (is_waiting_.size() <= to_index(peer)) is_waiting_.resize(to_index(peer) + 1);
  if (!std::exchange(is_waiting_[to_index(peer)][to_index(traffic_class)], true)) {
    waiters_[to_index(traffic_class)].push_back(peer);
    ++waiter_count_;
  }
  timer_.schedule(get_device_ready_time(get_first_waiting_class()));
}

TrafficClass LinkScheduler::get_first_waiting_class() const {
  const auto queue = std::ranges::find_if(waiters_, [](const auto& candidate) { return !candidate.empty(); });
  return static_cast<TrafficClass>(queue - waiters_.begin());
}

bool LinkScheduler::are_positions_starved() const {
  return settings_.rate && get_first_waiting_class() == TrafficClass::kVoice &&
         !waiters_[to_index(TrafficClass::kPosition)].empty() &&
         position_bytes_.get_rate(now_) < kMinPositionShare * get_rate() &&
         get_device_ready_time(TrafficClass::kPosition) <= now_;
}

void LinkScheduler::serve_waiters() {
  while (waiter_count_ > 0) {
    is_voice_deferred_ = are_positions_starved();
    const TrafficClass traffic_class = is_voice_deferred_ ? TrafficClass::kPosition : get_first_waiting_class();
    if (const TimePoint time = get_device_ready_time(traffic_class); time > now_) return timer_.schedule(time);
    const PeerId peer = waiters_[to_index(traffic_class)].front();
    waiters_[to_index(traffic_class)].pop_front();
    --waiter_count_;
    granted_class_ = traffic_class;
    is_waiting_[to_index(peer)][to_index(*granted_class_)] = false;
    run_peer_(peer);
    granted_class_.reset();
    is_voice_deferred_ = false;
  }
}

void LinkScheduler::handle_lease(PeerId allocator_peer, const std::optional<Lease>& lease) {
  if (lease) budget_.get_load().handle_capacity(lease->capacity, now_);
  const double rate = lease ? std::max(kMinLeaseRate, lease->elastic_rate) : HUGE_VAL;
  if (allocator_peer != lease_peer_ && now_ < lease_end_ && rate >= lease_pacer_.get_rate()) return;
  lease_peer_ = allocator_peer;
  lease_end_ = lease ? now_ + kCapacityLeaseDuration : kDistantPast;
  if (lease) lease_pacer_.set_rate(rate, now_);
  if (waiter_count_ > 0) timer_.schedule(get_device_ready_time(get_first_waiting_class()));
}

bool LinkScheduler::has_lower_class_waiter(PeerId peer) const {
  return to_index(peer) < is_waiting_.size() &&
         std::ranges::any_of(std::span(is_waiting_[to_index(peer)]).subspan(1), std::identity{});
}

void LinkScheduler::charge_elastic_frame(std::size_t wire_size) {
  elastic_bytes_.add_value(static_cast<double>(wire_size), now_);
  if (has_lease()) lease_pacer_.add_bytes(static_cast<double>(wire_size), now_);
}

void LinkScheduler::charge_frame(FrameLabel label, std::size_t wire_size) {
  budget_.add_sent_frame(label, wire_size, now_);
  if (settings_.rate) pacer_.add_bytes(static_cast<double>(wire_size), now_);
  if (settings_.rate && label.traffic_class == TrafficClass::kPosition && label.has_data()) {
    position_bytes_.add_value(static_cast<double>(wire_size), now_);
  }
  if (settings_.is_serial) radio_rate_.add_frame(wire_size, now_);
}

void LinkScheduler::send_frame(const OutgoingFrame& frame) {
  charge_frame(frame.label, frame.wire_size);
  const TrafficClass traffic_class = frame.label.traffic_class;
  if (frame.uses_alternate_port) {
    return output_.send_alternate_datagram(id_, frame.destination, frame.bytes, traffic_class);
  }
  if (!settings_.is_serial) return output_.send_datagram(id_, frame.destination, frame.bytes, traffic_class);
  std::array<std::uint8_t, get_serial_frame_size(kMaxSerialFrameSize)> encoded{};
  if (!output_.send_serial_frame(id_, ByteView(encoded).first(encode_serial_frame(frame.bytes, encoded)))) {
    pacer_.add_bytes(get_rate() * to_seconds(kStalledPortRetryInterval), now_);
  }
}

void LinkScheduler::add_radio_sample(const RadioQueueSample& sample, Duration turn_wait) {
  radio_rate_.add_queue_sample(sample, get_configured_rate(), turn_wait, pacer_, now_);
}

}  // namespace kestrel
