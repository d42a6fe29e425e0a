// Decides how much parity each block of one stream gets, and when. See journal/block-sizing.md.
#pragma once

#include "engine/video/block.hpp"
#include "engine/video/stream_admission.hpp"

namespace kestrel {

class ParityPlanner {
 public:
  // kUnconfirmed: no report says whether the block arrived.
  enum class Outcome : std::uint8_t { kPending, kArrived, kLost, kUnconfirmed };

  ParityPlanner(const ConnectionState& state, PathSelector& selector, TrafficClass traffic_class)
      : state_(state), selector_(selector), traffic_class_(traffic_class) {}

  // Call before the reviews of a pass. `backlog_bytes` is what the stream has yet to send.
  void assess_paths(const StreamLoad& load, std::size_t backlog_bytes);
  [[nodiscard]] bool has_spare_capacity() const { return conditions_.has_spare_capacity; }
  [[nodiscard]] Duration get_backlog_delay() const { return conditions_.backlog_delay; }

  // False only if every path has recently been full, and even their recent peak rate is too low for `byte_count`.
  [[nodiscard]] bool can_send_in_time(std::size_t byte_count, TimePoint deadline) const;
  // Sets the pending parity of a closed block, and when to review it again.
  Outcome review_block(Block& block);
  // True if the shard that was just sent changes what review_block would decide.
  [[nodiscard]] bool needs_review(const Block& block, bool was_source) const;

  // Fills in the usable links, the protection and the predicted miss ratio.
  void describe_protection(const StreamLoad& load, StreamStatus& status) const;

 private:
  using ShardCounts = std::array<std::size_t, kPathIdCount>;

  // What the usable paths offer together. Rates are in bytes per second, without the lost bytes.
  struct Conditions {
    double loss = 0;
    double goodput = 0;
    double nominal_goodput = 0;
    double scarcity = 0;
    bool is_focused = false;
    Duration min_delay = 1h;
    Duration min_base_delay = 1h;
    Duration min_queue_delay = 1h;
    Duration min_feedback_delay = 1h;
    Duration backlog_delay{};
    // Another path has become clearly faster than these, so their overdue shards are given up.
    std::bitset<kPathIdCount> overtaken_paths;
    bool is_contended = false;
    bool is_measured = false;
    bool is_shared = false;
    bool has_fades = false;
    bool has_spare_capacity = false;
  };

  [[nodiscard]] const ClassPaths& get_paths() const { return selector_.get_paths(traffic_class_); }
  [[nodiscard]] Conditions compute_conditions(const StreamLoad& load) const;
  [[nodiscard]] Duration get_transfer_time(const Block& block, std::size_t shard_count) const;
  ShardCounts count_pending_shards(Block& block, TimePoint sent_after) const;
  Outcome judge_unsendable_block(Block& block) const;
  void plan_independent_repair(Block& block, std::size_t pending_count, TimePoint final_time) const;
  void plan_fade_repair(Block& block, TimePoint final_time) const;
  void plan_minimum_protection(Block& block);

  const ConnectionState& state_;
  PathSelector& selector_;
  TrafficClass traffic_class_;
  Conditions conditions_;
  TimePoint displacement_time_ = kDistantPast;
  TimePoint unprotected_time_ = kDistantPast;
};

}  // namespace kestrel
