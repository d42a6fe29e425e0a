// Ed25519 signatures, and the keys that sign the fleet's documents. See journal/fleet-state.md.
#pragma once

#include <optional>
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

// The two keys that derive from the content of operator.key.
struct OperatorKeys {
  explicit OperatorKeys(const Key& secret);

  SigningKey signing_key;
  SecretKey agreement_key;  // An X25519 private key.
};

// A node's X25519 key cannot sign, so its signing key derives from the secret that it shares with the operator's
// agreement key. Either side passes its own private key and the other's public key. Returns nothing for a public key of
// low order.
std::optional<SigningKey> derive_node_signing_key(const Key& private_key, const Key& remote_public_key);

}  // namespace kestrel
