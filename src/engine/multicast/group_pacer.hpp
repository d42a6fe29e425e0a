// Paces the group packets of one link at a rate that keeps the link's queue short enough for commands.
//
// All senders on a shared medium see the same queue, so the rate has no floor that several of them could exceed
// together. journal/bugs/hang49-multicast-overloads-slow-mesh.md has the measurements.
#pragma once

#include <deque>

#include "engine/multicast/foreign_queue_detector.hpp"
#include "engine/multicast/load_detector.hpp"

namespace kestrel {

class GroupPacer {
 public:
  static constexpr Duration kPollInterval = 10ms;

  // Rates are in bytes per second.
  GroupPacer(NodeContext& node, const PeerList& peers, LoadDetector& load_detector, LinkId link, double initial_rate);

  void add_bytes(std::size_t byte_count);
  // A frame that `member` acknowledges is leaving on the link.
  void add_probe(PeerId member, bool is_ping = false);
  // Another node's group frame has arrived `queue_delay` later than the base delay and jitter of its path.
  void add_inbound_sample(PeerId source, Duration queue_delay);
  // Reads the acknowledgements. Call before get_ready_time, and once in each kPollInterval while a packet waits. A
  // caller whose packets are resent continues while has_probes().
  void update_rate();
  // Call while a packet waits for get_ready_time.
  void mark_limited();
  // Replaces the rate, unless a sample has already changed it.
  void set_initial_rate(double rate);
  // Limits the rate until the next call.
  void set_max_rate(double rate);

  [[nodiscard]] TimePoint get_ready_time() const { return std::max(pacer_.get_ready_time(), pause_end_); }
  [[nodiscard]] double get_rate() const { return pacer_.get_rate(); }
  [[nodiscard]] bool has_probes() const { return !probes_.empty(); }
  // True if the rate results from a recent queue, and is not just the initial one or its growth.
  [[nodiscard]] bool has_recent_queue() const;
  // True while the lower classes and the group packets together keep a queue, which repeats would lengthen.
  [[nodiscard]] bool is_link_busy() const;
  // True unless there is any sign of a queue.
  [[nodiscard]] bool is_link_clear() const;

 private:
  static constexpr Duration kSendRatePeriod = 200ms;

  struct Probe {
    PeerId member{};
    TimePoint send_time;
    double send_rate = 0;
  };
  struct RateState {
    double rate = 0;
    double congested_rate = 0;            // The send rate before the last episode.
    TimePoint queue_time = kDistantPast;  // When a queue last lowered the rate.
    TimePoint busy_time = kDistantPast;   // When the mean delay was last near the target.
  };
  struct MemberSample {
    PeerId member{};
    Duration delay{};
    TimePoint time = kDistantPast;
  };

  // The time from a decrease until a sample finds the queue drained.
  struct Episode {
    RateState previous_state;
    TimePoint start_time;
    TimePoint steady_time;  // The probes since then have met a delay near `steady_delay`.
    Duration steady_delay{};
    Duration min_delay{};  // Of those probes.
    Duration max_delay{};  // Of the whole episode.
  };

  [[nodiscard]] const PeerPath* find_path(PeerId member) const;
  [[nodiscard]] Duration get_delay_rise(PeerId member) const;
  // True if group packets alone have filled the link, so that even a short queue is theirs.
  [[nodiscard]] bool is_regulating() const { return has_recent_queue() && !load_detector_.has_load(link_); }
  // True while the rate grows toward a new load, which is then the likely cause of a new queue.
  [[nodiscard]] bool is_ramping() const;
  // Returns the queue delay that other traffic has recently kept although the rate fell. It raises each threshold.
  [[nodiscard]] Duration get_tolerance() const;
  // Returns for how long the probe at `index` has been unacknowledged beyond its round trip without a queue.
  [[nodiscard]] std::optional<Duration> get_overdue_duration(std::size_t index) const;
  [[nodiscard]] bool is_queue_shared(Duration delay) const;
  [[nodiscard]] bool has_many_senders() const { return medium_.get_weighted_sender_count() > kMaxFewSenderCount; }
  [[nodiscard]] double get_send_rate() const;
  [[nodiscard]] Duration get_jitter() const { return medium_.jitter.get_jitter(node_.now); }
  void read_acknowledgements();
  void update_jitter();
  void add_sample(Duration delay, TimePoint send_time);
  void adjust_rate(Duration delay, Duration interval);
  void decrease_rate(Duration delay, TimePoint send_time);
  // Returns true if the episode's delay has outlasted the decreases, and now counts as the link's own.
  bool accept_steady_delay(Duration delay, TimePoint send_time);
  void finish_episode();
  // Returns true if the queue has outlasted a negligible rate, and now counts as other traffic's.
  bool accept_foreign_queue(Duration delay, TimePoint send_time);
  void tolerate_queue(Duration delay);
  void review_overdue_probes();
  void pause_sending(Duration duration);
  void send_due_ping();
  void send_due_ping_pair();
  void send_ping(PeerId member);
  void set_rate(double rate);

  NodeContext& node_;
  const PeerList& peers_;
  LoadDetector& load_detector_;
  SharedMedium& medium_;
  LinkId link_;
  double initial_rate_;
  RateState state_;
  double max_rate_ = HUGE_VAL;
  Pacer pacer_;
  DecayingSum sent_bytes_{kSendRatePeriod};
  TimePoint first_send_time_ = kDistantPast;  // After the last idle period of kQueueMemory.
  TimePoint send_start_ = kDistantPast;       // After the last idle period.
  TimePoint send_time_ = kDistantPast;
  std::deque<Probe> probes_;  // Unacknowledged, the oldest first.
  Probe sampled_probe_;       // The last acknowledged one.
  std::optional<Episode> episode_;
  // The state and the send rate before the first of the recent episodes, and its time.
  RateState uncongested_state_;
  double uncongested_send_rate_ = 0;
  TimePoint first_episode_time_ = kDistantPast;
  std::optional<ForeignQueueDetector> foreign_detector_;  // Set while the send rate is negligible.
  Duration jitter_{};                                     // As of the last call of update_jitter.
  TimePoint ping_pair_time_ = kDistantPast;
  // The part of each member's queue delay that is a longer delay of the link, which its path has yet to adopt.
  std::map<PeerId, Duration> delay_rises_;
  Duration default_delay_rise_{};
  TimePoint overload_time_ = kDistantPast;  // When the last episode ended that had a long queue or a minimal rate.
  Duration foreign_delay_{};
  TimePoint foreign_time_ = kDistantPast;  // When it was measured, or last needed.
  Duration latest_delay_{};
  std::array<MemberSample, 2> member_samples_;  // The newest ones of the last two members.
  double mean_delay_ = 0;                       // In seconds.
  double mean_error_ = 0;                       // Of the delay: 1 without a queue, and 0 at the target.
  std::array<Duration, 2> inbound_delays_{};
  TimePoint inbound_time_ = kDistantPast;
  TimePoint sample_time_ = kDistantPast;
  TimePoint decrease_time_ = kDistantPast;
  TimePoint ramp_time_ = kDistantPast;
  TimePoint limit_time_ = kDistantPast;
  TimePoint pause_end_ = kDistantPast;
};

}  // namespace kestrel
