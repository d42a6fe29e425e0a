// The evidence that an idle peer, or its link, has stopped.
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

}  // namespace kestrel
