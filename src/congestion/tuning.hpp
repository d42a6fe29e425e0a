// The tuning values of rate control. The daemon runs the defaults; a simulation can change them without a rebuild.
#pragma once

namespace kestrel {

struct Tuning {
#define KESTREL_TUNING_VALUE(name, value) double name = (value);
#include "congestion/tuning_values.inc"
#undef KESTREL_TUNING_VALUE
};

// One for each thread, because simulations run in parallel.
inline constinit thread_local Tuning tuning;

}  // namespace kestrel
