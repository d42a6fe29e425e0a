// Configuration and fixed limits of the bulk store.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

inline constexpr std::size_t kMaxMessageBytes = std::size_t{4} << 20;
inline constexpr std::size_t kMaxStreamNameBytes = 128;
inline constexpr std::size_t kMaxIdempotencyKeyBytes = 256;

// In place of a peer's name, it addresses any peer with the role `post`, unless a peer has this name.
inline constexpr std::string_view kRoleName = "post";

struct BulkSettings {
  std::uint64_t max_bytes = 10'000'000'000;  // The outbox and the inbox together.
  Duration lifetime = 600s;
  bool expects_posts = false;  // Posts can become peers later, so their role can be addressed while there is none.

  bool operator==(const BulkSettings&) const = default;
};

// A peer's messages follow its public key to a new name, and otherwise stay with its name when the key changes.
struct BulkPeer {
  PeerId id{};
  std::string name;
  Key public_key{};  // Zero if it is unknown.
  bool is_post = false;
};

}  // namespace kestrel
