// Limits on the structure of a TOML text, which bound the stack, memory and time that the parser takes.
#pragma once

#include <string_view>

#include "base/result.hpp"

namespace kestrel {

inline constexpr std::size_t kMaxDottedKeyPartCount = 16;  // toml++ recurses once for each part.
inline constexpr std::size_t kMaxTomlValueCount = 2'000'000;
// Table headers, and the tables that dotted keys imply. toml++ finds both by linear search.
inline constexpr std::size_t kMaxTomlTableCount = 200'000;

// Accepts invalid syntax, which the parser reports. An error has the form "LINE: problem; remedy".
Result<> check_toml_limits(std::string_view text);

}  // namespace kestrel
