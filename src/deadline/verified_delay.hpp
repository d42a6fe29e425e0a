// The highest base delay of an inbound path that is shown to include no queue of the sender's.
//
// ReferenceDelay relies on the sender's marks, which rest on a guess of the link's rate. This evidence needs no guess:
// - A queue grows frame by frame, and then varies with the load. So a step of the delay is none, and neither is a
// plateau
//   that is low, or on a path where no probe has recently drained a queue.
// - A queue of the sender's shrinks during a delay probe, in which the sender holds back its data.
// - Such a queue keeps the link busy, so frames keep arriving. Behind other traffic, they can stall.
// See journal/bugs/own-queue-taken-for-delay.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "deadline/reference_delay.hpp"

namespace kestrel {

// Returns the time between two frames of a delay probe after which it has a result despite `jitter`.
constexpr Duration get_min_probe_span(Duration jitter) { return 80ms + 3 * jitter; }

class VerifiedDelay {
 public:
  struct Frame {
    std::uint64_t packet_number = 0;
    Duration raw_delay{};
    std::size_t size = 0;
    bool is_backlogged = false;
    bool is_relayed = false;
    bool is_contended = false;  // Several nodes share the link, and their budgets are limiting them.
    std::optional<std::uint8_t> probe_id;
  };

  // Call for each frame, before `reference` gets its sample.
  void add_frame(const Frame& frame, const ReferenceDelay& reference, TimePoint now);
  // Call after that.
  void review_rise(const ReferenceDelay& reference, TimePoint now);

  // Requires a frame.
  [[nodiscard]] Duration get_base(TimePoint now) const { return base_.get_value(now); }
  // Returns when a longer base delay was last verified.
  [[nodiscard]] TimePoint get_rise_time() const { return rise_time_; }
  // Returns the raw delay plus jitter up to which `reference` is verified.
  [[nodiscard]] Duration get_value(const ReferenceDelay& reference, TimePoint now) const;
  // Returns the raw delay that bursts have kept reaching for 1 s. The reference falls with each dip between them.
  [[nodiscard]] std::optional<Duration> get_recurring_peak(TimePoint now) const;
  // Returns the lowest raw delay of the last 0.5 to 1 s. The reference may count a slow rise of it as jitter.
  [[nodiscard]] Duration get_floor() const { return std::min(floors_[0], floors_[1]); }
  // Returns the newest raw delay of a rise that `reference` is about to follow and that only a probe can verify.
  [[nodiscard]] std::optional<Duration> get_doubted_delay() const {
    return rise_ && rise_->is_doubted ? std::optional(previous_frame_.raw_delay) : std::nullopt;
  }

 private:
  // Consecutive frames and the range of their raw delays.
  struct DelayRange {
    TimePoint start = kNever;
    Duration min = Duration::max();
    Duration max = Duration::min();
  };

  struct FrameCounts {
    std::uint64_t first_packet_number = 0;
    std::uint64_t frame_count = 0;
    std::uint64_t clear_count = 0;
  };

  // The frames since the last one near the reference. Of the backlogged ones, only the first counts for the maximum.
  struct Rise {
    // True if the delay jumped to `base` and has stayed there.
    [[nodiscard]] bool is_step(Duration base, const ReferenceDelay& reference) const;

    DelayRange range;
    Duration previous_base{};
    bool is_doubted = false;
  };

  // The frame of the current probe from which a queue of the sender's would have drained the furthest by now.
  struct Probe {
    std::uint8_t id = 0;
    TimePoint send_time;  // On the sender's clock.
    Duration raw_delay{};
    Duration first_delay{};  // Of the probe's first frame, or of the last one that showed a rise.
  };

  [[nodiscard]] bool has_foreign_queue(TimePoint now) const;
  void track_floor(Duration raw_delay, TimePoint now);
  void track_peaks(Duration raw_delay, bool is_clear, TimePoint now);
  void track_rise(const Frame& frame, const ReferenceDelay& reference, TimePoint now);
  void track_plateau(const Frame& frame, Duration jitter, TimePoint now);
  void track_stalls(const Frame& frame, TimePoint now);
  void track_probe(const Frame& frame, Duration jitter, TimePoint now);
  void review_probe_result(TimePoint now);
  // Call for each observation that other traffic would explain.
  void add_foreign_sign(TimePoint now);
  void raise_base(Duration raw_delay, TimePoint now);

  DriftingMinimum base_{kTypicalClockDrift};
  TimePoint rise_time_ = kDistantPast;
  Frame previous_frame_;
  TimePoint previous_time_ = kNever;
  std::array<Duration, 2> floors_{Duration::max(), Duration::max()};  // Of the current interval and the last.
  TimePoint floor_start_ = kDistantPast;
  // The current interval and the last three. Only clear frames count for the maximum.
  std::array<DelayRange, 4> intervals_;
  std::optional<Rise> rise_;
  DelayRange plateau_;
  FrameCounts plateau_counts_;
  TimePoint drain_time_ = kDistantPast;  // When a probe last drained a queue.
  std::optional<Probe> probe_;
  std::size_t peak_frame_size_ = 0;  // A lost frame is taken to be as large.
  // The highest recent result of a probe. Under jitter the base falls again at once, and would need the next probe.
  Duration probed_delay_{};
  TimePoint probed_delay_end_ = kDistantPast;
  TimePoint probe_review_time_ = kNever;  // When that result has outlasted a stall.
  TimePoint foreign_sign_time_ = kDistantPast;
  TimePoint foreign_queue_time_ = kDistantPast;  // Of the last evidence that other traffic delays the path.
};

}  // namespace kestrel
