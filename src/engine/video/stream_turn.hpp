// Makes the streams of equal priority to one peer take turns, on paths that have no allocator to arrange that.
#pragma once

#include <optional>

#include "base/time.hpp"

namespace kestrel {

class StreamTurn {
 public:
  explicit StreamTurn(TimePoint now) : start_time_(now) {}

  // Call for each decision on the stream. `missing_rate` is set if it is refused for the peer's other streams, and is
  // the bytes per second that they would have to give up.
  void record_decision(std::optional<double> missing_rate, TimePoint now) {
    if (missing_rate.has_value() != missing_rate_.has_value()) start_time_ = now;
    missing_rate_ = missing_rate;
    decision_time_ = now;
  }

  // Returns true if this stream, which offers `offered_rate`, must leave room for `other`.
  [[nodiscard]] bool yields_to(const StreamTurn& other, double offered_rate, TimePoint now) const {
    if (!other.missing_rate_ || now - other.start_time_ < kTurnDuration) return false;
    // A stream that has stopped keeps the room free only until the next decision on `other`.
    if (missing_rate_) return other.decision_time_ <= start_time_;
    return now - start_time_ >= kTurnDuration && offered_rate >= *other.missing_rate_;
  }

 private:
  // Each change leaves the paths idle for up to one group of pictures.
  static constexpr Duration kTurnDuration = 10s;

  TimePoint start_time_;  // Of the current wait, or of the time without one.
  TimePoint decision_time_;
  std::optional<double> missing_rate_;
};

}  // namespace kestrel
