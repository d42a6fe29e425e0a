#include "identity/armor.hpp"

#include <gmock/gmock.h>

#include <regex>

namespace kestrel {
namespace {

TEST(ArmorTest, ReadsBlocksOfEverySizeAsAMessageCarriesThem) {
  for (std::size_t size = 1; size < 100; ++size) {
    const Bytes bytes(size, static_cast<std::uint8_t>(size));
    const std::string block = encode_armor(kPolicyLabel, bytes);
    const std::string text = "Here it is:\r\n  " + std::regex_replace(block, std::regex("\n"), " \r\n\t") + "\n\n" +
                             encode_armor(kCertificateLabel, bytes) + block + "Regards";
    EXPECT_THAT(decode_armor(kPolicyLabel, text).value(), testing::ElementsAre(bytes, bytes));
  }
}

TEST(ArmorTest, RefusesADamagedBlock) {
  const std::string block = encode_armor(kPolicyLabel, Bytes(10, 7));
  for (std::size_t index = 0; index + 1 < block.size(); ++index) {
    EXPECT_FALSE(decode_armor(kPolicyLabel, std::string(block).replace(index, 1, "*"))) << index;
    EXPECT_FALSE(decode_armor(kPolicyLabel, block.substr(0, std::max<std::size_t>(index, 1)))) << index;
  }
  EXPECT_FALSE(decode_armor(kCertificateLabel, block));
  EXPECT_TRUE(decode_armor(kPolicyLabel, " \r\n").value().empty());
}

}  // namespace
}  // namespace kestrel
