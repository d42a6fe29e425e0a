// Decides which paths a class may use, and which of them takes the next frame.
#pragma once

#include <absl/container/inlined_vector.h>

#include "engine/frame_writer.hpp"

namespace kestrel {

struct PathOption {
  PeerPath* path = nullptr;
  // The age that a small frame gains without a queue, as the receiver will bound it.
  Duration base_delay{};
  Duration queue_delay{};
  Duration stall_delay{};

  [[nodiscard]] Duration get_delay() const { return base_delay + queue_delay; }
};

struct ClassPaths {
  absl::InlinedVector<PathOption, 4> usable;
  absl::InlinedVector<PeerPath*, 4> failed_fast;
  // No fast path is alive, so `usable` holds slow ones and packets get stretched_deadline.
  bool is_stretched = false;
  std::optional<Duration> stretched_deadline;
  // A fast path was alive at least until this time.
  TimePoint fast_alive_time = kDistantPast;
};

struct PathRequest {
  TrafficClass traffic_class{};
  std::size_t size = 0;
  TimePoint deadline = kNever;
  // What waits behind this frame. A costlier path is used if the best one would need longer than the difference.
  std::size_t backlog_bytes = 0;
  Duration backlog_duration{};
  bool needs_best_path = false;
  std::size_t min_record_size = 0;
  std::optional<std::uint8_t> avoided_path_id;
  Duration avoidance_penalty{};
  std::optional<LinkId> required_link;
};

struct PathChoice {
  const PathOption* option = nullptr;  // Null if nothing can be sent now; a wake-up is then scheduled.
  bool is_feasible = false;            // Some path can meet the deadline.
};

class PathSelector {
 public:
  PathSelector(ConnectionState& state, const FrameWriter& writer) : state_(state), writer_(writer) {}

  // Call when time has passed or a path has changed.
  void invalidate_cache() { is_cached_.fill(false); }
  const ClassPaths& get_paths(TrafficClass traffic_class);

  // Call for each command. If it has only one path, or only slow ones, other traffic stays below their bottlenecks.
  void protect_command_paths();

  PathChoice choose_path(const PathRequest& request);

  // Returns true if `traffic_class` may send on `path` now. Otherwise schedules a wake-up.
  bool acquire_path(PeerPath& path, TrafficClass traffic_class);

  // Returns bytes per second.
  [[nodiscard]] double get_rate(const PeerPath& path, TrafficClass traffic_class) const;

  [[nodiscard]] double get_nominal_rate(const PeerPath& path, TrafficClass traffic_class) const;

  // Returns the delay that a path's congestion and cost are worth, so that traffic moves to idle links.
  [[nodiscard]] static Duration get_price(const PeerPath& path);

  // Returns an empty string if `traffic_class` may use `path`.
  std::string_view get_avoidance_reason(const PeerPath& path, TrafficClass traffic_class);

 private:
  [[nodiscard]] ClassPaths list_real_time_paths(TrafficClass traffic_class) const;
  [[nodiscard]] ClassPaths list_elastic_paths() const;
  TimePoint get_ready_time(PeerPath& path, TrafficClass traffic_class);

  ConnectionState& state_;
  const FrameWriter& writer_;
  std::array<ClassPaths, kClassCount> paths_;
  std::array<bool, kClassCount> is_cached_{};
};

}  // namespace kestrel
