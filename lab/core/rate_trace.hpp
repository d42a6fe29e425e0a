// A link's rate as a function of time.
#pragma once

#include <string_view>
#include <vector>

#include "base/result.hpp"
#include "base/time.hpp"

namespace kestrel::lab {

// Repeats after its last step. It has at least two steps.
struct RateTrace {
  struct Step {
    Duration length;
    double rate_kbit;
  };
  std::vector<Step> steps;
};

// Reads rows of "time_s,rate_kbit". The last row lasts as long as the one before it.
Result<RateTrace> parse_rate_trace(std::string_view text);
// The inverse of parse_rate_trace, if the last two steps are equally long.
std::string format_rate_trace(const RateTrace& trace);

}  // namespace kestrel::lab
