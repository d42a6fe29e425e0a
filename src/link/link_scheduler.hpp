// Shares one link between all of a node's senders, and is the only code that can hand a frame to the link's device.
//
// A sender asks get_ready_time before it builds a frame. If that is in the future it calls add_waiter, and the
// scheduler runs it when its turn comes. Queues so stay with the senders, where priorities and deadlines apply.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/timer_queue.hpp"
#include "congestion/capacity_allocator.hpp"
#include "link/airtime_budget.hpp"
#include "link/frame_output.hpp"
#include "link/radio_rate_controller.hpp"

namespace kestrel {

struct LinkDeviceSettings {
  bool is_serial = false;
  std::optional<double> rate;  // In bytes per second. If set, frames wait for it in the daemon and not in the device.
};

struct OutgoingFrame {
  FrameLabel label;
  const Endpoint& destination;
  ByteView bytes;
  std::size_t wire_size = 0;  // With the headers or the framing that the link adds.
  bool uses_alternate_port = false;
};

class LinkScheduler {
 public:
  // `now` refers to the node's clock. `run_peer` lets a waiting peer send.
  LinkScheduler(LinkId id, const LinkDeviceSettings& settings, FrameOutput& output, TimerQueue& timers,
                const TimePoint& now, std::function<void(PeerId)> run_peer);

  void update_settings(const LinkDeviceSettings& settings);

  // Rates are in bytes per second. A radio that is slower than configured has a lower current rate.
  [[nodiscard]] double get_configured_rate() const { return settings_.rate.value_or(kUnlimitedRate); }
  [[nodiscard]] double get_rate() const { return pacer_.get_rate(); }
  // Returns for how long the frames sent so far occupy a link that has a rate. It is negative on an idle link.
  [[nodiscard]] Duration get_backlog() const { return pacer_.get_ready_time() - now_; }

  // Classes have strict priority, except for a small share of positions. The peers that wait in one class take turns.
  [[nodiscard]] TimePoint get_ready_time(TrafficClass traffic_class) const;
  void add_waiter(PeerId peer, TrafficClass traffic_class);
  // True if `peer` waits in a class other than kCommand.
  [[nodiscard]] bool has_lower_class_waiter(PeerId peer) const;
  // Only commands may leave before `end_time`.
  void reserve_for_commands(TimePoint end_time) { reservation_end_ = std::max(reservation_end_, end_time); }

  // A sender of anything but first transmissions asks the budget for its own ready time.
  [[nodiscard]] AirtimeBudget& get_budget() { return budget_; }
  [[nodiscard]] const AirtimeBudget& get_budget() const { return budget_; }

  void send_frame(const OutgoingFrame& frame);
  // For a relayed route, which has no device: counts a frame that another link's scheduler will send.
  void charge_frame(FrameLabel label, std::size_t wire_size);

  // The lowest current lease limits the elastic traffic to all peers together.
  void handle_lease(PeerId allocator_peer, const std::optional<Lease>& lease);
  [[nodiscard]] bool has_lease() const { return now_ < lease_end_; }
  // Returns when that lease allows the next elastic frame.
  [[nodiscard]] TimePoint get_lease_ready_time() const {
    return burst_time_ == now_ ? now_ : std::min(lease_pacer_.get_ready_time(), lease_end_);
  }
  // While `is_open`, the lease lets further elastic frames leave at this instant, and charges them as a debt.
  void set_elastic_burst(bool is_open) { burst_time_ = is_open ? now_ : kDistantPast; }
  void charge_elastic_frame(std::size_t wire_size);
  [[nodiscard]] double get_elastic_rate() const { return elastic_bytes_.get_rate(now_); }

  // Serial only: the share of the rate that has recently been used.
  [[nodiscard]] double get_utilization() const { return radio_rate_.get_send_rate(now_) / get_rate(); }
  // Serial only: slows down when the radio's own buffer fills, because it is slower than configured or shared.
  void add_radio_sample(const RadioQueueSample& sample, Duration turn_wait);
  // Serial only: what slowed the link was a longer delay, and not a queue.
  void handle_radio_delay_rise(Duration rise) { radio_rate_.handle_delay_rise(rise, pacer_); }

 private:
  static constexpr double kUnlimitedRate = 1e12;

  [[nodiscard]] TimePoint get_device_ready_time(TrafficClass traffic_class) const;
  // Requires a waiter.
  [[nodiscard]] TrafficClass get_first_waiting_class() const;
  // True if waiting positions go before waiting voice, because voice has left them less than their share of the rate.
  [[nodiscard]] bool are_positions_starved() const;
  void serve_waiters();

  const LinkId id_;
  LinkDeviceSettings settings_;
  FrameOutput& output_;
  const TimePoint& now_;
  std::function<void(PeerId)> run_peer_;
  Timer timer_;
  Pacer pacer_;
  AirtimeBudget budget_;
  RadioRateController radio_rate_;
  TimePoint reservation_end_ = kDistantPast;
  Pacer lease_pacer_{1, 4ms};
  PeerId lease_peer_{};
  TimePoint lease_end_ = kDistantPast;
  TimePoint burst_time_ = kDistantPast;
  DecayingSum elastic_bytes_{500ms};
  DecayingSum position_bytes_{2s};  // Only on a link that has a rate.
  std::array<std::deque<PeerId>, kClassCount> waiters_;
  std::vector<std::array<bool, kClassCount>> is_waiting_;  // Indexed by peer.
  std::size_t waiter_count_ = 0;
  std::optional<TrafficClass> granted_class_;
  bool is_voice_deferred_ = false;  // During a turn of starved positions.
};

}  // namespace kestrel
