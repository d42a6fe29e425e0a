#include <gmock/gmock.h>

#include "../identity/test_authority.hpp"
#include "api/json.hpp"
#include "config/config.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

class FleetCertificateTest : public testing::Test {
 protected:
  // `nodes` has the further keys of each name.
  ProgramResult run_fleet(const std::map<std::string, std::string>& nodes, std::string text = "") {
    text += "\n[defaults]\nlinks = [{ name = 'mesh', type = 'udp' }]\n";
    for (const auto& [name, keys] : nodes) {
      const std::size_t number = addresses.try_emplace(name, addresses.size() + 1).first->second;
      text += fmt::format("[[node]]\nname = '{}'\naddress = '10.99.0.{}/16'\n{}\n", name, number, keys);
    }
    return run_kestrel({"fleet", directory.write_file("fleet.toml", text), "--json"});
  }

  EngineSettings load_node(std::string_view name) {
    return load_config(directory.get_path(fmt::format("nodes/{}/kestrel.toml", name))).value().engine;
  }

  static bool admits_peer(const EngineSettings& node, const EngineSettings& peer) {
    return node.trust_store->verify_certificate(peer.certificate->bytes, {}) &&
           can_be_peers(*node.certificate, *peer.certificate);
  }

  TemporaryDirectory directory;
  std::map<std::string, std::size_t> addresses;
};

TEST_F(FleetCertificateTest, NodeThatWasNotDeployedAgainAdmitsANewOneWithinPeers) {
  std::map<std::string, std::string> nodes = {{"post-1", "role = 'post'\npeers = []"},
                                              {"engine-1", "peers = 'post-*'"}};
  run_fleet(nodes);
  const EngineSettings post = load_node("post-1");
  const EngineSettings engine = load_node("engine-1");
  EXPECT_EQ(post.role, Role::kPost);
  EXPECT_EQ(post.peers.at(0).role, Role::kCrew);
  nodes["engine-2"] = "peers = 'post-*'";
  run_fleet(nodes);
  EXPECT_TRUE(admits_peer(post, load_node("engine-2")));
  EXPECT_FALSE(admits_peer(engine, load_node("engine-2")));
  EXPECT_EQ(load_node("engine-1").certificate, engine.certificate);
}

TEST_F(FleetCertificateTest, VehiclesWithoutAPathToEachOtherRelyOnTheirCertificates) {
  const std::string keys = "groups = '239.2.3.1'\n";
  const std::string radio =
      "links = [{ name = 'mesh', type = 'udp' }, { name = 'radio', type = 'serial', device = '/dev/ttyS0', baud = 9600 "
      "}]\n";
  std::map<std::string, std::string> nodes = {
      {"post", keys + "role = 'post'\nlinks = [{ name = 'mesh', type = 'udp', endpoint = '192.0.2.1' }]"},
      {"drone", keys + radio},
      {"pilot", keys + radio},
      {"engine", keys}};
  EXPECT_EQ(Json::parse(run_fleet(nodes).output)["warnings"], Json::array());
  EXPECT_EQ(load_node("post").peers.size(), 3);
  EXPECT_EQ(load_node("drone").peers.size(), 2);
  EXPECT_EQ(load_node("engine").peers.size(), 1);
  nodes["tender"] = "";
  EXPECT_EQ(Json::parse(run_fleet(nodes).output)["changed"], Json({"post", "tender"}));
}

TEST_F(FleetCertificateTest, LinksListTheEndpointsOfPosts) {
  const auto format_links = [](std::string_view endpoint) {
    return fmt::format("links = [{{ name = 'mesh', type = 'udp', endpoint = '{}' }}]", endpoint);
  };
  run_fleet({{"post", "role = 'post'\n" + format_links("192.0.2.1")}, {"engine", format_links("192.0.2.7")}});
  EXPECT_THAT(load_node("engine").links[0].post_endpoints, testing::ElementsAre(*parse_endpoint("192.0.2.1:7470")));
  EXPECT_TRUE(load_node("post").links[0].post_endpoints.empty());
}

TEST_F(FleetCertificateTest, RevokesEveryKeyThatLeavesButNoGuest) {
  run_fleet({{"post", ""}, {"removed", ""}, {"deleted", ""}, {"rekeyed", ""}});
  const std::vector<EngineSettings> old_nodes = {load_node("removed"), load_node("deleted"), load_node("rekeyed")};
  const Member guest = make_test_member("guest", 200);
  ASSERT_EQ(run_kestrel({"ca", "sign", "--directory", directory.get_path("nodes/ca"), "--name", "guest", "--address",
                         "10.99.0.200", "--role", "guest", "--public-key", encode_key(guest.public_key)})
                .exit_status,
            0);
  for (const char* path : {"nodes/deleted", "nodes/rekeyed"}) std::filesystem::remove_all(directory.get_path(path));
  EXPECT_EQ(Json::parse(run_fleet({{"post", ""}, {"rekeyed", ""}}).output)["new_policy_file"],
            directory.get_path("nodes/ca/policy"));
  const EngineSettings post = load_node("post");
  for (const EngineSettings& node : old_nodes) EXPECT_FALSE(admits_peer(post, node)) << node.name;
  EXPECT_TRUE(admits_peer(post, load_node("rekeyed")));
  EXPECT_FALSE(post.trust_store->is_revoked(guest));
}

TEST_F(FleetCertificateTest, ReplacesAKeyThatTheAuthorityHasRevoked) {
  run_fleet({{"post", ""}, {"drone", ""}});
  run_kestrel({"ca", "revoke", "--directory", directory.get_path("nodes/ca"), "drone"});
  EXPECT_EQ(Json::parse(run_fleet({{"post", ""}, {"drone", ""}}).output)["new_keys"], Json({"drone"}));
  EXPECT_TRUE(admits_peer(load_node("post"), load_node("drone")));
}

TEST_F(FleetCertificateTest, CertifiesAKeyThatWasMadeOnTheNode) {
  const std::string keys = fmt::format("public_key = '{}'", encode_key(derive_public_key(make_test_key(7))));
  ASSERT_EQ(run_fleet({{"post", ""}, {"drone", keys}}).exit_status, 0);
  EXPECT_FALSE(std::filesystem::exists(directory.get_path("nodes/drone/private.key")));
  directory.write_file("nodes/drone/private.key", encode_key(make_test_key(7)));
  EXPECT_TRUE(admits_peer(load_node("post"), load_node("drone")));

  EXPECT_THAT(run_fleet({{"post", keys}, {"drone", keys}}).error, HasSubstr("its own key"));
  EXPECT_THAT(run_fleet({{"post", keys}}).error, HasSubstr("is not the key of the node's public_key"));
  run_fleet({{"post", ""}});
  EXPECT_THAT(run_fleet({{"post", ""}, {"drone", keys}}).error, HasSubstr("is revoked"));
}

TEST_F(FleetCertificateTest, TheRunThatAddsCertificatesToAFleetKeepsItsTables) {
  const std::map<std::string, std::string> nodes = {{"post", "role = 'post'"}, {"engine", ""}, {"drone", ""}};
  run_fleet(nodes, "certificates = false");
  EXPECT_THAT(run_fleet(nodes).output, HasSubstr("keep their [[peer]] tables"));
  EXPECT_TRUE(load_node("engine").certificate);
  EXPECT_EQ(load_node("engine").peers.size(), 2);
  EXPECT_THAT(run_fleet(nodes).output, testing::Not(HasSubstr("keep their")));
  EXPECT_EQ(load_node("engine").peers.size(), 1);
}

TEST_F(FleetCertificateTest, WarnsThatARenameOrANewAuthorityChangesWhoMayCommand) {
  const std::string authority_path = directory.get_path("nodes/ca");
  run_fleet({{"post", "role = 'post'"}, {"drone-3", "role = 'drone'"}});
  run_kestrel({"ca", "restrict", "--directory", authority_path, "drone-3", "--from", "post"});
  std::filesystem::rename(directory.get_path("nodes/drone-3"), directory.get_path("nodes/drone-4"));
  const std::map<std::string, std::string> nodes = {{"post", "role = 'post'"}, {"drone-4", "role = 'drone'"}};
  EXPECT_THAT(run_fleet(nodes).output, HasSubstr("changes who may command"));
  std::filesystem::remove_all(authority_path);
  run_kestrel({"ca", "init", "--directory", authority_path});
  EXPECT_THAT(run_fleet(nodes).output, HasSubstr("the authority is new"));
  EXPECT_THAT(run_fleet(nodes).output, testing::Not(HasSubstr("the authority is new")));
}

TEST_F(FleetCertificateTest, DoesNotReplaceAMissingAuthority) {
  run_fleet({{"post", ""}});
  std::filesystem::remove_all(directory.get_path("nodes/ca"));
  EXPECT_THAT(run_fleet({{"post", ""}}).error, HasSubstr("has no authority; restore it"));
  EXPECT_FALSE(std::filesystem::exists(directory.get_path("nodes/ca")));
}

TEST_F(FleetCertificateTest, WritesNoAuthorityForAnInvalidFleetOrWithoutCertificates) {
  EXPECT_THAT(run_fleet({{"ca", ""}}).error, HasSubstr("would share its directory"));
  EXPECT_NE(run_fleet({{"post", "certificate_file = 'own.crt'"}}).exit_status, 0);
  EXPECT_EQ(run_fleet({{"post", ""}}, "certificates = false").exit_status, 0);
  EXPECT_FALSE(load_node("post").certificate);
  EXPECT_FALSE(std::filesystem::exists(directory.get_path("nodes/ca")));
}

}  // namespace
}  // namespace kestrel
