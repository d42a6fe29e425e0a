// The document that says whose video matters.
#pragma once

#include <map>

#include "base/result.hpp"
#include "fleet/roster.hpp"

namespace kestrel {

inline constexpr std::size_t kMaxPriorityEntryCount = 256;
inline constexpr double kMinVideoWeight = 0.01;
inline constexpr double kMaxVideoWeight = 100;
// Above a rule's highest priority of 3. A stream also tolerates more queue with each step, so it is no higher.
inline constexpr int kFocusPriority = 4;

struct VideoPriorities {
  std::uint64_t version = 0;
  std::string issuer;
  std::set<std::string> focus;            // These nodes' streams go before all others.
  std::map<std::string, double> weights;  // By node. Any other has 1.

  bool operator==(const VideoPriorities&) const = default;
};

Result<> check_priorities(const VideoPriorities& priorities);

// `roster` may be null. If it names operators, the issuer must be one, and signs with its `private_key`.
Result<std::string> encode_priorities(const VideoPriorities& priorities, const Roster* roster, const Key& private_key);
// Returns nothing if `text` is malformed, or if `roster` names operators and none of them signed it.
std::optional<VideoPriorities> parse_priorities(std::string_view text, const Roster* roster);

}  // namespace kestrel
