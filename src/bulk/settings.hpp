// Configuration and fixed limits of the bulk store.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.hpp"
#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

inline constexpr std::size_t kMaxMessageBytes = std::size_t{4} << 20;
inline constexpr std::size_t kMaxStreamNameBytes = 128;
inline constexpr std::size_t kMaxIdempotencyKeyBytes = 256;

struct BulkSettings {
  std::uint64_t max_bytes = 10'000'000'000;  // The outbox and the inbox together.
  Duration lifetime = 600s;

  bool operator==(const BulkSettings&) const = default;
};

// A peer's messages follow its public key to a new name, and otherwise stay with its name when the key changes.
struct BulkPeer {
  PeerId id{};
  std::string name;
  Key public_key{};  // Zero if it is unknown.
};

}  // namespace kestrel
