// The sender's record of one Reed-Solomon block.
#pragma once

#include <bitset>
#include <optional>
#include <vector>

#include "base/time.hpp"
#include "fec/erasure_code.hpp"

namespace kestrel {

struct Block {
  struct Shard {
    TimePoint send_time;
    TimePoint departure_time;            // From the bottleneck, as expected when it was sent.
    std::uint64_t cumulative_bytes = 0;  // Of its path.
    TimePoint overdue_time;              // Of its report, as expected when it was sent.
    std::uint8_t path_id = 0;
    std::uint8_t row = 0;         // Parity only.
    std::uint64_t last_unit = 0;  // Of a source in fragments. The report of that fragment resolves the shard.
    bool is_resolved = false;
  };

  [[nodiscard]] std::size_t get_unsent_source_count() const { return source_count - sent_source_count; }
  // Any source_count distinct shards decode the block.
  [[nodiscard]] std::size_t get_deficit() const { return source_count - std::min(source_count, arrived_count); }
  [[nodiscard]] bool has_unsent_shards() const { return is_sendable && get_unsent_source_count() + pending_parity > 0; }

  std::uint64_t first_sequence = 0;
  TimePoint deadline;
  std::uint64_t group_index = 0;
  double value = 1;  // The number of frames that are lost with this block.
  bool is_reference = false;
  bool is_keyframe = false;
  bool is_fallback = false;
  std::size_t source_count = 0;
  std::size_t symbol_size = 0;
  TimePoint close_time;
  TimePoint max_close_time;

  std::vector<Shard> shards;
  std::size_t sent_source_count = 0;
  std::size_t parity_count = 0;
  std::size_t arrived_count = 0;
  std::bitset<kParityRowCount> arrived_rows;

  // The planner's decisions.
  std::size_t pending_parity = 0;
  std::size_t resend_cursor = 0;
  std::optional<std::uint8_t> avoided_path_id;
  bool must_avoid_path = false;
  TimePoint review_time = kNever;
  bool is_final = false;
  bool has_first_round = false;
  bool needs_repair = false;
  bool awaits_late_reports = false;  // Too late to shed its dependents; only the counters need its outcome.

  bool is_closed = false;
  bool is_sendable = true;
  bool is_finished = false;
};

}  // namespace kestrel
