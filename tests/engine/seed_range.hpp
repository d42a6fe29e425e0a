// The seeds of a randomized test.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

namespace kestrel {

inline std::uint64_t read_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

// Returns KESTREL_SEED_COUNT seeds, or `default_count` if that variable is not set, from KESTREL_FIRST_SEED or 0.
inline auto make_seed_range(std::uint64_t default_count) {
  const std::uint64_t first_seed = read_environment_number("KESTREL_FIRST_SEED", 0);
  return testing::Range(first_seed, first_seed + read_environment_number("KESTREL_SEED_COUNT", default_count));
}

}  // namespace kestrel
