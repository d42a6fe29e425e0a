// Floors let CI guard a scenario that still misses a target: the metric may miss its bound, but not its floor. A safety
// count never has one.
#pragma once

#include "compare/comparison.hpp"

namespace kestrel::lab {

// Keyed by the scenario's name and the metric.
using Floors = std::map<std::pair<std::string, std::string>, double>;

// Reads lines of "SCENARIO METRIC VALUE". `#` starts a comment.
Result<Floors> parse_floors(const std::string& text);
std::string format_floors(const Floors& floors);

// Forgives each failure of the candidate whose value is no worse than its floor.
void apply_floors(const Floors& floors, CaseResults& results);
// Replaces the floors of this case, with one for each bound that a run of the candidate missed.
void update_floors(const CaseResults& results, Floors& floors);

}  // namespace kestrel::lab
