#include "platform/clock.hpp"

#include <dlfcn.h>
#include <gnu/lib-names.h>

namespace kestrel {
namespace {

// A sample that takes longer was interrupted, and would widen every bound that is derived from it.
constexpr Duration kMaxSampleDuration = 50us;
constexpr int kMaxAttemptCount = 3;

}  // namespace

ClockSample sample_clocks() {
  // The C library's own function reads the clock that stamps packets, even if a preloaded library replaces it.
  static const auto read_kernel_clock =
      reinterpret_cast<decltype(&clock_gettime)>(dlsym(dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD), "clock_gettime"));
  ClockSample sample;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    sample.start_time = read_clock();
    timespec wall_time{};
    read_kernel_clock(CLOCK_REALTIME, &wall_time);
    sample.wall_time = to_duration(wall_time);
    sample.end_time = read_clock();
    if (sample.end_time - sample.start_time <= kMaxSampleDuration) break;
  }
  return sample;
}

}  // namespace kestrel
