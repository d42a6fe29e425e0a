#pragma once

#include <cstddef>

namespace kestrel {

// Starts to load the objects into the CPU's cache, so that their misses overlap.
template <typename Object, typename... Others>
[[gnu::always_inline]] inline void prefetch_objects(const Object& object, const Others&... others) {
  constexpr std::size_t kCacheLineSize = 64;
  for (std::size_t offset = 0; offset < sizeof object; offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset);
  }
  if constexpr (sizeof...(others) > 0) prefetch_objects(others...);
}

}  // namespace kestrel
