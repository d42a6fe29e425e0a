// Tells a stream that has stopped from one that goes on to another port, as in each new RTSP session.
#pragma once

#include <span>

#include "base/address.hpp"
#include "base/time.hpp"

namespace kestrel {

struct StreamSpan {
  IpAddress source;
  TimePoint start_time;
  TimePoint end_time;  // Of its last packet so far.
  bool is_silent = false;
  bool has_predecessor = false;
  bool is_replaced = false;
};

// Each stream replaces at most one silent stream of its source: the last that ended before its start. So a host's
// other camera stays stopped.
inline void mark_replaced_streams(std::span<StreamSpan* const> streams) {
  constexpr Duration kMaxOverlap = 2s;
  for (StreamSpan* stream : streams) {
    if (stream->has_predecessor) continue;
    StreamSpan* predecessor = nullptr;
    for (StreamSpan* other : streams) {
      if (other->is_silent && !other->is_replaced && other->source == stream->source &&
          other->start_time < stream->start_time && other->end_time < stream->start_time + kMaxOverlap &&
          (predecessor == nullptr || predecessor->end_time < other->end_time)) {
        predecessor = other;
      }
    }
    if (predecessor != nullptr) stream->has_predecessor = predecessor->is_replaced = true;
  }
}

}  // namespace kestrel
