#include "engine/link/link.hpp"

namespace kestrel {
namespace {

// Just below the radio's rate, so that its buffer empties and each frame becomes one air packet.
constexpr double kSerialUtilization = 0.985;
constexpr Duration kStalledPortRetryInterval = 10ms;
// Lower classes keep most of the time between commands.
constexpr int kMinIntervalPerReservation = 4;
// A frame cannot be interrupted. On a radio that has sent no command for kCommandMemory, telemetry may take so long
// that a command would arrive in time, but could not be repeated.
constexpr Duration kMaxTelemetryFrameDuration = 50ms;
constexpr Duration kCommandMemory = 60s;
// The room that a full frame leaves for a report.
constexpr std::size_t kMaxReportSize = 64;
// At the full rate, frames are left in the buffer at the end of a turn, and a command waits for them and for the next
// turn. So elastic traffic takes less while commands are at most kMaxCommandInterval apart.
constexpr double kElasticShareWithTurns = 0.9;
constexpr Duration kMaxCommandInterval = 2s;
// Commands that pass the pacer at a higher utilization would keep a queue in the radio.
constexpr double kMaxBurstUtilization = 0.9;
constexpr Duration kMinTurnWait = 20ms;
constexpr double kMinLeaseRate = 200;
constexpr Duration kBusyPollInterval = 1ms;

}  // namespace

Link::Link(LinkId id, LinkSettings settings, NodeContext& node, std::function<void(PeerId)> run_peer)
    : id_(id),
      settings_(std::move(settings)),
      node_(node),
      run_peer_(std::move(run_peer)),
      pacer_(get_configured_rate(), is_serial() ? 0ms : 2ms),
      timer_(node.timers, [this] { serve_waiters(); }) {}

double Link::get_configured_rate() const {
  return is_paced() ? settings_.rate_kbit * 125 * (is_serial() ? kSerialUtilization : 1) : 1e12;
}

std::size_t Link::get_mtu() const {
  return is_serial() ? get_serial_frame_size(kMaxSerialFrameSize) : std::min(mtu_, kMaxFrameSize);
}

std::size_t Link::get_overhead(const Endpoint& endpoint) const {
  if (is_serial()) return get_serial_frame_size(0);
  return endpoint.address.is_ipv6 ? 48 : 28;
}

void Link::update_settings(const LinkSettings& settings) {
  if (settings == settings_) return;
  settings_ = settings;
  radio_rate_ = {};
  radio_delay_ = RadioDelayEstimator(125 * settings_.rate_kbit);
  pacer_.set_rate(get_configured_rate(), node_.now);
}

void Link::set_state(bool is_up, std::size_t mtu) {
  is_up_ = is_up;
  if (is_up) mtu_ = std::max<std::size_t>(mtu, 256);
}

TimePoint Link::get_device_ready_time(TrafficClass traffic_class) const {
  TimePoint paced_time = is_paced() ? pacer_.get_ready_time() : kDistantPast;
  if (traffic_class != TrafficClass::kCommand) paced_time = std::max(paced_time, reservation_end_);
  if (!is_real_time(traffic_class)) {
    paced_time = std::max(paced_time, std::min(lease_pacer_.get_ready_time(), lease_end_));
  }
  const bool is_busy = traffic_class >= TrafficClass::kVideo && node_.output.is_link_busy(id_);
  return is_busy ? std::max(paced_time, node_.now + kBusyPollInterval) : paced_time;
}

TimePoint Link::get_ready_time(TrafficClass traffic_class) const {
  const TimePoint ready_time = get_device_ready_time(traffic_class);
  if (waiter_count_ == 0) return ready_time;
  const bool is_granted = granted_class_ && traffic_class <= *granted_class_;
  const bool has_waiter = std::any_of(waiters_.begin(), waiters_.begin() + to_index(traffic_class) + 1,
                                      [](const auto& queue) { return !queue.empty(); });
  return has_waiter && !is_granted ? std::max(ready_time, node_.now + 1us) : ready_time;
}

void Link::add_waiter(PeerId peer, TrafficClass traffic_class) {
  if (is_waiting_.size() <= to_index(peer)) is_waiting_.resize(to_index(peer) + 1);
  if (!std::exchange(is_waiting_[to_index(peer)][to_index(traffic_class)], true)) {
    waiters_[to_index(traffic_class)].push_back(peer);
    ++waiter_count_;
  }
  timer_.schedule(get_device_ready_time(get_first_waiting_class()));
}

bool Link::expects_frame(PeerId peer) const {
  // Without turns, a prompt report spares repeats, and one in a fragment would lengthen the next command's wait.
  if (get_turn_wait() == 0us) return false;
  if (node_.now - command_time_ < 2 * get_turn_wait()) return true;
  return to_index(peer) < is_waiting_.size() &&
         std::ranges::any_of(std::span(is_waiting_[to_index(peer)]).subspan(1), std::identity{});
}

TrafficClass Link::get_first_waiting_class() const {
  const auto queue = std::ranges::find_if(waiters_, [](const auto& candidate) { return !candidate.empty(); });
  return static_cast<TrafficClass>(queue - waiters_.begin());
}

void Link::serve_waiters() {
  while (waiter_count_ > 0) {
    const TrafficClass traffic_class = get_first_waiting_class();
    if (const TimePoint time = get_device_ready_time(traffic_class); time > node_.now) return timer_.schedule(time);
    const PeerId peer = waiters_[to_index(traffic_class)].front();
    waiters_[to_index(traffic_class)].pop_front();
    --waiter_count_;
    granted_class_ = traffic_class;
    is_waiting_[to_index(peer)][to_index(*granted_class_)] = false;
    run_peer_(peer);
    granted_class_.reset();
  }
}

void Link::handle_lease(PeerId allocator_peer, const std::optional<Lease>& lease) {
  const double rate = lease ? std::max(kMinLeaseRate, lease->elastic_rate) : HUGE_VAL;
  if (allocator_peer != lease_peer_ && node_.now < lease_end_ && rate >= lease_pacer_.get_rate()) return;
  lease_peer_ = allocator_peer;
  lease_end_ = lease ? node_.now + kCapacityLeaseDuration : kDistantPast;
  if (lease) lease_pacer_.set_rate(rate, node_.now);
  if (waiter_count_ > 0) timer_.schedule(get_device_ready_time(get_first_waiting_class()));
}

void Link::charge_elastic_frame(std::size_t wire_size) {
  if (get_turn_wait() > 0us && node_.now - command_time_ < kMaxCommandInterval) {
    const Duration interval = from_seconds(static_cast<double>(wire_size) / (kElasticShareWithTurns * get_rate()));
    reservation_end_ = std::max(reservation_end_, node_.now + interval);
  }
  elastic_bytes_.add_value(static_cast<double>(wire_size), node_.now);
  if (node_.now < lease_end_) lease_pacer_.add_bytes(static_cast<double>(wire_size), node_.now);
}

void Link::charge_frame(std::size_t wire_size) {
  ++statistics.sent_frame_count;
  probe.add_sent_frame(wire_size, node_.now);
  if (is_paced()) pacer_.add_bytes(static_cast<double>(wire_size), node_.now);
  if (is_serial()) radio_rate_.add_frame(wire_size, node_.now);
}

void Link::send_frame(std::optional<PeerId> /*peer*/, const Endpoint& endpoint, ByteView frame, FrameUrgency urgency) {
  charge_frame(frame.size() + get_overhead(endpoint));
  is_last_frame_preemptible_ = urgency.traffic_class != TrafficClass::kCommand || urgency.deadline == kNever;
  if (ports.uses_alternate_port(endpoint)) {
    return node_.output.send_alternate_datagram(id_, endpoint, frame, urgency.traffic_class);
  }
  if (!is_serial()) return node_.output.send_datagram(id_, endpoint, frame, urgency.traffic_class);
  std::array<std::uint8_t, get_serial_frame_size(kMaxSerialFrameSize)> encoded{};
  if (!node_.output.send_serial_frame(id_, ByteView(encoded).first(encode_serial_frame(frame, encoded)))) {
    pacer_.add_bytes(get_rate() * to_seconds(kStalledPortRetryInterval), node_.now);
  }
}

void Link::send_unscheduled_frame(std::optional<PeerId> peer, const Endpoint& endpoint, ByteView frame) {
  if (!is_up_ || pacer_.get_ready_time() > node_.now + 25ms) return;
  statistics.sent_bytes[to_index(ByteUse::kReport)] += frame.size() + get_overhead(endpoint);
  send_frame(peer, endpoint, frame, is_relayed() ? FrameUrgency{} : FrameUrgency{TrafficClass::kVideo});
}

Duration Link::get_turn_wait() const {
  return radio_delay_.get_idle_wait() < kMinTurnWait ? 0us : radio_delay_.get_idle_wait();
}

bool Link::can_preempt() const {
  if (get_turn_wait() == 0us) return false;
  const Duration pacer_wait = pacer_.get_ready_time() - node_.now;
  if (is_last_frame_preemptible_) return pacer_wait <= from_seconds(static_cast<double>(get_mtu()) / get_rate());
  return pacer_wait <= get_turn_wait() && get_utilization() < kMaxBurstUtilization;
}

std::size_t Link::get_max_telemetry_frame_size() const {
  if (node_.now - command_time_ < kCommandMemory || settings_.is_multipoint || is_relayed()) return 0;
  return std::min(get_mtu() - kMaxReportSize,
                  static_cast<std::size_t>(get_configured_rate() * to_seconds(kMaxTelemetryFrameDuration)));
}

void Link::reserve_turn() {
  const Duration interval = node_.now - std::exchange(command_time_, node_.now);
  // A command that starts late in a turn ends in the next one.
  reservation_end_ =
      std::max(reservation_end_, node_.now + std::min(2 * get_turn_wait(), interval / kMinIntervalPerReservation));
}

void Link::add_queue_sample(const RadioQueueSample& sample) {
  radio_rate_.add_queue_sample(sample, get_configured_rate(), get_turn_wait(), pacer_, node_.now);
}

}  // namespace kestrel
