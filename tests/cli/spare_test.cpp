// Which former keys of a name a new certificate replaces.
#include <gmock/gmock.h>

#include "../identity/test_authority.hpp"
#include "api/json.hpp"
#include "config/config.hpp"
#include "config/identity_files.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;

using KeyList = std::optional<std::vector<Key>>;

Key make_public_key(std::uint8_t number) { return make_test_member("", number).public_key; }

class SpareSigningTest : public testing::Test {
 protected:
  SpareSigningTest() { run_kestrel({"ca", "init", "--directory", directory_.get_path("ca")}); }

  KeyList sign_key(std::uint8_t number, const std::string& name, const std::string& option = "") {
    std::vector<std::string> arguments = {"ca",           "sign",
                                          "--directory",  directory_.get_path("ca"),
                                          "--name",       name,
                                          "--role",       "crew",
                                          "--address",    fmt::format("10.99.0.{}", number),
                                          "--public-key", encode_key(make_public_key(number))};
    if (!option.empty()) arguments.push_back(option);
    const ProgramResult result = run_kestrel(arguments);
    warnings_ = result.error;
    return read_certificates(directory_.write_file("node.crt", result.output)).value().at(0).replaced_keys;
  }

  TemporaryDirectory directory_;
  std::string warnings_;
};

TEST_F(SpareSigningTest, NewKeyIsASpareAndTheOperatorIsTold) {
  EXPECT_EQ(sign_key(1, "engine-1"), std::nullopt);
  EXPECT_EQ(warnings_, "");
  EXPECT_EQ(sign_key(2, "engine-1"), std::nullopt);
  EXPECT_THAT(warnings_, HasSubstr("gets the data that waits for the name's former key"));
  sign_key(1, "engine-9");
  EXPECT_THAT(warnings_, HasSubstr(encode_key(make_public_key(2)) + " is a spare for"));
  EXPECT_THAT(sign_key(2, "engine-1", "--no-spare"), Optional(IsEmpty()));
  EXPECT_THAT(sign_key(2, "engine-1"), Optional(IsEmpty()));
}

TEST_F(SpareSigningTest, KeyThatIsSignedAgainAsASpareListsTheFormerKey) {
  sign_key(1, "engine-1");
  sign_key(2, "engine-1", "--no-spare");
  EXPECT_THAT(sign_key(2, "engine-1", "--spare"), Optional(ElementsAre(make_public_key(1))));
}

TEST_F(SpareSigningTest, RenamedKeyIsASpareOnlyOnRequest) {
  sign_key(1, "post-1");
  sign_key(2, "spare-1");
  EXPECT_THAT(sign_key(2, "post-1"), Optional(IsEmpty()));
  EXPECT_THAT(warnings_, HasSubstr("with --spare"));
  EXPECT_THAT(sign_key(2, "post-1", "--spare"), Optional(ElementsAre(make_public_key(1))));
  EXPECT_THAT(sign_key(2, "post-1"), Optional(ElementsAre(make_public_key(1))));
}

TEST_F(SpareSigningTest, SpareOfAReusedNameReplacesOnlyItsLastHolders) {
  sign_key(1, "engine-7");
  sign_key(1, "engine-17");
  EXPECT_THAT(sign_key(2, "engine-7"), Optional(IsEmpty()));
  EXPECT_THAT(sign_key(3, "engine-7"), Optional(ElementsAre(make_public_key(2))));
  EXPECT_THAT(sign_key(4, "engine-7"), Optional(ElementsAre(make_public_key(2), make_public_key(3))));
}

class SpareFleetTest : public testing::Test {
 protected:
  // `nodes` has the number and the further keys of each name. Returns the warnings.
  std::string run_fleet(const std::map<std::string, std::pair<int, std::string>>& nodes) {
    std::string text =
        "[defaults]\nlinks = [{ name = 'mesh', type = 'udp' }]\n"
        "[[node]]\nname = 'post-1'\naddress = '10.99.0.1/16'\nrole = 'post'\n"
        "links = [{ name = 'mesh', type = 'udp', endpoint = '192.0.2.1' }]\n";
    for (const auto& [name, fields] : nodes) {
      text += fmt::format("[[node]]\nname = '{}'\naddress = '10.99.0.{}/16'\n{}\n", name, fields.first, fields.second);
    }
    return Json::parse(run_kestrel({"fleet", directory_.write_file("fleet.toml", text), "--json"}).output)
        .at("warnings")
        .dump();
  }

  Config load_node(const std::string& name) {
    return load_config(directory_.get_path("nodes/" + name + "/kestrel.toml")).value();
  }
  Key load_key(const std::string& name) { return load_node(name).engine.certificate->member.public_key; }

  // The post's [[peer]] table must have the list of the certificate.
  KeyList load_replaced_keys(const std::string& name) {
    KeyList keys = load_node(name).engine.certificate->replaced_keys;
    const BulkSettings settings = load_node("post-1").bulk;
    const auto table = settings.replaced_keys.find(load_key(name));
    EXPECT_EQ(table == settings.replaced_keys.end() ? KeyList() : table->second, keys);
    return keys;
  }

  void rename_node(const std::string& name, const std::string& new_name) {
    std::filesystem::remove_all(directory_.get_path("nodes/" + new_name));
    std::filesystem::rename(directory_.get_path("nodes/" + name), directory_.get_path("nodes/" + new_name));
  }

  TemporaryDirectory directory_;
};

TEST_F(SpareFleetTest, RenumberedNodeReplacesNoKeyAndItsSpareReplacesIt) {
  run_fleet({{"engine-7", {7, ""}}, {"engine-8", {8, ""}}});
  rename_node("engine-8", "engine-9");
  rename_node("engine-7", "engine-8");
  EXPECT_EQ(run_fleet({{"engine-8", {7, ""}}, {"engine-9", {8, ""}}}), "[]");
  EXPECT_THAT(load_replaced_keys("engine-8"), Optional(IsEmpty()));
  EXPECT_EQ(load_replaced_keys("engine-9"), std::nullopt);

  const Key lost_key = load_key("engine-8");
  std::filesystem::remove_all(directory_.get_path("nodes/engine-8"));
  run_fleet({{"engine-8", {7, ""}}, {"engine-9", {8, ""}}});
  EXPECT_THAT(load_replaced_keys("engine-8"), Optional(ElementsAre(lost_key)));
}

TEST_F(SpareFleetTest, RenamedNodeReplacesARemovedOneOnlyAsASpare) {
  run_fleet({{"engine-7", {7, ""}}, {"spare-1", {8, ""}}});
  const Key lost_key = load_key("engine-7");
  rename_node("spare-1", "engine-7");
  EXPECT_THAT(run_fleet({{"engine-7", {8, ""}}}), HasSubstr("spare = true"));
  EXPECT_THAT(load_replaced_keys("engine-7"), Optional(IsEmpty()));
  for (const char* keys : {"spare = true", "spare = true", ""}) {
    EXPECT_EQ(run_fleet({{"engine-7", {8, keys}}}), "[]");
    EXPECT_THAT(load_replaced_keys("engine-7"), Optional(ElementsAre(lost_key)));
  }
}

}  // namespace
}  // namespace kestrel
