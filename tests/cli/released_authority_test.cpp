// An authority's directory as release 0.3.0 wrote it. Its key was made for this test.
#include <gmock/gmock.h>

#include "../support/temporary_directory.hpp"
#include "config/identity_files.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

constexpr std::string_view kAuthority = R"(# Kestrel authority 7b47a2d4490349f5. This file holds no secret.
public_key = "1NEOFC0JX0M0TcMnZ7MtUFnTHzAuXpEG5GlZFhoZr/w="

# A node that reads this file trusts the authority only within these limits.
prefixes = ["10.99.0.0/16"]
roles = ["post", "pilot", "drone", "crew"]
# names = ["county-*"]
)";
constexpr std::string_view kPrivateKey = "sqQwgikFUQuZa0v+jIdFqmHmCXlFLGosvGWvyJiyUpY=\n";
// Of drone-1, engine-7 and pilot-1.
constexpr std::string_view kCertificates = R"(-----BEGIN KESTREL CERTIFICATE-----
e0ei1EkDSfWp0Y/aBl0Anpo7/UDZpwWUnnPK3/kB/e/VEW0+PXGrV9IXf8thAgdk
cm9uZS0xAUAKYwADAABahzio8hvuptP/tHn94rC28O5VuKuXvtI6ePkQDWSAXb8s
/7/jA8oHZC+FnEwMrzvL0P//ca1MctG9xlfv/xgH
-----END KESTREL CERTIFICATE-----
-----BEGIN KESTREL CERTIFICATE-----
e0ei1EkDSfWq0Y/aBoqFU91lGGyyEF3U3OTVTX4gJjv6pOMjbp3sIrS4LLU1Awhl
bmdpbmUtNwFACmMABwAAZFmWvQXH1ZYgAxi2bNWwX8wtWw6SiXLcE6+EzFEdaKmq
3/ZJ9wGDh6McVk0FoCDR1KROYVCtRSCbfkEvIJ8sDg==
-----END KESTREL CERTIFICATE-----
-----BEGIN KESTREL CERTIFICATE-----
e0ei1EkDSfWr0Y/aBnzMYMGxkPRA5s0e2swy+i+lu+C+ZM60aZKMu8Ti5/J/AQdw
aWxvdC0xAUAKYwACAADvif1c7Ks9YOksQNOkSwh97edtTQQZ3Ckj6DP9mdzTgI1r
RMwiZwoD6FWiGd4G8mYvquPgveJPmI8Wi4TCbJcF
-----END KESTREL CERTIFICATE-----
)";
// Version 2: only post-* may command drone-* and engine-7.
constexpr std::string_view kEarlierPolicy = R"(-----BEGIN KESTREL POLICY-----
e0ei1EkDSfUCAAIHZHJvbmUtKgEGcG9zdC0qCGVuZ2luZS03AQZwb3N0LSpRIKlo
B63+W1KhmH2fMPCIRAkTlIV7TIgptcSrbnnfRlMcMEVdRvBdp9J3nG/Lxkz1ar/B
gTRyw9v7VYSonj8J
-----END KESTREL POLICY-----
)";
// Version 4: the rule for engine-7 is cleared, and engine-7 is revoked.
constexpr std::string_view kPolicy = R"(-----BEGIN KESTREL POLICY-----
e0ei1EkDSfUEAdblASPSdb72AQdkcm9uZS0qAQZwb3N0LSp/nWwcksTga9kq5VcB
jQGRePuFzOCyN02xHQ9/GlQdAnIgFVY1mIjOCnuGfJLJ5gipPsN3LvfKXR7aJUWN
eh4K
-----END KESTREL POLICY-----
)";

class ReleasedAuthorityTest : public testing::Test {
 protected:
  ReleasedAuthorityTest() {
    directory.write_file("ca/ca.key", kPrivateKey);
    directory.write_file("ca/policy", kPolicy);
  }

  void add_policy(std::string_view text) {
    ASSERT_TRUE(store.add_policy(read_policies(directory.write_file("copy", text)).value().at(0).bytes));
  }

  TemporaryDirectory directory;
  TrustStore store{{read_authority_file(directory.write_file("ca/ca.crt", kAuthority)).value()}};
  std::vector<Certificate> certificates = read_certificates(directory.write_file("ca/issued", kCertificates)).value();
  Member drone = certificates.at(0).member;
  Member engine = certificates.at(1).member;
  Member pilot = certificates.at(2).member;
};

TEST_F(ReleasedAuthorityTest, CertificatesVerifyAndPoliciesKeepTheirRevocationsAndRules) {
  EXPECT_EQ(format_key_id(certificates[0].authority_id), "7b47a2d4490349f5");
  for (const Certificate& certificate : certificates) EXPECT_TRUE(store.verify_certificate(certificate.bytes, {}));
  EXPECT_TRUE(store.permits_command(pilot, drone));
  add_policy(kEarlierPolicy);
  EXPECT_FALSE(store.permits_command(pilot, drone));
  EXPECT_TRUE(store.restricts_commands(engine));
  add_policy(kPolicy);
  EXPECT_EQ(store.get_policies().size(), 1);
  EXPECT_FALSE(store.permits_command(pilot, drone));
  EXPECT_FALSE(store.restricts_commands(engine));
  EXPECT_THAT(store.verify_certificate(certificates[1].bytes, {}).error().message, HasSubstr("is revoked"));
}

TEST_F(ReleasedAuthorityTest, TheNextPolicyHasTheSameRevocationsAndRules) {
  add_policy(kEarlierPolicy);
  EXPECT_EQ(run_kestrel({"ca", "policy", "--directory", directory.get_path("ca")}).output, kPolicy);
  add_policy(run_kestrel({"ca", "revoke", "--directory", directory.get_path("ca"), "pilot-1"}).output);
  ASSERT_EQ(store.get_policies().size(), 1);
  EXPECT_EQ(store.get_policies()[0]->version, 5);
  EXPECT_TRUE(store.is_revoked(engine) && store.is_revoked(pilot));
  EXPECT_FALSE(store.permits_command(pilot, drone));
  EXPECT_FALSE(store.restricts_commands(engine));
}

}  // namespace
}  // namespace kestrel
