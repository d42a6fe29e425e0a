#include <gmock/gmock.h>

#include "test_authority.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

class TrustStoreTest : public testing::Test {
 protected:
  std::string get_refusal(const Certificate& certificate,
                          std::optional<std::chrono::sys_seconds> wall_time = {}) const {
    const Result<Certificate> result = store.verify_certificate(certificate.bytes, wall_time);
    return result ? "" : result.error().message;
  }

  void trust_county_within_limits(std::vector<Role> roles = {Role::kGuest}) {
    store =
        TrustStore({home.authority,
                    {county.authority.public_key, {*parse_prefix("10.99.0.128/25")}, std::move(roles), {"county-*"}}});
  }

  TestAuthority home;
  TestAuthority county{2000};
  TrustStore store{{home.authority}};
  Member post = make_test_member("post-1", 1, Role::kPost);
  Member pilot = make_test_member("pilot-1", 2, Role::kPilot);
  Member drone = make_test_member("drone-1", 3, Role::kDrone);
  Member engine = make_test_member("engine-7", 7);
};

TEST_F(TrustStoreTest, CertificateKeepsEveryField) {
  engine.prefixes.insert(engine.prefixes.end(),
                         {*parse_prefix("fd00::7"), *parse_prefix("192.168.6.0/23"), *parse_prefix("0.0.0.0/0")});
  const Certificate fields{engine, 77, std::chrono::sys_seconds(std::chrono::seconds(2'000'000'000)), {"post-*", "é"}};
  const Certificate certificate = store.verify_certificate(sign_certificate(fields, home.key)->bytes, {}).value();
  EXPECT_EQ(certificate.member, engine);
  EXPECT_EQ(certificate.serial, 77);
  EXPECT_EQ(certificate.expiry_time, fields.expiry_time);
  EXPECT_EQ(certificate.peer_patterns, fields.peer_patterns);
}

TEST_F(TrustStoreTest, RefusesEveryChangedOrTruncatedDocument) {
  const Bytes certificate = home.sign_member(engine).bytes;
  const Bytes policy = home.make_policy(1, {engine.public_key}, {{"drone-1", {"pilot-1"}}});
  for (const Bytes& document : {certificate, policy}) {
    for (std::size_t index = 0; index < document.size(); ++index) {
      Bytes changed = document;
      changed[index] ^= 1U << index % 8;
      for (const ByteView bytes : {ByteView(changed), ByteView(document).first(index)}) {
        EXPECT_FALSE(store.verify_certificate(bytes, {})) << index;
        EXPECT_FALSE(store.add_policy(bytes)) << index;
      }
    }
  }
  EXPECT_FALSE(store.add_policy(certificate));
  EXPECT_FALSE(store.verify_certificate(policy, {}));
  EXPECT_TRUE(store.get_policies().empty());
}

TEST_F(TrustStoreTest, SignsNoNameThatIsUnsafeAsAFileNameOrAsText) {
  for (const char* name : {"", "..", "a/b", "a\nb", "\xc2\x9b", "\xff", "\xc0\xaf", "\xed\xa0\x80"}) {
    engine.name = name;
    EXPECT_FALSE(sign_certificate({engine}, home.key)) << name;
  }
}

TEST_F(TrustStoreTest, RefusesAnUnknownAuthority) {
  EXPECT_THAT(get_refusal(county.sign_member(engine)), HasSubstr("not in authority_files"));
  EXPECT_THAT(store.add_policy(county.make_policy(1, {})).error().message, HasSubstr("not in authority_files"));
}

TEST_F(TrustStoreTest, LimitsAnotherAgencyToItsPrefixesNamesAndRoles) {
  trust_county_within_limits();
  Member visitor = make_test_member("county-1", 200, Role::kPost);
  EXPECT_EQ(store.verify_certificate(county.sign_member(visitor).bytes, {})->member.role, Role::kGuest);
  EXPECT_THAT(get_refusal(county.sign_member(make_test_member("post-1", 200))), HasSubstr("names"));
  EXPECT_THAT(get_refusal(county.sign_member(make_test_member("county-1", 1))), HasSubstr("prefixes"));
  trust_county_within_limits({Role::kCrew});
  EXPECT_THAT(get_refusal(county.sign_member(visitor)), HasSubstr("roles"));
  visitor.prefixes.push_back(*parse_prefix("10.99.0.0/24"));
  EXPECT_THAT(get_refusal(county.sign_member(visitor)), HasSubstr("prefixes"));
}

TEST_F(TrustStoreTest, AnotherAgencysPolicyAppliesOnlyWithinItsLimits) {
  trust_county_within_limits();
  const Member visitor = make_test_member("county-1", 200, Role::kPilot);
  ASSERT_TRUE(
      store.add_policy(county.make_policy(1, {visitor.public_key, post.public_key}, {{"*", {"county-1"}}})).value());
  EXPECT_THAT(get_refusal(county.sign_member(visitor)), HasSubstr("revoked"));
  EXPECT_EQ(get_refusal(home.sign_member(post)), "");
  EXPECT_TRUE(store.permits_command(pilot, drone));

  const Member other_visitor = make_test_member("county-2", 201);
  ASSERT_TRUE(store.add_policy(home.make_policy(1, {other_visitor.public_key})).value());
  EXPECT_THAT(get_refusal(county.sign_member(other_visitor)), HasSubstr("revoked"));
}

TEST_F(TrustStoreTest, ExpiryNeedsAClockThatHasPassedIt) {
  const std::chrono::sys_seconds expiry_time{std::chrono::seconds(1'800'000'000)};
  const Certificate certificate = sign_certificate({.member = engine, .expiry_time = expiry_time}, home.key).value();
  EXPECT_EQ(get_refusal(certificate), "");
  EXPECT_EQ(get_refusal(certificate, std::chrono::sys_seconds()), "");
  EXPECT_EQ(get_refusal(certificate, expiry_time), "");
  EXPECT_THAT(get_refusal(certificate, expiry_time + std::chrono::seconds(1)),
              HasSubstr("expired at 2027-01-15 08:00:00 UTC"));
}

TEST_F(TrustStoreTest, RevocationsMergeByUnionInEveryOrder) {
  std::vector<Bytes> policies = {
      home.make_policy(1, {engine.public_key}), home.make_policy(2, {engine.public_key, pilot.public_key}),
      home.make_policy(2, {engine.public_key, post.public_key}), home.make_policy(3, {drone.public_key})};
  std::ranges::sort(policies);
  do {
    store = TrustStore({home.authority});
    for (const Bytes& policy : policies) ASSERT_TRUE(store.add_policy(policy));
    for (const Member& member : {post, pilot, drone, engine}) EXPECT_TRUE(store.is_revoked(member));
    EXPECT_EQ(store.get_policies().size(), 3);
    for (const Bytes& policy : policies) EXPECT_FALSE(store.add_policy(policy).value());
  } while (std::ranges::next_permutation(policies).found);
  EXPECT_FALSE(store.is_revoked(make_test_member("engine-7", 8)));

  ASSERT_TRUE(
      store.add_policy(home.make_policy(4, {post.public_key, pilot.public_key, drone.public_key, engine.public_key})));
  EXPECT_EQ(store.get_policies().size(), 1);
}

TEST_F(TrustStoreTest, RefusesTooManyDivergentPolicies) {
  for (std::uint64_t version = 1; version <= TrustStore::kMaxPolicyCount; ++version) {
    ASSERT_TRUE(store.add_policy(home.make_policy(version, {make_test_key(version)})).value());
  }
  EXPECT_FALSE(store.add_policy(home.make_policy(99, {engine.public_key})));
  EXPECT_EQ(store.get_policies().size(), TrustStore::kMaxPolicyCount);
}

TEST_F(TrustStoreTest, OnlyPostsAndPilotsCommandADroneAndRulesNarrowThat) {
  EXPECT_TRUE(store.permits_command(post, drone));
  EXPECT_TRUE(store.permits_command(pilot, drone));
  EXPECT_TRUE(store.permits_command(make_test_member("pinned", 9, std::nullopt), drone));
  for (const Role role : {Role::kDrone, Role::kCrew, Role::kGuest}) {
    EXPECT_FALSE(store.permits_command(make_test_member("other", 9, role), drone));
  }
  EXPECT_FALSE(store.restricts_commands(engine));

  ASSERT_TRUE(store.add_policy(
      home.make_policy(2, {}, {{"drone-*", {"engine-7"}}, {"drone-1", {"pilot-?"}}, {"engine-7", {"post-1"}}})));
  ASSERT_TRUE(store.add_policy(home.make_policy(1, {make_test_key(9)}, {{"drone-1", {"post-1"}}})).value());
  EXPECT_TRUE(store.permits_command(pilot, drone));
  EXPECT_FALSE(store.permits_command(post, drone));
  EXPECT_FALSE(store.permits_command(engine, drone));
  EXPECT_TRUE(store.restricts_commands(engine));
  EXPECT_FALSE(store.permits_command(pilot, engine));
}

TEST_F(TrustStoreTest, TheMostSpecificRuleAppliesAndTiesIntersect) {
  const Member other_pilot = make_test_member("pilot-3", 4, Role::kPilot);
  ASSERT_TRUE(store.add_policy(home.make_policy(1, {},
                                                {{"drone-*", {"pilot-*", "post-*"}, 2},
                                                 {"drone-1", {"pilot-3"}, 3},
                                                 {"*rone-2", {"pilot-1", "crew-*"}, 4},
                                                 {"drone-[45]", {"pinned"}, 5}})));
  EXPECT_TRUE(store.permits_command(other_pilot, drone));
  EXPECT_FALSE(store.permits_command(pilot, drone));
  const Member other_drone = make_test_member("drone-2", 5, Role::kDrone);
  EXPECT_TRUE(store.permits_command(pilot, other_drone));
  EXPECT_FALSE(store.permits_command(other_pilot, other_drone));
  EXPECT_TRUE(
      store.permits_command(make_test_member("pinned", 9, std::nullopt), make_test_member("drone-4", 6, Role::kDrone)));
}

TEST_F(TrustStoreTest, LegacyRulesStayUnitedUntilTheNarrowestIsSignedAgain) {
  for (const std::uint64_t serial : {0, 1, 2}) {
    ASSERT_TRUE(store.add_policy(home.make_policy(
        serial + 1, {},
        {{"drone-*", {"post-*"}, std::min<std::uint64_t>(serial, 1)}, {"drone-1", {"pilot-1"}, serial}})));
    EXPECT_TRUE(store.permits_command(pilot, drone));
    EXPECT_FALSE(store.permits_command(make_test_member("pilot-3", 4, Role::kPilot), drone));
    EXPECT_EQ(store.permits_command(post, drone), serial < 2);
    EXPECT_EQ(store.has_united_rules(drone), serial < 2);
  }
}

TEST_F(TrustStoreTest, RulesMergeByTheirSerialsInEveryOrder) {
  std::vector<Bytes> policies = {
      home.make_policy(1, {}, {{"drone-1", {"post-*"}, 10}, {"engine-7", {"post-*"}, 11}}),
      home.make_policy(2, {}, {{"engine-7", {}, 12}, {"pilot-1", {"post-*"}, 13}}),
      home.make_policy(3, {make_test_key(9)}, {{"drone-1", {"pilot-*"}, 5}, {"engine-7", {"post-*"}, 11}})};
  std::ranges::sort(policies);
  do {
    store = TrustStore({home.authority});
    for (const Bytes& policy : policies) ASSERT_TRUE(store.add_policy(policy));
    EXPECT_FALSE(store.permits_command(pilot, drone));
    EXPECT_FALSE(store.restricts_commands(engine));
    EXPECT_TRUE(store.restricts_commands(pilot));
  } while (std::ranges::next_permutation(policies).found);
}

TEST_F(TrustStoreTest, OnlyTheOwnAuthorityRevokesOutsideItsLimits) {
  const std::vector<Key> keys = {engine.public_key, pilot.public_key};
  pilot.role.reset();
  for (TestAuthority* signer : {&home, &county}) signer->authority.roles = {Role::kPost, Role::kPilot};
  store = TrustStore({home.authority, county.authority});
  store.set_own_authority(compute_key_id(home.authority.public_key));
  ASSERT_TRUE(store.add_policy(county.make_policy(1, keys)));
  EXPECT_FALSE(store.is_revoked(engine) || store.is_revoked(pilot));
  ASSERT_TRUE(store.add_policy(home.make_policy(1, keys)));
  EXPECT_TRUE(store.is_revoked(engine) && store.is_revoked(pilot));
}

TEST_F(TrustStoreTest, TwoNodesArePeersIfEitherListsTheOther) {
  const Certificate spoke{.member = engine, .peer_patterns = {"post-*"}};
  EXPECT_TRUE(can_be_peers({.member = post, .peer_patterns = {"post-*"}}, spoke));
  EXPECT_FALSE(can_be_peers({.member = drone, .peer_patterns = {"post-*"}}, spoke));
  EXPECT_TRUE(can_be_peers(spoke, {.member = drone}));
}

}  // namespace
}  // namespace kestrel
