#include "crypto/signature.hpp"

namespace kestrel {
namespace {

using DigestContext = OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

Bytes prepend_domain(std::string_view domain, ByteView message) {
  Bytes bytes(domain.begin(), domain.end());
  bytes.push_back(0);
  bytes.insert(bytes.end(), message.begin(), message.end());
  return bytes;
}

}  // namespace

SigningKey::SigningKey(const SecretKey& seed)
    : key_(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.bytes.data(), seed.bytes.size()),
           EVP_PKEY_free) {
  KESTREL_CHECK(key_ != nullptr);
}

Key SigningKey::get_public_key() const {
  Key key{};
  std::size_t size = key.size();
  KESTREL_CHECK(EVP_PKEY_get_raw_public_key(key_.get(), key.data(), &size) == 1);
  return key;
}

Signature SigningKey::sign_message(std::string_view domain, ByteView message) const {
  const Bytes bytes = prepend_domain(domain, message);
  const DigestContext context(EVP_MD_CTX_new());
  Signature signature{};
  std::size_t size = signature.size();
  KESTREL_CHECK(context && EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key_.get()) == 1 &&
                EVP_DigestSign(context.get(), signature.data(), &size, bytes.data(), bytes.size()) == 1);
  return signature;
}

bool verify_signature(const Key& public_key, std::string_view domain, ByteView message, const Signature& signature) {
  const Bytes bytes = prepend_domain(domain, message);
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, public_key.data(), public_key.size()));
  const DigestContext context(EVP_MD_CTX_new());
  return key && context && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
         EVP_DigestVerify(context.get(), signature.data(), signature.size(), bytes.data(), bytes.size()) == 1;
}

}  // namespace kestrel
