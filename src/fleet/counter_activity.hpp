// When a counter last rose.
#pragma once

#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace kestrel {

struct CounterActivity {
  std::uint64_t count = 0;
  TimePoint time = kDistantPast;

  void add_sample(std::uint64_t new_count, TimePoint now) {
    if (std::exchange(count, new_count) < new_count) time = now;
  }
};

}  // namespace kestrel
