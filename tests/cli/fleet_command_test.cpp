#include <gmock/gmock.h>

#include "api/json.hpp"
#include "config/fleet.hpp"
#include "config/text_file.hpp"
#include "crypto/keys.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class FleetCommandTest : public testing::Test {
 protected:
  // Each entry is a node's name, and optionally further lines of its table. The address follows from the first letter.
  ProgramResult run_fleet(const std::vector<std::string_view>& nodes) {
    std::string text = "[defaults]\nstate_directory = \"state\"\nlinks = [{ name = \"mesh\", type = \"udp\" }]\n";
    for (std::string_view lines : nodes) {
      const std::string_view name = take_field(lines, '\n');
      text += fmt::format("[[node]]\nname = \"{}\"\naddress = \"10.99.0.{}/16\"\n{}\n", name, int{name[0]}, lines);
    }
    return run_kestrel({"fleet", directory.write_file("fleet.toml", text), "--json"});
  }

  Json generate_fleet(const std::vector<std::string_view>& nodes) {
    const ProgramResult result = run_fleet(nodes);
    EXPECT_EQ(result.exit_status, 0) << result.error;
    return Json::parse(result.output);
  }

  Result<Config> load_node(std::string_view name) {
    return load_config(directory.get_path(fmt::format("nodes/{}/kestrel.toml", name)));
  }

  std::vector<std::string> list_peer_names(std::string_view name) {
    std::vector<std::string> names;
    const Config config = load_node(name).value();
    names.reserve(config.engine.peers.size());
    for (const PeerSettings& peer : config.engine.peers) names.push_back(peer.name);
    return names;
  }

  Key read_public_key(std::string_view name) {
    return read_key_file(directory.get_path(fmt::format("nodes/{}/public.key", name))).value();
  }

  // Writes a node's directory as version 0.1.0 did.
  void write_old_node(std::string_view name, const std::vector<std::string_view>& peers) {
    std::string text(kGeneratedHeader);
    for (const std::string_view peer : peers) text += fmt::format("[[peer]]\nname = \"{}\"\n", peer);
    directory.write_file(fmt::format("nodes/{}/kestrel.toml", name), text);
    directory.write_file(fmt::format("nodes/{}/public.key", name), encode_key(create_public_key()));
  }

  Key create_public_key() { return derive_public_key(generate_private_key(random)); }

  TemporaryDirectory directory;
  SeededRandom random{1};
};

TEST_F(FleetCommandTest, ReturningNameGetsNewKey) {
  for (const bool has_private_key : {true, false}) {
    generate_fleet({"post", "drone"});
    const Key stolen_key = read_public_key("drone");
    if (!has_private_key) std::filesystem::remove(directory.get_path("nodes/drone/private.key"));
    EXPECT_EQ(generate_fleet({"post"})["revoked"], Json({"drone"}));
    EXPECT_EQ(generate_fleet({"post", "drone"})["new_keys"], Json({"drone"}));
    const Config post = load_node("post").value();
    EXPECT_TRUE(post.roster.revoked_keys.contains(stolen_key));
    EXPECT_NE(post.engine.peers.at(0).public_key, stolen_key);
    EXPECT_EQ(post.engine.peers.at(0).public_key, derive_public_key(load_node("drone")->engine.private_key));
    const std::string stolen_node = fmt::format("truck\npublic_key = \"{}\"", encode_key(stolen_key));
    EXPECT_THAT(run_fleet({"post", "drone", stolen_node}).error, HasSubstr("was revoked"));
  }
}

TEST_F(FleetCommandTest, ReplacedKeyIsRevoked) {
  generate_fleet({"post", "drone"});
  const Key old_key = read_public_key("drone");
  std::filesystem::remove_all(directory.get_path("nodes/drone"));
  generate_fleet({"post", "drone"});
  EXPECT_THAT(load_node("post")->roster.revoked_keys, ElementsAre(old_key));
}

TEST_F(FleetCommandTest, DirectoryWithoutRosterKeepsKeysAndRevocations) {
  write_old_node("stolen", {"post", "drone"});
  write_old_node("gone", {});
  write_old_node("post", {"drone"});
  write_old_node("drone", {"post"});
  const std::set<Key> revoked_keys = {read_public_key("stolen"), read_public_key("gone")};
  EXPECT_EQ(generate_fleet({"post", "drone", "stolen"})["new_keys"], Json({"stolen"}));
  EXPECT_EQ(load_node("stolen")->roster.revoked_keys, revoked_keys);
}

TEST_F(FleetCommandTest, VersionRisesOnlyWithContentAndNeverRestarts) {
  EXPECT_EQ(generate_fleet({"post", "drone"})["roster_version"], 1);
  EXPECT_EQ(generate_fleet({"post", "drone\n# A comment"})["roster_version"], 1);
  const Json summary = generate_fleet({"post", "drone", "engine"});
  EXPECT_EQ(summary["roster_version"], 2);
  EXPECT_EQ(summary["changed"], Json({"engine"}));
  const std::string operator_key = directory.read_file("nodes/operator.key");
  directory.write_file("nodes/operator.key", encode_key(create_public_key()));
  EXPECT_THAT(run_fleet({"post"}).error, HasSubstr("did not sign"));
  directory.write_file("nodes/operator.key", operator_key);
  std::filesystem::remove(directory.get_path("nodes/roster.toml"));
  EXPECT_THAT(run_fleet({"post"}).error, HasSubstr("holds the revoked keys"));
}

TEST_F(FleetCommandTest, ListedPublicKeyCreatesNoPrivateKey) {
  const Key key = create_public_key();
  generate_fleet({"post", fmt::format("mutual-aid\npublic_key = \"{}\"\nroles = \"operator\"", encode_key(key))});
  EXPECT_EQ(load_node("post")->engine.peers.at(0).public_key, key);
  EXPECT_FALSE(std::filesystem::exists(directory.get_path("nodes/mutual-aid/private.key")));
}

TEST_F(FleetCommandTest, VehicleJoinsWithItsKeyAndTheRoster) {
  const Key private_key = generate_private_key(random);
  directory.write_file("nodes/own/private.key", encode_key(private_key));
  const std::vector<std::string> arguments = {"roster", "join", directory.get_path("nodes/roster.toml"), "--directory",
                                              directory.get_path("nodes/own")};
  generate_fleet({"post"});
  EXPECT_THAT(run_kestrel(arguments).error, HasSubstr("does not list"));
  generate_fleet(
      {"post", fmt::format("guest\nmtu = 1300\npublic_key = \"{}\"", encode_key(derive_public_key(private_key)))});
  ASSERT_EQ(run_kestrel(arguments).exit_status, 0);
  EXPECT_EQ(directory.read_file("nodes/own/kestrel.toml"), directory.read_file("nodes/guest/kestrel.toml"));
  EXPECT_THAT(list_peer_names("own"), ElementsAre("post"));
  directory.write_file("nodes/own/kestrel.toml", "# Mine\n");
  EXPECT_THAT(run_kestrel(arguments).error, HasSubstr("was not generated"));
  generate_fleet({"post"});
  EXPECT_THAT(run_kestrel(arguments).error, HasSubstr("revokes"));
}

TEST_F(FleetCommandTest, RefusesContradictions) {
  const std::string key_line = fmt::format("\npublic_key = \"{}\"", encode_key(create_public_key()));
  const std::string radio = "\nlinks = [{ name = \"r\", type = \"serial\", device = \"/dev/ttyS0\", baud = 9600 }]";
  const std::pair<std::vector<std::string>, std::string> cases[] = {
      {{"a\nlan_prefixes = \"192.168.1.0/24\"", "b\nlan_prefixes = \"192.168.1.0/24\""}, "standby_prefixes"},
      {{"a\nlan_prefixes = \"192.168.1.0/24\"", "b\nstandby_prefixes = \"192.168.1.0/24\""}, "already used"},
      {{"a" + key_line, "b" + key_line}, "is the key of \"a\""},
      {{fmt::format("a\npublic_key = \"{}\"", encode_key({}))}, "not a usable public key"},
      {{"a\nlinks = [{ name = \"m\", type = \"udp\", allowance_bytes = 5 }]"}, "add metered = true"},
      {{"a\nroles = [\"pilot\"]"}, "protects nothing"},
      {{"a\ncommand_ports = 14550"}, "no node may send"},
      {{"a\nroles = [\"pliot\"]"}, "\"pilot\""},
      {{"a" + radio, "b" + radio, "c" + radio}, "reaches both \"b\" and \"c\""},
  };
  for (const auto& [nodes, expected_message] : cases) {
    EXPECT_THAT(run_fleet({nodes.begin(), nodes.end()}).error, HasSubstr(expected_message));
    EXPECT_FALSE(std::filesystem::exists(directory.get_path("nodes")));
  }
  generate_fleet({"a\nstandby_prefixes = \"10.99.1.1/32\"", "b\nstandby_prefixes = \"10.99.1.1/32\""});
}

TEST_F(FleetCommandTest, WarnsIfGroupMembersAreNotPeers) {
  const std::string keys = "\npeers = \"post\"\ngroups = \"239.2.3.1\"";
  EXPECT_THAT(generate_fleet({"post" + keys, "a" + keys, "b" + keys})["warnings"].dump(),
              HasSubstr("a and b are not peers"));
  EXPECT_EQ(generate_fleet({"post" + keys, "a" + keys})["warnings"], Json::array());
}

TEST_F(FleetCommandTest, NodeAcceptsOnlyItsOperatorsUnchangedRoster) {
  generate_fleet({"post", "drone"});
  const std::string roster = directory.read_file("nodes/roster.toml");
  std::string windows_text = "\xef\xbb\xbf";
  for (const char character : roster) windows_text += character == '\n' ? "\r\n" : std::string(1, character);
  directory.write_file("nodes/post/roster.toml", windows_text);
  EXPECT_THAT(list_peer_names("post"), ElementsAre("drone"));

  const std::string body = roster.substr(roster.find('\n') + 1);
  for (const auto& [text, expected_message] :
       {std::pair{body, "is not signed"},
        {roster + "# Edited\n", "was edited"},
        {sign_roster(body, OperatorKeys(Key{1}).signing_key), "not signed by operator_key"}}) {
    directory.write_file("nodes/post/roster.toml", text);
    EXPECT_THAT(load_node("post").error().message, HasSubstr(expected_message));
  }
}

TEST_F(FleetCommandTest, StoredRosterAndRevocationsOverrideOlderFiles) {
  generate_fleet({"post", "drone", "truck"});
  const std::string old_roster = directory.read_file("nodes/roster.toml");
  const auto format_peer = [](std::string_view name, const Key& key) {
    return fmt::format(
        "[[peer]]\nname = \"{0}\"\npublic_key = \"{1}\"\nallowed_ips = \"10.1.0.0/16\"\n"
        "paths = [{{ link = \"mesh\", endpoint = \"{0}.example.org\" }}]\n",
        name, encode_key(key));
  };
  const Key guest_key = create_public_key();
  const std::string static_peers = format_peer("truck", read_public_key("truck")) + format_peer("guest", guest_key);
  generate_fleet({"post", "drone", "engine"});
  directory.write_file("nodes/post/state/fleet/roster.toml", directory.read_file("nodes/roster.toml"));
  directory.write_file("nodes/post/roster.toml", old_roster);
  directory.write_file("nodes/post/kestrel.toml", directory.read_file("nodes/post/kestrel.toml") + static_peers);
  EXPECT_THAT(list_peer_names("post"), ElementsAre("guest", "drone", "engine"));
  EXPECT_THAT(load_node("post")->dns_endpoints, ElementsAre(DnsEndpoint{0, 0, "guest.example.org", 7470}));

  directory.write_file("nodes/post/state/fleet/roster.toml", "damaged");
  directory.write_file("nodes/post/state/fleet/revoked.keys", encode_key(read_public_key("truck")) + "\n");
  EXPECT_THAT(list_peer_names("post"), ElementsAre("guest", "drone"));
}

}  // namespace
}  // namespace kestrel
