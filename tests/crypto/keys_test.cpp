#include "crypto/keys.hpp"

#include <gtest/gtest.h>

#include "crypto/x25519.hpp"

namespace kestrel {
namespace {

// Alice's key pair in RFC 7748, section 6.1.
const std::string kPrivateKey = "dwdtCnMYpX08FsFyUbJmRd9ML4frwJkqsXf7pR25LCo=";
const std::string kPublicKey = "hSDwCYkwp1R0i33ctD73Wg2/Og0mOBr066SpjqqbTmo=";

TEST(Keys, DerivesThePublishedPublicKey) {
  EXPECT_EQ(encode_key(derive_public_key(decode_key(kPrivateKey).value())), kPublicKey);
}

TEST(Keys, GeneratesDistinctClampedKeys) {
  SystemRandom random;
  for (int count = 0; count < 32; ++count) {
    const Key key = generate_private_key(random);
    EXPECT_EQ(key.front() & 0x07, 0);
    EXPECT_EQ(key.back() & 0xc0, 0x40);
    EXPECT_NE(key, generate_private_key(random));
  }
}

TEST(Keys, IgnoresWhitespaceAndByteOrderMark) {
  EXPECT_EQ(encode_key(decode_key("\xef\xbb\xbf \t" + kPublicKey + "\r\n").value()), kPublicKey);
}

TEST(Keys, RejectsOtherText) {
  const std::string prefix = kPublicKey.substr(0, 42);
  for (const std::string& text : {std::string(), std::string(" \n"), prefix + "o", prefix + "oA", prefix + "p=",
                                  prefix + "==", prefix + "!=", kPublicKey + "=", std::string(44, '\xff')}) {
    EXPECT_FALSE(decode_key(text)) << text;
  }
}

TEST(Keys, RejectsExactlyThePublicKeysThatKeyAgreementRejects) {
  const KeyPair key_pair(decode_key(kPrivateKey).value());
  int rejected_count = 0;
  for (const char* text :
       {"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", "4Ot6fDtBuK4WVuP68Z/EatoJjeucMrH9hmIFFl9JuAA=",
        "X5yVvKNQjCSx0LFVnIPvWwREXMRYHI6G2CJO3dCfEVc=", "7P///////////////////////////////////////38="}) {
    for (int variant = 0; variant < 8; ++variant) {
      Key key = decode_key(text).value();
      key.front() += variant / 2;
      key.back() |= variant % 2 << 7;
      EXPECT_EQ(is_valid_public_key(key), key_pair.compute_shared_secret(key).has_value()) << encode_key(key);
      rejected_count += !is_valid_public_key(key);
    }
  }
  EXPECT_EQ(rejected_count, 14);
}

}  // namespace
}  // namespace kestrel
