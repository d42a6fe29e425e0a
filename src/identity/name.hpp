// The names of nodes and links, and patterns for them.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace kestrel {

inline constexpr std::size_t kMaxNameSize = 128;

// True for UTF-8 without control characters that is valid as a file name.
bool is_valid_name(std::string_view text, std::size_t max_size = kMaxNameSize);

// `patterns` are shell wildcards, such as "drone-*". A name also matches itself.
bool matches_any_pattern(std::span<const std::string> patterns, const std::string& name);

}  // namespace kestrel
