#include "group/secret_message.hpp"

#include <gtest/gtest.h>

#include "crypto/keys.hpp"

namespace kestrel {
namespace {

TEST(SecretMessageTest, OnlyTheReceiverOpensAnUnchangedGrant) {
  SeededRandom random(1);
  const KeyPair sender(generate_private_key(random));
  const KeyPair receiver(generate_private_key(random));
  const KeyPair forwarder(generate_private_key(random));
  for (const char* group : {"239.1.2.3", "ff15::7"}) {
    const SecretGrant grant{*parse_address(group), {true, 77}, {1, 2}, {3, 4}};
    const Bytes sealed = seal_secret_grant(grant, sender, receiver.get_public_key(), random).value();
    EXPECT_EQ(open_secret_grant(sealed, receiver, sender.get_public_key()), grant);
    EXPECT_FALSE(open_secret_grant(sealed, forwarder, sender.get_public_key()));
    EXPECT_FALSE(open_secret_grant(sealed, sender, receiver.get_public_key()));  // Reflected.
    for (std::size_t index = 0; index < sealed.size(); ++index) {
      Bytes changed = sealed;
      changed[index] ^= 1;
      EXPECT_FALSE(open_secret_grant(changed, receiver, sender.get_public_key()));
      EXPECT_FALSE(open_secret_grant(ByteView(sealed).first(index), receiver, sender.get_public_key()));
    }
    const SecretMessage message{NodeTag{9}, sender.get_public_key(), sealed};
    EXPECT_EQ(decode_secret_message(encode_secret_message(message)), message);
  }
  EXPECT_FALSE(seal_secret_grant({}, sender, Key{}, random));
}

}  // namespace
}  // namespace kestrel
