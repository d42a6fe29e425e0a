#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>

#include "api/json.hpp"
#include "config/config.hpp"
#include "config/fleet.hpp"
#include "config/text_file.hpp"
#include "crypto/keys.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

class FleetCommandTest : public testing::Test {
 protected:
  ProgramResult run_fleet(const std::vector<std::string>& names, bool is_json = true) {
    std::string text = "[defaults]\nlinks = [{ name = \"mesh\", type = \"udp\" }]\n";
    for (const std::string& name : names) {
      const std::size_t number = addresses.try_emplace(name, addresses.size() + 1).first->second;
      text += fmt::format("[[node]]\nname = \"{}\"\naddress = \"10.99.0.{}/16\"\n", name, number);
    }
    if (!is_json) return run_kestrel({"fleet", directory.write_file("fleet.toml", text)});
    return run_kestrel({"fleet", directory.write_file("fleet.toml", text), "--json"});
  }

  Json generate_fleet(const std::vector<std::string>& nodes) {
    const ProgramResult result = run_fleet(nodes);
    EXPECT_EQ(result.exit_status, 0) << result.error;
    return Json::parse(result.output);
  }

  Result<Config> load_node(std::string_view name) {
    return load_config(directory.get_path(fmt::format("nodes/{}/kestrel.toml", name)));
  }

  Key read_public_key(std::string_view name) {
    return read_key_file(directory.get_path(fmt::format("nodes/{}/public.key", name))).value();
  }

  TemporaryDirectory directory;
  std::map<std::string, std::size_t> addresses;
};

TEST_F(FleetCommandTest, ReturningNameGetsNewKey) {
  for (const bool has_private_key : {true, false}) {
    for (const bool has_revocation_file : {true, false}) {  // Version 0.1.0 wrote none.
      generate_fleet({"post", "drone", "engine"});
      const Key stolen_key = read_public_key("drone");
      if (!has_private_key) std::filesystem::remove(directory.get_path("nodes/drone/private.key"));
      EXPECT_EQ(generate_fleet({"post", "engine"})["revoked"][0], "drone");
      generate_fleet({"post", "engine", "truck"});
      if (!has_revocation_file) std::filesystem::remove(directory.get_path("nodes/revoked.keys"));
      EXPECT_EQ(generate_fleet({"post", "drone", "engine", "truck"})["new_keys"], Json({"drone"}));
      const Key trusted_key = load_node("post")->engine.peers.at(0).public_key;
      EXPECT_NE(trusted_key, stolen_key);
      EXPECT_EQ(trusted_key, derive_public_key(load_node("drone")->engine.private_key));
    }
  }
}

TEST_F(FleetCommandTest, RevokedKeyIsReplacedUnderAnotherName) {
  generate_fleet({"post", "drone"});
  generate_fleet({"post"});
  std::filesystem::rename(directory.get_path("nodes/drone"), directory.get_path("nodes/spare"));
  EXPECT_EQ(generate_fleet({"post", "spare"})["new_keys"], Json({"spare"}));
}

TEST_F(FleetCommandTest, RenamedNodesKeepTheirKeysWithoutARevocationFile) {
  for (const std::string old_name : {"post", "drone"}) {
    std::filesystem::remove_all(directory.get_path("nodes"));
    generate_fleet({"post", "drone", "stolen"});
    generate_fleet({"post", "drone"});
    std::filesystem::remove(directory.get_path("nodes/revoked.keys"));
    const Key key = read_public_key(old_name);
    std::filesystem::rename(directory.get_path("nodes/" + old_name), directory.get_path("nodes/renamed"));
    const std::string other_name = old_name == "post" ? "drone" : "post";
    EXPECT_EQ(generate_fleet({other_name, "renamed", "stolen"})["new_keys"], Json({"stolen"}));
    EXPECT_EQ(read_public_key("renamed"), key);
  }
}

TEST_F(FleetCommandTest, AcceptsItsOwnFilesWithCrlfLineEndings) {
  generate_fleet({"post", "drone", "truck"});
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.get_path("nodes"))) {
    if (!entry.is_regular_file()) continue;
    const std::string text = boost::replace_all_copy(read_text_file(entry.path()).value(), "\n", "\r\n");
    std::ofstream(entry.path()) << text;
  }
  EXPECT_EQ(generate_fleet({"post", "drone", "truck"})["changed"], Json::array());
  const Json result = generate_fleet({"post", "drone"});
  EXPECT_EQ(result["new_keys"], Json::array());
  EXPECT_EQ(result["revoked"], Json({"truck"}));
}

TEST_F(FleetCommandTest, AnOldCopyOfADirectoryRevokesNoKeyWithoutARevocationFile) {
  generate_fleet({"post", "drone"});
  std::filesystem::copy(directory.get_path("nodes/post"), directory.get_path("nodes/post.bak"));
  generate_fleet({"post", "drone", "truck"});
  std::filesystem::remove(directory.get_path("nodes/revoked.keys"));
  EXPECT_EQ(generate_fleet({"post", "drone", "truck"})["new_keys"], Json::array());
}

TEST_F(FleetCommandTest, ANodesPathIsNotResolvedOnTheGeneratingHost) {
  std::filesystem::create_directories(directory.get_path("data/fleet"));
  std::filesystem::create_directory_symlink("data/fleet", directory.get_path("link"));
  const ProgramResult result = run_kestrel({"fleet", directory.write_file("link/fleet.toml", R"(
[defaults]
links = [{ name = "mesh", type = "udp" }]
state_directory = "../state"
[[node]]
name = "post"
address = "10.99.0.1/16"
)")});
  EXPECT_EQ(result.exit_status, 0) << result.error;
}

TEST_F(FleetCommandTest, NewNameWithARemovedNodesAddressNeedsADirectory) {
  generate_fleet({"post", "drone"});
  const Key key = read_public_key("drone");
  addresses["scout"] = addresses["spare"] = addresses["drone"];
  const ProgramResult result = run_fleet({"post", "scout"}, false);
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.error, HasSubstr(R"(the new node "scout" has the address of the removed node "drone")"));
  EXPECT_EQ(load_node("post")->engine.peers.at(0).name, "drone");

  std::filesystem::rename(directory.get_path("nodes/drone"), directory.get_path("nodes/scout"));
  EXPECT_EQ(generate_fleet({"post", "scout"})["new_keys"], Json::array());
  EXPECT_EQ(load_node("post")->engine.peers.at(0).public_key, key);

  std::filesystem::create_directory(directory.get_path("nodes/spare"));
  EXPECT_EQ(generate_fleet({"post", "spare"})["revoked"], Json({"scout"}));
  EXPECT_NE(load_node("post")->engine.peers.at(0).public_key, key);

  // The directory of a retired node does not count.
  EXPECT_THAT(run_fleet({"post", "scout"}, false).error, HasSubstr(R"(the removed node "spare")"));
}

TEST_F(FleetCommandTest, CopyOfANodesDirectoryDoesNotRevokeItsKey) {
  generate_fleet({"post", "drone"});
  const Key key = read_public_key("drone");
  std::filesystem::copy(directory.get_path("nodes/drone"), directory.get_path("nodes/drone.bak"));
  for (int run = 0; run < 2; ++run) EXPECT_EQ(generate_fleet({"post", "drone"})["revoked"], Json::array());
  EXPECT_EQ(read_public_key("drone"), key);
}

TEST_F(FleetCommandTest, DamagedRevocationFileIsAnError) {
  generate_fleet({"post", "drone"});
  directory.write_file("nodes/revoked.keys", encode_key(read_public_key("drone")) + "\r\n\r\ndamaged\r\n");
  EXPECT_THAT(run_fleet({"post", "drone"}).error, HasSubstr("revoked.keys:3: "));
}

TEST_F(FleetCommandTest, NodeWithReplacedKeyIsListedAsChanged) {
  generate_fleet({"post", "drone"});
  for (const char* path : {"nodes/drone/private.key", "nodes/drone/public.key"}) {
    std::filesystem::remove(directory.get_path(path));
  }
  EXPECT_EQ(generate_fleet({"post", "drone"})["changed"], Json({"post", "drone"}));
  EXPECT_EQ(generate_fleet({"post", "drone"})["changed"], Json::array());
}

TEST_F(FleetCommandTest, RefusesFleetBeyondItsLimits) {
  const auto run_large_fleet = [&](int node_count, std::string_view peer_format) {
    std::string text;
    for (int index = 1; index <= node_count; ++index) {
      text += fmt::format("[[node]]\nname = \"n{}\"\naddress = \"10.99.{}.{}/16\"\npeers = \"{}\"\n", index,
                          index / 256, index % 256, fmt::format(fmt::runtime(peer_format), index));
    }
    return run_kestrel({"fleet", directory.write_file("fleet.toml", text)}).error;
  };
  EXPECT_THAT(run_large_fleet(10'001, "n1"), HasSubstr("use at most 10000"));
  EXPECT_THAT(run_large_fleet(1500, "*"), HasSubstr("over 1000000 pairs"));
  EXPECT_THAT(run_large_fleet(1001, "[n]{}"), HasSubstr("over 1000 different patterns"));
}

TEST_F(FleetCommandTest, NamesEveryChangedNode) {
  std::vector<std::string> names(53);
  for (std::size_t index = 0; index < names.size(); ++index) names[index] = fmt::format("engine-{:02}", index);
  const std::string output = run_fleet(names, /*is_json=*/false).output;
  for (const std::string& name : names) EXPECT_THAT(output.substr(output.find("changed")), HasSubstr(name));
}

}  // namespace
}  // namespace kestrel
