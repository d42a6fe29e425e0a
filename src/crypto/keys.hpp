// X25519 keys, their text form, and the system's random source.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/random.hpp"

namespace kestrel {

// Cryptographically secure. Aborts if the operating system supplies no entropy.
class SystemRandom final : public RandomSource {
 public:
  void fill_bytes(MutableByteView output) override;
};

// The result is clamped as in RFC 7748.
Key generate_private_key(RandomSource& random);
Key derive_public_key(const Key& private_key);
// False for a point of low order, such as all zeros, with which every shared secret is known.
bool is_valid_public_key(const Key& public_key);

// Returns 44 characters of base64, the format of wg(8).
std::string encode_key(const Key& key);
// Accepts the output of encode_key, with optional surrounding whitespace and a leading UTF-8 byte order mark.
std::optional<Key> decode_key(std::string_view text);

}  // namespace kestrel
