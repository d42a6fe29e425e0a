// Finds out whether an idle peer has stopped, without waiting for the next keepalive of each of its paths.
#pragma once

#include "engine/connection/connection_state.hpp"

namespace kestrel {

// Returns the time of the last frame from the peer, or kDistantPast.
TimePoint get_last_receive_time(const ConnectionState& state);

// True if no peer answers on the local link that `path` starts on.
bool is_on_silent_link(const PeerPath& path, TimePoint now);

// Returns since when a direct path has been failed on a working link with no frame from the peer, or kNever. The peer
// may have stopped then, and the state of its other paths is unproven.
TimePoint get_unanswered_time(const ConnectionState& state);

class ContactChecker {
 public:
  explicit ContactChecker(ConnectionState& state) : state_(state) {}

  // Call in each pass, after the liveness of the paths is updated.
  void update_evidence();
  // Returns when `path` needs a probe ahead of its keepalive, or kNever.
  [[nodiscard]] TimePoint get_probe_time(const PeerPath& path) const;

 private:
  ConnectionState& state_;
  TimePoint receive_time_ = kDistantPast;
  TimePoint unanswered_time_ = kNever;
  Duration idle_gap_{};  // A decaying maximum of the long gaps between the peer's frames, or 0 before the first.
};

}  // namespace kestrel
