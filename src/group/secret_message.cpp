// The byte layout of a secret message. A size in bytes is in parentheses.
// - Message: the receiver's tag (4), the sender's public key (32), and a sealed grant unless it is a request.
// - Sealed grant: a random nonce (12), and the grant under AES-256-GCM. The associated data is the sender's public key.
//   The key is HMAC-SHA256 of "kestrel group secret grant" under the X25519 secret of the two nodes' static keys.
// - Grant: 1 if established, or 0; the creator (4); the best seed (16); the seed in use (16); the group's address.
#include "group/secret_message.hpp"

#include "crypto/kdf.hpp"

namespace kestrel {
namespace {

constexpr CipherKind kCipher = CipherKind::kDatagram;
constexpr std::size_t kGrantHeaderSize = 1 + sizeof(SecretVersion::creator) + 2 * sizeof(SecretSeed);

std::optional<Aead> make_cipher(const KeyPair& own_keys, const Key& remote_key) {
  const std::optional<SecretKey> secret = own_keys.compute_shared_secret(remote_key);
  if (!secret) return std::nullopt;
  return Aead(kCipher, derive_key(*secret, "kestrel group secret grant"));
}

}  // namespace

Bytes encode_secret_message(const SecretMessage& message) {
  Bytes bytes(sizeof(NodeTag) + sizeof(Key) + message.sealed_grant.size());
  ByteWriter writer(bytes);
  writer.write_integer(to_index(message.receiver), sizeof(NodeTag));
  writer.write_bytes(message.sender_key);
  writer.write_bytes(message.sealed_grant);
  return bytes;
}

std::optional<SecretMessage> decode_secret_message(ByteView bytes) {
  ByteReader reader(bytes);
  SecretMessage message{static_cast<NodeTag>(reader.read_integer(sizeof(NodeTag)))};
  copy_bytes(reader.read_bytes(sizeof(Key)), message.sender_key);
  message.sealed_grant = copy_bytes(reader.read_remaining_bytes());
  return reader.is_valid() ? std::optional(message) : std::nullopt;
}

std::optional<Bytes> seal_secret_grant(const SecretGrant& grant, const KeyPair& own_keys, const Key& remote_key,
                                       RandomSource& random) {
  std::optional<Aead> cipher = make_cipher(own_keys, remote_key);
  if (!cipher) return std::nullopt;
  AeadNonce nonce;
  random.fill_bytes(nonce);
  Bytes bytes(nonce.size() + kGrantHeaderSize + grant.group.get_bytes().size() + get_tag_size(kCipher));
  ByteWriter writer(bytes);
  writer.write_bytes(nonce);
  writer.write_byte(grant.version.is_established ? 1 : 0);
  writer.write_integer(grant.version.creator, sizeof(grant.version.creator));
  writer.write_bytes(grant.best_seed);
  writer.write_bytes(grant.send_seed);
  writer.write_bytes(grant.group.get_bytes());
  cipher->seal(nonce, own_keys.get_public_key(), MutableByteView(bytes).subspan(nonce.size()));
  return bytes;
}

std::optional<SecretGrant> open_secret_grant(ByteView bytes, const KeyPair& own_keys, const Key& remote_key) {
  AeadNonce nonce;
  const std::size_t address_size = bytes.size() - nonce.size() - kGrantHeaderSize - get_tag_size(kCipher);
  if (address_size != 4 && address_size != 16) return std::nullopt;
  copy_bytes(bytes.first(nonce.size()), nonce);
  Bytes plaintext(kGrantHeaderSize + address_size);
  std::optional<Aead> cipher = make_cipher(own_keys, remote_key);
  if (!cipher || !cipher->open(nonce, remote_key, bytes.subspan(nonce.size()), plaintext)) return std::nullopt;
  ByteReader reader(plaintext);
  SecretGrant grant;
  grant.version.is_established = reader.read_byte() != 0;
  grant.version.creator = static_cast<std::uint32_t>(reader.read_integer(sizeof(grant.version.creator)));
  copy_bytes(reader.read_bytes(sizeof(SecretSeed)), grant.best_seed);
  copy_bytes(reader.read_bytes(sizeof(SecretSeed)), grant.send_seed);
  grant.group = IpAddress::from_bytes(reader.read_remaining_bytes());
  return grant;
}

}  // namespace kestrel
