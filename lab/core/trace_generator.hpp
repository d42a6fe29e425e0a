// Rate traces with the statistics of recorded links. journal/link-models.md compares them with the recordings.
#pragma once

#include <array>

#include "lab/random.hpp"
#include "lab/rate_trace.hpp"

namespace kestrel::lab {

enum class TraceModel : std::uint8_t { kLte, kStarlink };
inline constexpr std::array<std::string_view, 2> kTraceModelNames = {"lte", "starlink"};

// Returns 600 s in steps of about 40 ms, whose mean is `mean_rate_kbit`.
RateTrace generate_rate_trace(TraceModel model, double mean_rate_kbit, Random random);

}  // namespace kestrel::lab
