// Ed25519 signatures.
#pragma once

#include <string_view>

#include "crypto/openssl.hpp"

namespace kestrel {

using Signature = std::array<std::uint8_t, 64>;

class SigningKey {
 public:
  explicit SigningKey(const SecretKey& seed);

  [[nodiscard]] Key get_public_key() const;
  // `domain` names the kind of document, so that a signature is valid for no other kind.
  [[nodiscard]] Signature sign_message(std::string_view domain, ByteView message) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
};

bool verify_signature(const Key& public_key, std::string_view domain, ByteView message, const Signature& signature);

}  // namespace kestrel
