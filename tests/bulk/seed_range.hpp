// KESTREL_BULK_FIRST_SEED and KESTREL_BULK_SEED_COUNT select the seeds of the random tests.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace kestrel {

inline std::vector<std::uint64_t> list_seeds(std::uint64_t default_count) {
  const auto read_integer = [](const char* name, std::uint64_t default_value) -> std::uint64_t {
    const char* text = std::getenv(name);
    return text == nullptr ? default_value : std::stoull(text);
  };
  std::vector<std::uint64_t> seeds(read_integer("KESTREL_BULK_SEED_COUNT", default_count));
  std::iota(seeds.begin(), seeds.end(), read_integer("KESTREL_BULK_FIRST_SEED", 1));
  return seeds;
}

}  // namespace kestrel
