// Limits what a node sends on a UDP link while the link has a queue. See journal/airtime-budget.md.
//
// The feedback for commands is exempt, and so are the classes that have a congestion controller. Voice, positions,
// their copies and the control frames share one rate, in that order. The frames that only repeat commands have a second
// rate, which falls only under a long queue. First transmissions of commands have a third, which falls last.
//
// A queue in either direction counts. Where each sender has its own queue, the node that sends most has the queue, and
// the nodes that cause it see it only in the frames that they receive.
#pragma once

#include <array>
#include <optional>

#include "congestion/pacer.hpp"
#include "link/frame_label.hpp"
#include "link/link_load.hpp"
#include "link/queue_attribution.hpp"
#include "link/queue_delay_filter.hpp"
#include "wire/records.hpp"

namespace kestrel {

struct QueueSample {
  bool is_inbound = false;
  QueueReport queue;
  std::optional<LinkReport> peer_link;  // If the frame has an acknowledgement.
  bool is_from_hub = false;             // The peer has more peers on the link than this node.
  bool has_costly_turns = false;        // Many nodes take turns on the medium, as on Wi-Fi.
};

class AirtimeBudget {
 public:
  void add_sent_frame(FrameLabel label, std::size_t wire_size, TimePoint now);
  void add_queue_sample(const QueueSample& sample, TimePoint now);
  void add_broadcast_sample(const QueueReport& queue, bool has_voice, TimePoint now);
  // Call while the answers to voice are overdue and nothing arrives on the link.
  void handle_silence(TimePoint now);
  // A local voice stream starts. `phase` is random in [0, 1).
  void handle_stream_start(double phase, TimePoint now);
  // The caller adds the received frames.
  [[nodiscard]] LinkLoad& get_load() { return load_; }
  [[nodiscard]] const LinkLoad& get_load() const { return load_; }

  [[nodiscard]] TimePoint get_ready_time(FrameLabel label, TimePoint now) const;
  // True from a queue until the rates have stopped limiting the node.
  [[nodiscard]] bool is_limited(TimePoint now) const { return now < limit_end_; }
  // True while voice must share frames and have copies only for measured loss, because the link may be nearly full.
  [[nodiscard]] bool is_economizing(TimePoint now) const {
    return now < std::max({limit_end_, crowded_end_, economy_end_});
  }
  // True while the acknowledgements that can wait must do so.
  [[nodiscard]] bool is_deferring(TimePoint now) const;
  // True shortly after a queue. A missing answer is then probably behind it, and calls for no further frames.
  [[nodiscard]] bool has_queue(TimePoint now) const;
  // The same on a link with many nodes, where a further frame for each of them would overload it.
  [[nodiscard]] bool has_shared_queue(TimePoint now) const { return load_.has_many_nodes() && has_queue(now); }
  // True while the frames of several nodes may explain the link's delay. No frame can then verify a longer delay.
  [[nodiscard]] bool is_contended(TimePoint now) const;
  // True while the queue is so long that commands are about to miss their deadline.
  [[nodiscard]] bool has_long_queue(TimePoint now) const;
  // True if a queue is for the congestion controllers of lower classes to remove.
  [[nodiscard]] bool has_yielding_load(TimePoint now) const {
    return load_.has_yielding_load(sent_cost_.get_rate(now), now);
  }
  [[nodiscard]] Duration get_queue_delay(TimePoint now) const;
  [[nodiscard]] LinkReport make_report(TimePoint now) const;
  // Returns how often an economizing sender transmits a packet at the measured `loss`.
  [[nodiscard]] int count_transmissions(double loss, TimePoint now) const;
  // Requires is_limited. In bytes per second, with kFrameCost for each frame.
  [[nodiscard]] double get_rate() const { return pacer_.get_rate(); }

 private:
  enum class Priority : std::uint8_t { kExempt, kCommand, kCommandCopy, kVoice, kPosition, kCopy, kControl };

  // The state before the current queue, which returns if the queue proves to be none of Kestrel's.
  struct Checkpoint {
    TimePoint time;
    double rate = 0;
    double command_rate = 0;
    double command_copy_rate = 0;
    TimePoint limit_end;
    Duration limit_duration{};
    TimePoint first_sample_time = kNever;  // With a queue.
  };

  [[nodiscard]] Priority get_priority(FrameLabel label, TimePoint now) const;
  [[nodiscard]] TimePoint get_limit_time(FrameLabel label, TimePoint now) const;
  [[nodiscard]] double get_own_rate(TimePoint now) const;
  void charge_position_ramp(double cost, TimePoint now);
  void track_economy(const QueueSample& sample, TimePoint now);
  void start_limit(TimePoint now);
  void reduce_rates(Duration queue_delay, TimePoint now);
  void reduce_command_rates(Duration queue_delay, TimePoint now);
  void apply_reduction(double rate, Duration queue_delay, TimePoint now);
  bool undo_reductions(const QueueSample& sample, TimePoint now);
  void raise_rates(TimePoint now);
  void set_rate(double rate, TimePoint now);

  LinkLoad load_;
  std::array<QueueDelayFilter, 2> filters_;  // Outbound and inbound.
  QueueAttribution attribution_;
  DecayingSum sent_cost_{200ms};  // Of the frames that share the first rate.
  DecayingSum command_cost_{200ms};
  DecayingSum command_copy_cost_{200ms};
  Pacer pacer_{1, 0ms};
  Pacer command_pacer_{1, 0ms};
  Pacer command_copy_pacer_{1, 0ms};
  // Positions and control frames have a share of the rate even while voice would take all of it.
  Pacer position_pacer_{1, 0ms};
  Pacer control_pacer_{1, 0ms};
  // The waiting positions of groups regain their rate gradually, also after the limit. All members have a backlog.
  Pacer position_ramp_{1, 100ms};
  DecayingSum position_cost_{500ms};
  TimePoint ramp_end_ = kDistantPast;
  std::optional<Checkpoint> checkpoint_;
  TimePoint limit_end_ = kDistantPast;
  Duration limit_duration_{};  // For how long the limit outlasts a queue.
  TimePoint economy_end_ = kDistantPast;
  TimePoint crowded_end_ = kDistantPast;
  double stream_phase_ = 0;
  TimePoint queue_time_ = kDistantPast;  // Of the last sample with a queue.
  TimePoint long_queue_start_ = kNever;
  TimePoint silence_time_ = kDistantPast;
  TimePoint delay_rise_time_ = kDistantPast;  // Of a verified delay.
  TimePoint hub_report_time_ = kDistantPast;
  LinkReport hub_report_;
  TimePoint reduction_time_ = kDistantPast;
  Duration reduction_delay_{};  // The queue delay at that time.
  TimePoint command_reduction_time_ = kDistantPast;
  TimePoint command_copy_reduction_time_ = kDistantPast;
  TimePoint growth_time_ = kDistantPast;
};

}  // namespace kestrel
