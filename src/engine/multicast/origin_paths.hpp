// What a member's own paths from an origin say about a packet that a repeater brought.
//
// A repeat may be no older than the origin's own copy could be. Both ages are raw ones on the same pair of clocks, so
// the comparison holds however slow either way back is. See journal/bugs/repeats-outlive-direct-deadline.md.
#pragma once

#include "engine/connection/connection.hpp"
#include "engine/multicast/repeat_deadline.hpp"

namespace kestrel {

// Of the pings that show whether a path has failed.
inline constexpr Duration kOriginProbeInterval = 35ms;

class OriginPaths {
 public:
  // `connection` leads to the origin of `packet`, and must outlive this object. With `can_wait`, a path counts until
  // its failure has lasted kConfirmationTime.
  OriginPaths(Connection& connection, const GroupPacket& packet, const Repeat& repeat, bool can_wait);

  // Returns when the origin's own copy would expire, or kNever if no path could bring one.
  [[nodiscard]] TimePoint compute_expiry_time() const { return compute_expiry_time(delays_); }
  // True if the way through the repeater is clearly longer than a path, even without a queue.
  [[nodiscard]] bool is_detour() const;
  // True if a path that makes the repeat late has just brought a frame.
  [[nodiscard]] bool has_working_quicker_path() const;

  // The paths are idle while a repeater serves this node. These return true if they have requested a ping.
  // Tests whether those that make the repeat late have failed.
  bool probe_quicker_paths();
  // Tests whether any has become fast, which must be known within 1 s.
  bool probe_idle_paths();

 private:
  [[nodiscard]] TimePoint compute_expiry_time(std::span<const PathDelay> delays) const;
  // Returns those of `delays_` that make the repeat late even if every quicker one has failed.
  [[nodiscard]] absl::InlinedVector<const InboundPath*, kPathIdCount> list_quicker_paths() const;
  bool request_ping(PeerPath& path, Duration interval);

  Connection& connection_;
  const ConnectionState& state_;
  const Repeat& repeat_;
  std::optional<DeadlinePolicy> policy_;
  TimePoint ingress_time_;  // On the origin's clock.
  PathDelays delays_;       // Of the paths that work and do not share the repeat's first hop. The quickest is first.
};

}  // namespace kestrel
