#include "crypto/session.hpp"

#include <endian.h>

#include <algorithm>

#include "crypto/kdf.hpp"

namespace kestrel {
namespace {

std::array<Aead, 2> derive_ciphers(const SecretKey& secret) {
  return {Aead(CipherKind::kDatagram, derive_key(secret, "datagram")),
          Aead(CipherKind::kSerial, derive_key(secret, "serial"))};
}

AeadNonce encode_nonce(FrameNonce nonce) {
  AeadNonce bytes{nonce.path_id};
  const std::uint64_t packet_number = htobe64(nonce.packet_number);
  std::memcpy(bytes.data() + bytes.size() - sizeof packet_number, &packet_number, sizeof packet_number);
  return bytes;
}

}  // namespace

Session::Session(const SessionParameters& parameters, const SecretKey& send_secret, const SecretKey& receive_secret)
    : parameters_(parameters),
      send_ciphers_(derive_ciphers(send_secret)),
      receive_ciphers_(derive_ciphers(receive_secret)) {}

bool Session::seal(CipherKind kind, FrameNonce nonce, ByteView associated_data, MutableByteView buffer) {
  if (++sealed_counts_[to_index(kind)] > parameters_.max_frames_per_key) {
    std::ranges::fill(buffer, 0);
    return false;
  }
  send_ciphers_[to_index(kind)].seal(encode_nonce(nonce), associated_data, buffer);
  return true;
}

bool Session::open(CipherKind kind, FrameNonce nonce, ByteView associated_data, ByteView ciphertext_and_tag,
                   MutableByteView plaintext) {
  return receive_ciphers_[to_index(kind)].open(encode_nonce(nonce), associated_data, ciphertext_and_tag, plaintext);
}

}  // namespace kestrel
