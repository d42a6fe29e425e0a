#include "daemon/policy_manager.hpp"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "../identity/test_authority.hpp"
#include "../support/temporary_directory.hpp"
#include "config/text_file.hpp"
#include "identity/armor.hpp"
#include "platform/clock.hpp"

namespace kestrel {
namespace {

class PolicyManagerTest : public testing::Test {
 protected:
  PolicyManagerTest() {
    config.node.state_directory = directory.get_path("state");
    config.engine.certificate = home.sign_member(make_test_member("drone-1", 3, Role::kDrone));
    config.engine.trust_store = std::make_shared<TrustStore>(std::vector{home.authority});
    for (const Member& member : {stolen, post}) {
      config.dns_endpoints.push_back({.peer_index = config.engine.peers.size(), .host = member.name});
      config.engine.peers.push_back({member.name, member.public_key, member.prefixes});
    }
    restart_manager();
  }

  void restart_manager(bool waits_for_file = true) {
    manager.reset();
    loop = std::make_unique<EventLoop>();
    manager = std::make_unique<PolicyManager>(
        *loop, config,
        PolicyManager::Callbacks{[this] { ++change_count; }, [] {}, [](EventKind, const std::string&) {}});
    dispatch_until([&] { return !waits_for_file || !manager->is_reading_file(); });
  }

  void dispatch_until(const std::function<bool()>& is_done) {
    while (!is_done()) loop->dispatch_events(read_clock() + 10ms, read_clock());
  }

  void receive_policy(const Bytes& policy) {
    change_count = 0;
    manager->submit_peer_policy(policy, "post-1");
    dispatch_until([&] { return change_count > 0; });
  }

  bool is_revoked(const Member& member) const {
    return manager->apply_to_config(config).engine.trust_store->is_revoked(member);
  }
  PolicyStanding get_standing() const { return manager->apply_to_config(config).engine.policy_standing; }

  TemporaryDirectory directory;
  TestAuthority home;
  Member stolen = make_test_member("engine-7", 7);
  Member post = make_test_member("post-1", 1, Role::kPost);
  Config config;
  int change_count = 0;
  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<PolicyManager> manager;
};

TEST_F(PolicyManagerTest, StoresAPolicyBeforeItAppliesItAndKeepsItThroughARestart) {
  receive_policy(home.make_policy(1, {stolen.public_key}));
  EXPECT_TRUE(std::filesystem::exists(directory.get_path("state/policy")));
  restart_manager();
  const Config result = manager->apply_to_config(config);
  ASSERT_EQ(result.engine.peers.size(), 1);
  EXPECT_EQ(result.engine.peers[0].name, "post-1");
  EXPECT_THAT(result.dns_endpoints, testing::ElementsAre(DnsEndpoint{.peer_index = 0, .host = "post-1"}));
}

TEST_F(PolicyManagerTest, PolicyFromOnePeerIsNoConfirmation) {
  receive_policy(home.make_policy(1, {}));
  restart_manager();
  EXPECT_EQ(get_standing(), PolicyStanding::kUnknown);
  manager->submit_confirmation();
  dispatch_until([&] { return get_standing() == PolicyStanding::kStored; });
  restart_manager();
  EXPECT_EQ(get_standing(), PolicyStanding::kStored);
}

TEST_F(PolicyManagerTest, IgnoresAForgedPolicy) {
  Bytes forged = home.make_policy(9, {post.public_key});
  forged.back() ^= 1;
  manager->submit_peer_policy(forged, "engine-7");
  manager->submit_peer_policy(TestAuthority(2000).make_policy(9, {post.public_key}), "engine-7");
  receive_policy(home.make_policy(1, {stolen.public_key}));
  EXPECT_FALSE(is_revoked(post));
}

TEST_F(PolicyManagerTest, AppliesARevocationThatTheDiskRefusesAndReportsThat) {
  directory.write_file("state", "not a directory");
  receive_policy(home.make_policy(1, {stolen.public_key}));
  EXPECT_TRUE(is_revoked(stolen));
  EXPECT_EQ(manager->list_problems().size(), 1);
}

TEST_F(PolicyManagerTest, StalledDiskDelaysNeitherTheStartNorARevocationAndLosesNone) {
  const std::string path = directory.get_path("state/policy");
  std::filesystem::create_directory(config.node.state_directory);
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);  // Its reader waits for a writer.
  restart_manager(/*waits_for_file=*/false);
  manager->submit_peer_policy(home.make_policy(2, {post.public_key}), "post-1");
  dispatch_until([&] { return manager->get_next_timeout() != kNever; });
  manager->apply_policies();
  EXPECT_TRUE(is_revoked(post));

  std::ofstream(path) << encode_armor(kPolicyLabel, home.make_policy(1, {stolen.public_key}));
  dispatch_until([&] { return is_revoked(stolen); });
  restart_manager();
  EXPECT_TRUE(is_revoked(post) && is_revoked(stolen));
}

TEST_F(PolicyManagerTest, MergesTheFileOfADiskThatIsMountedLate) {
  receive_policy(home.make_policy(1, {stolen.public_key}));
  manager.reset();
  std::filesystem::rename(directory.get_path("state"), directory.get_path("disk"));
  restart_manager();
  receive_policy(home.make_policy(2, {post.public_key}));
  std::filesystem::rename(directory.get_path("state"), directory.get_path("mount-point"));
  std::filesystem::rename(directory.get_path("disk"), directory.get_path("state"));
  dispatch_until([&] { return is_revoked(stolen); });
  restart_manager();
  EXPECT_TRUE(is_revoked(post) && is_revoked(stolen));
}

TEST_F(PolicyManagerTest, WritesAFileAgainThatHasVanished) {
  receive_policy(home.make_policy(1, {stolen.public_key}));
  restart_manager();
  std::filesystem::remove(directory.get_path("state/policy"));
  dispatch_until([&] { return std::filesystem::exists(directory.get_path("state/policy")); });
  restart_manager();
  EXPECT_TRUE(is_revoked(stolen));
}

TEST_F(PolicyManagerTest, ReportsAnUnreadableFileUntilItCanBeRead) {
  std::filesystem::create_directories(directory.get_path("state/policy"));
  restart_manager();
  dispatch_until([&] { return !manager->list_problems().empty(); });
  EXPECT_THAT(manager->list_problems()[0].message, testing::HasSubstr("cannot be read"));
  directory.write_file("next", encode_armor(kPolicyLabel, home.make_policy(1, {stolen.public_key})));
  std::filesystem::remove(directory.get_path("state/policy"));
  std::filesystem::rename(directory.get_path("next"), directory.get_path("state/policy"));
  dispatch_until([&] { return is_revoked(stolen) && manager->list_problems().empty(); });
}

TEST_F(PolicyManagerTest, OwnAuthorityWithRolesRevokesAPeerWithoutARole) {
  home.authority.roles = {Role::kPost, Role::kDrone, Role::kCrew};
  config.engine.trust_store = std::make_shared<TrustStore>(std::vector{home.authority});
  restart_manager();
  receive_policy(home.make_policy(1, {stolen.public_key}));
  EXPECT_THAT(manager->apply_to_config(config).engine.peers,
              testing::ElementsAre(testing::Field(&PeerSettings::name, "post-1")));
}

TEST_F(PolicyManagerTest, DamagedFileKeepsItsWholePoliciesAndLosesItsConfirmation) {
  manager->submit_confirmation();
  receive_policy(home.make_policy(1, {stolen.public_key}));
  receive_policy(home.make_policy(2, {post.public_key}));
  manager.reset();
  directory.write_file("state/policy", read_text_file(directory.get_path("state/policy"))->replace(40, 1, "*"));
  restart_manager();
  EXPECT_TRUE(is_revoked(post));
  EXPECT_EQ(get_standing(), PolicyStanding::kUnknown);
}

TEST_F(PolicyManagerTest, RevocationsOutlastPolicyFileAndAReloadWithoutTheAuthority) {
  Config other_config = config;
  TrustStore store({home.authority});
  ASSERT_TRUE(store.add_policy(home.make_policy(1, {stolen.public_key})));
  other_config.engine.trust_store = std::make_shared<TrustStore>(store);
  manager->update_config(other_config);
  manager->save_configured_policies();
  restart_manager();
  manager->update_config({});
  manager->update_config(config);
  EXPECT_TRUE(is_revoked(stolen));
}

}  // namespace
}  // namespace kestrel
