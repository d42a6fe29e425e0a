// `kestrel fleet` and `kestrel check` accept valid files that cannot work together, and say what will not work.
#include <gmock/gmock.h>

#include "api/json.hpp"
#include "config/topology_checker.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TopologyWarningTest : public testing::Test {
 protected:
  // `links` has the entries of the node's list.
  void add_node(std::string_view name, std::string_view links, std::string_view other_keys = "") {
    text_ += fmt::format("[[node]]\nname = \"{}\"\naddress = \"10.99.0.{}/16\"\nlinks = [{}]\n{}\n", name,
                         ++node_count_, links, other_keys);
  }

  void disable_certificates() { text_.insert(0, "certificates = false\n"); }

  static std::string make_mesh_link(std::string_view endpoint) {
    return fmt::format(R"({{ name = "mesh", endpoint = "{}" }})", endpoint);
  }

  // Expects the same warnings from both commands.
  std::vector<std::string> list_warnings() {
    const std::string path = directory.write_file("fleet.toml", text_);
    const Json warnings = run_json({"check", path})["warnings"];
    EXPECT_EQ(run_json({"fleet", path})["warnings"], warnings);
    for (const std::string warning : warnings) {
      EXPECT_THAT(run_kestrel({"fleet", path}).output, HasSubstr("\nwarning: " + warning));
    }
    return warnings;
  }

  // Returns the last value that the command prints.
  static Json run_json(std::vector<std::string> arguments) {
    arguments.emplace_back("--json");
    const ProgramResult result = run_kestrel(arguments);
    EXPECT_EQ(result.exit_status, 0) << result.error;
    return Json::parse(result.output.substr(result.output.rfind('\n', result.output.size() - 2) + 1));
  }

  std::string get_config_path(std::string_view name) {
    return directory.get_path(fmt::format("nodes/{}/kestrel.toml", name));
  }

  static constexpr std::string_view kMesh = R"({ name = "mesh" })";
  TemporaryDirectory directory;

 private:
  std::string text_ = R"(link = [{ name = "mesh", type = "udp" }, { name = "lte", type = "udp", port = 7471 }])"
                      "\n";
  int node_count_ = 0;
};

TEST_F(TopologyWarningTest, StarWithOneEndpointOrARadioHasNoWarning) {
  constexpr std::string_view kRadio = R"({ name = "radio", type = "serial", device = "/dev/ttyUSB0", baud = 57600 })";
  add_node("post", fmt::format("{}, {}", make_mesh_link("post.example.org"), kRadio));
  add_node("engine", kMesh, "peers = \"post\"");
  add_node("drone", kRadio, "peers = \"post\"");
  EXPECT_THAT(list_warnings(), IsEmpty());
}

TEST_F(TopologyWarningTest, PeersWithoutAnEndpointOrACommonLinkAreNamed) {
  add_node("a", kMesh);
  add_node("b", kMesh);
  add_node("c", R"({ name = "lte", endpoint = "203.0.113.1" })");
  const std::vector<std::string> warnings = list_warnings();
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("peers cannot reach each other: a and b, a and c, b and c;")));
  EXPECT_EQ(run_json({"check", get_config_path("a"), get_config_path("b"), get_config_path("c")})["warnings"],
            warnings);
  Json single_result = run_json({"check", get_config_path("a")});
  EXPECT_THAT(single_result["warnings"], IsEmpty());
  EXPECT_EQ(single_result["peers_without_path"], Json({"b", "c"}));
  EXPECT_THAT(run_kestrel({"check", get_config_path("a")}).output, HasSubstr("no path leads to b, c"));
}

TEST_F(TopologyWarningTest, RouteNeedsRelaysThatForward) {
  add_node("a", kMesh, R"(peers = ["b", "c", "d", "e", "x"])");
  add_node("b", make_mesh_link("192.0.2.2"), R"(peers = ["c", "w"])");
  add_node("c", R"({ name = "mesh" }, { name = "lte", endpoint = "203.0.113.3" })", R"(peers = "d")");
  add_node("d", R"({ name = "lte" })", R"(peers = "e")");
  add_node("e", R"({ name = "lte", endpoint = "203.0.113.5" })", "peers = []");
  add_node("w", R"({ name = "mesh" }, { name = "lte", endpoint = "203.0.113.6" })", "peers = \"x\"\nrelay = false");
  add_node("x", R"({ name = "lte" })", "peers = []");
  EXPECT_THAT(list_warnings(), ElementsAre(HasSubstr("cannot reach each other: a and x;"),
                                           HasSubstr("only through a relay: a and c, a and d, a and e;")));
}

TEST_F(TopologyWarningTest, RouteHasAtMostSevenRelays) {
  add_node("n0", make_mesh_link("192.0.2.1"), R"(peers = ["n1", "n8", "n9"])");
  for (int index = 1; index < 10; ++index) {
    // n8 and n9 have no link in common with n0.
    const std::string links = index < 7 ? make_mesh_link(fmt::format("192.0.2.{}", index + 1))
                                        : fmt::format(R"({}{{ name = "lte", endpoint = "203.0.113.{}" }})",
                                                      index == 7 ? R"({ name = "mesh" }, )" : "", index);
    add_node(fmt::format("n{}", index), links, index < 9 ? fmt::format(R"(peers = "n{}")", index + 1) : "peers = []");
  }
  EXPECT_THAT(list_warnings(), ElementsAre(HasSubstr("cannot reach each other: n0 and n9;"),
                                           HasSubstr("only through a relay: n0 and n8;")));
}

TEST_F(TopologyWarningTest, GroupMembersWithCertificatesNeedNotBePeers) {
  add_node("post", make_mesh_link("192.0.2.1"), "role = \"post\"\ngroups = \"239.2.3.1\"");
  for (const char* name : {"a", "b"}) add_node(name, kMesh, "peers = \"post\"\ngroups = \"239.2.3.1\"");
  EXPECT_THAT(list_warnings(), IsEmpty());
}

TEST_F(TopologyWarningTest, GroupMembersThatAreNotPeersAreNamed) {
  disable_certificates();
  add_node("post", make_mesh_link("192.0.2.1"), "groups = \"239.2.3.1\"");
  for (const char* name : {"a", "b", "c", "d"}) add_node(name, kMesh, "peers = \"post\"\ngroups = \"239.2.3.1\"");
  add_node("e", kMesh, "peers = \"post\"");
  EXPECT_THAT(list_warnings(), ElementsAre(HasSubstr("group 239.2.3.1 are not peers, so they do not hear each other: "
                                                     "a and b, a and c, a and d, b and c, and 2 more;")));
}

TEST_F(TopologyWarningTest, PeerThatOnlyOneSideListsIsNamed) {
  add_node("a", make_mesh_link("192.0.2.1"), "peers = []");
  add_node("b", kMesh, "peers = []");
  list_warnings();
  const std::string path = directory.write_file(
      "nodes/b/edited.toml",
      fmt::format("[node]\nname = \"b\"\naddress = \"10.99.0.2/16\"\nprivate_key_file = \"private.key\"\n"
                  "[[peer]]\nname = \"a\"\nallowed_ips = []\npublic_key = {}\n",
                  run_json({"check", get_config_path("a")})["public_key"].dump()));
  EXPECT_THAT(run_json({"check", get_config_path("a"), path})["warnings"].dump(), HasSubstr("a lacks b"));
}

TEST_F(TopologyWarningTest, BroadcastEndpointIsNamed) {
  add_node("post", make_mesh_link("198.51.100.255"));
  add_node("engine", make_mesh_link("198.51.100.7"));
  const std::vector<std::string> warnings = list_warnings();
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("broadcast or multicast address: 198.51.100.255 of post on mesh;")));
  EXPECT_EQ(run_json({"check", get_config_path("engine")})["warnings"], warnings);
}

TEST(BroadcastEndpointTest, SubnetDecidesWhereItIsKnown) {
  const auto is_reported = [](const std::vector<const char*>& addresses, const char* local_prefix = "127.0.0.1/8") {
    Config config;
    for (const char* address : addresses) {
      config.engine.peers.push_back({.paths = {{"mesh", Endpoint{*parse_address(address), kDefaultUdpPort}}}});
    }
    TopologyChecker checker({*parse_prefix(local_prefix)});
    checker.add_node(config, {});
    return !checker.list_endpoint_warnings().empty();
  };
  EXPECT_TRUE(is_reported({"255.255.255.255"}));
  EXPECT_TRUE(is_reported({"ff02::1"}));
  EXPECT_TRUE(is_reported({"10.1.255.255", "10.1.0.1"}));
  EXPECT_TRUE(is_reported({"10.1.0.63"}, "10.1.0.1/26"));
  EXPECT_FALSE(is_reported({"10.1.0.255", "10.1.1.0"}));
  EXPECT_FALSE(is_reported({"10.1.0.255"}, "10.1.0.1/16"));
  EXPECT_FALSE(is_reported({"10.1.0.1"}, "10.1.0.0/31"));
}

}  // namespace
}  // namespace kestrel
