// Measures how far a load exceeds its average of the last seconds. Rate control on a long path has not yet seen that
// part.
#pragma once

#include "base/averages.hpp"

namespace kestrel {

class LoadRiseMeter {
 public:
  void add_bytes(double byte_count, TimePoint now) {
    recent_bytes_.add_value(byte_count, now);
    earlier_bytes_.add_value(byte_count, now);
  }

  // In bytes per second, and negative after a fall.
  [[nodiscard]] double get_rise(TimePoint now) const {
    return recent_bytes_.get_rate(now) - earlier_bytes_.get_rate(now);
  }

 private:
  DecayingSum recent_bytes_{150ms};
  // Rate control needs several round trips of a satellite to follow.
  DecayingSum earlier_bytes_{3s};
};

}  // namespace kestrel
