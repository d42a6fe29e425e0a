#include "crypto/keys.hpp"

#include <openssl/rand.h>

#include <algorithm>

#include "crypto/x25519.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kEncodedKeySize = 44;

// 0, 1, the two points of order 8, p - 1, p and p + 1. A key agreement would find the same, in 50 us for each key.
constexpr std::array<std::string_view, 7> kLowOrderPoints = {
    "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", "AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=",
    "4Ot6fDtBuK4WVuP68Z/EatoJjeucMrH9hmIFFl9JuAA=", "X5yVvKNQjCSx0LFVnIPvWwREXMRYHI6G2CJO3dCfEVc=",
    "7P///////////////////////////////////////38=", "7f///////////////////////////////////////38=",
    "7v///////////////////////////////////////38="};

}  // namespace

void SystemRandom::fill_bytes(MutableByteView output) {
  KESTREL_CHECK(RAND_priv_bytes_ex(nullptr, output.data(), output.size(), 0) == 1);
}

Key generate_private_key(RandomSource& random) {
  Key key;
  random.fill_bytes(key);
  key.front() &= 0xf8;
  key.back() = (key.back() & 0x7f) | 0x40;
  return key;
}

Key derive_public_key(const Key& private_key) { return KeyPair(private_key).get_public_key(); }

bool is_valid_public_key(const Key& public_key) {
  Key point = public_key;
  point.back() &= 0x7f;  // X25519 ignores the top bit.
  return std::ranges::find(kLowOrderPoints, encode_key(point)) == kLowOrderPoints.end();
}

std::string encode_key(const Key& key) {
  std::array<std::uint8_t, kEncodedKeySize + 1> text{};
  EVP_EncodeBlock(text.data(), key.data(), static_cast<int>(key.size()));
  return {text.begin(), text.begin() + kEncodedKeySize};
}

std::optional<Key> decode_key(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  constexpr std::string_view kWhitespace = " \t\r\n\v\f";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  text = text.substr(0, text.find_last_not_of(kWhitespace) + 1);
  if (text.size() != kEncodedKeySize) return std::nullopt;

  std::array<std::uint8_t, kEncodedKeySize / 4 * 3> decoded{};
  if (EVP_DecodeBlock(decoded.data(), reinterpret_cast<const std::uint8_t*>(text.data()), kEncodedKeySize) < 0) {
    return std::nullopt;
  }
  Key key;
  std::copy_n(decoded.begin(), key.size(), key.begin());
  // EVP_DecodeBlock accepts misplaced padding and nonzero trailing bits.
  if (encode_key(key) != text) return std::nullopt;
  return key;
}

}  // namespace kestrel
