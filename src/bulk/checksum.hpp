// The checksums of stored records. SQLite checks the structure of its pages but not their contents.
#pragma once

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include <algorithm>

#include "base/bytes.hpp"

namespace kestrel {

inline std::uint64_t compute_checksum(std::uint64_t seed, ByteView bytes) {
  return crc32_gzip_refl(static_cast<std::uint32_t>(seed ^ seed >> 32), bytes.data(), bytes.size());
}

// Covers each value as 8 big-endian bytes.
template <std::size_t kCount>
std::uint64_t compute_checksum(std::uint64_t seed, const std::array<std::uint64_t, kCount>& values) {
  std::array<std::uint8_t, sizeof(values)> bytes{};
  ByteWriter writer(bytes);
  for (const std::uint64_t value : values) writer.write_integer(value, sizeof(value));
  return compute_checksum(seed, ByteView(bytes));
}

// Identifies an idempotency key or a body. Never 0, which means none.
inline std::uint64_t compute_content_hash(ByteView bytes) {
  return std::max<std::uint64_t>(crc64_ecma_refl(0, bytes.data(), bytes.size()), 1);
}

// For the ids of a StartFrame. Never 0.
inline std::uint32_t shorten_hash(std::uint64_t hash) { return std::max(static_cast<std::uint32_t>(hash), 1U); }

}  // namespace kestrel
