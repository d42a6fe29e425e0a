#pragma once

#include <sched.h>

namespace kestrel::lab {

// Unlike std::thread::hardware_concurrency, it respects taskset.
inline unsigned count_allowed_cpus() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
}

}  // namespace kestrel::lab
