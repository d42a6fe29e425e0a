// Traces of rates and delays with the statistics of recorded links. journal/link-models.md compares them with the
// recordings.
#pragma once

#include <array>

#include "lab/link_trace.hpp"
#include "lab/random.hpp"

namespace kestrel::lab {

enum class TraceModel : std::uint8_t { kLte, kStarlink };
inline constexpr std::array<std::string_view, 2> kTraceModelNames = {"lte", "starlink"};

// Returns 600 s in steps of about 40 ms, whose mean is `mean_rate_kbit`.
LinkTrace generate_rate_trace(TraceModel model, double mean_rate_kbit, Random random);

enum class DelayModel : std::uint8_t { kCellular, kStarlink };
inline constexpr std::array<std::string_view, 2> kDelayModelNames = {"cellular", "starlink"};

// Returns 600 s of a delay that wanders and spikes above `min_delay_ms`.
LinkTrace generate_delay_trace(DelayModel model, double min_delay_ms, Random random);

}  // namespace kestrel::lab
