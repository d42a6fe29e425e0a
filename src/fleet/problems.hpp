// Finds the problems in a view of the fleet.
#pragma once

#include "fleet/problem_tracker.hpp"

namespace kestrel {

void report_problems(const FleetStatus& status, ProblemTracker& tracker);

}  // namespace kestrel
