// Finds the problems in a view of the fleet.
#pragma once

#include "fleet/problem_tracker.hpp"

namespace kestrel {

// `status` is derived from `engine`.
void report_problems(const EngineStatus& engine, const FleetStatus& status, ProblemTracker& tracker);

}  // namespace kestrel
