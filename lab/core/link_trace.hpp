// A link's rate and one-way delay as functions of time.
#pragma once

#include <string_view>
#include <vector>

#include "base/result.hpp"
#include "base/time.hpp"

namespace kestrel::lab {

// Repeats after its last step. It has at least two steps.
struct LinkTrace {
  struct Step {
    Duration length;
    double rate_kbit = 0;
    double delay_ms = 0;
  };
  std::vector<Step> steps;
  bool has_rate = true;
  bool has_delay = false;
};

// Reads rows of "time_s,rate_kbit", or of the columns that a header names: "time_s,delay_ms" or
// "time_s,rate_kbit,delay_ms". The last row lasts as long as the one before it.
Result<LinkTrace> parse_link_trace(std::string_view text);
// The inverse of parse_link_trace, if the last two steps are equally long.
std::string format_link_trace(const LinkTrace& trace);

}  // namespace kestrel::lab
