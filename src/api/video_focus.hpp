// The video focus in the API. docs/api.md describes the fields.
#pragma once

#include "api/json.hpp"
#include "base/identifiers.hpp"
#include "engine/video/video_focus.hpp"

namespace kestrel {

// Returns null if no focus is in force.
inline Json encode_video_focus(const std::optional<VideoFocusStatus>& focus) {
  if (!focus) return {};
  return {{"node", focus->node_name},
          {"issuer", focus->issuer_name},
          {"remaining_ms", focus->remaining_time / 1ms},
          {"state", kFocusStateNames[to_index(focus->state)]}};
}

}  // namespace kestrel
