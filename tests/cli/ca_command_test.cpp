#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <future>

#include "../identity/test_authority.hpp"
#include "api/json.hpp"
#include "config/identity_files.hpp"
#include "config/text_file.hpp"
#include "engine/relay/node_tag.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

class CaCommandTest : public testing::Test {
 protected:
  CaCommandTest() { EXPECT_EQ(run_ca("init").exit_status, 0); }

  ProgramResult run_ca(const std::string& command, std::vector<std::string> arguments = {},
                       const std::string& name = "ca") {
    arguments.insert(arguments.begin(), {"ca", command, "--directory", directory.get_path(name)});
    return run_kestrel(arguments);
  }

  ProgramResult sign_member(const Member& member, std::vector<std::string> arguments = {},
                            const std::string& name = "ca") {
    arguments.insert(
        arguments.end(),
        {"--name", member.name, "--address", format_address(member.prefixes[0].address) + "/16", "--public-key",
         encode_key(member.public_key), "--role", std::string(get_role_name(*member.role))});
    return run_ca("sign", arguments, name);
  }

  // Writes the configuration of `engine`.
  std::string write_config(const std::string& certificate, std::string_view keys = "authority_files = 'ca/ca.crt'") {
    directory.write_file("private.key", encode_key(make_test_key(7)));
    directory.write_file("node.crt", certificate);
    return directory.write_file("kestrel.toml", fmt::format("[node]\nname = 'engine-7'\naddress = '10.99.0.7/16'\n"
                                                            "private_key_file = 'private.key'\ncertificate_file = "
                                                            "'node.crt'\n{}\n[[link]]\nname = 'mesh'\ntype = 'udp'\n",
                                                            keys));
  }

  TrustStore load_policy(const ProgramResult& result) {
    EXPECT_EQ(result.exit_status, 0) << result.error;
    TrustStore store({read_authority_file(directory.get_path("ca/ca.crt")).value()});
    EXPECT_TRUE(store.add_policy(read_policies(directory.write_file("next.policy", result.output))->at(0).bytes));
    return store;
  }

  TemporaryDirectory directory;
  Member engine = make_test_member("engine-7", 7);
  Member pilot = make_test_member("pilot-1", 2, Role::kPilot);
};

TEST_F(CaCommandTest, CertificateLoadsHoweverItsFilesWereSaved) {
  const std::string certificate = sign_member(engine).output;
  const std::string authority = read_text_file(directory.get_path("ca/ca.crt")).value();
  const auto encode_utf16 = [](const std::string& text) {
    std::string result = "\xff\xfe";
    for (const char character : text) result += {character, '\0'};
    return result;
  };
  const auto encode_for_windows = [](const std::string& text) {
    return "\xef\xbb\xbf" + boost::replace_all_copy(text + "\n\n", "\n", "\r\n");
  };
  for (const auto& encode :
       std::vector<std::function<std::string(const std::string&)>>{encode_utf16, encode_for_windows}) {
    directory.write_file("copy.crt", encode(authority));
    const Result<Config> config = load_config(write_config(encode(certificate), "authority_files = ['copy.crt']"));
    ASSERT_TRUE(config) << config.error().message;
    EXPECT_EQ(config->engine.certificate->member, engine);
    EXPECT_EQ(config->engine.role, Role::kCrew);
  }
}

TEST_F(CaCommandTest, CheckNamesEachMismatch) {
  const auto check = [&](const std::string& path) { return run_kestrel({"check", path}).error; };
  Member member = engine;
  member.name = "engine-8";
  EXPECT_THAT(check(write_config(sign_member(member).output)),
              HasSubstr(R"(:5: node.certificate_file: the certificate is for "engine-8")"));
  member = {engine.name, pilot.public_key, engine.prefixes, engine.role};
  EXPECT_THAT(check(write_config(sign_member(member).output)), HasSubstr("is for the public key"));
  member = {engine.name, engine.public_key, pilot.prefixes, engine.role};
  EXPECT_THAT(check(write_config(sign_member(member).output)), HasSubstr("lacks this node's address 10.99.0.7"));
  run_ca("init", {}, "other");
  EXPECT_THAT(check(write_config(sign_member(engine, {}, "other").output)), HasSubstr("not in authority_files"));

  const std::string certificate = sign_member(engine).output;
  EXPECT_THAT(check(write_config(certificate.substr(0, 100))), HasSubstr("truncated"));
  EXPECT_THAT(check(write_config("")), HasSubstr("holds 0 certificates"));
  EXPECT_THAT(check(write_config(certificate, "")), HasSubstr("authority_files"));
  EXPECT_THAT(check(write_config(certificate, "authority_files = []")), HasSubstr("list 1 to 8"));
  EXPECT_THAT(check(write_config(certificate, "authority_files = 'node.crt'")), HasSubstr("not an authority"));
  EXPECT_THAT(check(write_config(certificate, "authority_files = 'ca/ca.key'")), HasSubstr("holds a bare key"));
  EXPECT_THAT(check(write_config(certificate, "authority_files = 'ca/ca.crt'\nrole = 'post'")),
              HasSubstr("has the role crew"));
  directory.write_file("copy.crt", read_text_file(directory.get_path("ca/ca.crt")).value() + "roles = []\n");
  EXPECT_THAT(check(write_config(certificate, "authority_files = 'copy.crt'")), HasSubstr("is an empty list"));
}

TEST_F(CaCommandTest, ALimitOnTheRolesOfTheOwnAuthorityLeavesADroneADrone) {
  engine.role = Role::kDrone;
  directory.write_file("copy.crt", directory.read_file("ca/ca.crt") + "roles = ['guest']\n");
  const Config config = load_config(write_config(sign_member(engine).output, "authority_files = 'copy.crt'")).value();
  EXPECT_TRUE(config.engine.trust_store->restricts_commands(config.engine.certificate->member));
}

TEST_F(CaCommandTest, RevokedCertificateIsAWarningAndNoError) {
  const std::string certificate = sign_member(engine, {"--lifetime", "14d"}).output;
  run_ca("revoke", {"engine-7"});
  const ProgramResult result =
      run_kestrel({"check", write_config(certificate, "authority_files = 'ca/ca.crt'\npolicy_file = 'ca/policy'")});
  EXPECT_EQ(result.exit_status, 0) << result.error;
  EXPECT_THAT(result.output, HasSubstr("is revoked"));
}

TEST_F(CaCommandTest, EachPolicyHasEveryRevocationSoFarAndASpareTakesTheName) {
  sign_member(engine);
  sign_member(pilot);
  EXPECT_FALSE(load_policy(run_ca("revoke", {"engine-7"})).is_revoked(pilot));
  EXPECT_THAT(sign_member(engine).error, HasSubstr("is revoked"));
  const Member spare{engine.name, make_test_member("", 8).public_key, engine.prefixes, engine.role};
  EXPECT_EQ(sign_member(spare).error, "");

  const Member pinned = make_test_member("pinned", 9);
  const TrustStore store = load_policy(run_ca("revoke", {"pilot-1", "--public-key", encode_key(pinned.public_key)}));
  EXPECT_TRUE(store.is_revoked(engine) && store.is_revoked(pilot) && store.is_revoked(pinned));
  EXPECT_FALSE(store.is_revoked(spare));
  EXPECT_THAT(store.get_policies()[0]->revoked_tags,
              testing::ElementsAre(make_node_tag(engine.public_key), make_node_tag(pilot.public_key)));
  EXPECT_EQ(store.get_policies()[0]->version, 2);
  EXPECT_EQ(load_policy(run_ca("revoke", {"pilot-1"})).get_policies()[0]->version, 2);
}

TEST_F(CaCommandTest, RevokingANameLeavesANodeThatHasBeenRenamed) {
  Member renamed = engine;
  renamed.name = "engine-9";
  const Member successor = make_test_member(engine.name, 8);
  for (const Member& member : {engine, renamed, successor}) sign_member(member);
  const ProgramResult result = run_ca("revoke", {engine.name});
  EXPECT_THAT(result.error, HasSubstr("engine-9"));
  EXPECT_TRUE(load_policy(result).is_revoked(successor));
  EXPECT_FALSE(load_policy(result).is_revoked(renamed));

  renamed.name = "engine-10";
  sign_member(renamed);
  EXPECT_TRUE(load_policy(run_ca("revoke", {"engine-9"})).is_revoked(renamed));
}

TEST_F(CaCommandTest, RevocationOfAMistypedKeyWarns) {
  sign_member(engine);
  EXPECT_EQ(run_ca("revoke", {"--public-key", encode_key(engine.public_key)}).error, "");
  EXPECT_THAT(run_ca("revoke", {"--public-key", encode_key(pilot.public_key)}).error,
              HasSubstr("signed no certificate"));
}

TEST_F(CaCommandTest, OnlyAPostIsSignedUnderTheNameOfTheRole) {
  EXPECT_THAT(sign_member(make_test_member("post", 8, Role::kGuest)).error, HasSubstr("uploads"));
  EXPECT_EQ(sign_member(make_test_member("post", 8, Role::kPost)).exit_status, 0);
}

TEST_F(CaCommandTest, PolicyExistsBeforeAnyRevocation) {
  for (int run = 0; run < 2; ++run) EXPECT_EQ(load_policy(run_ca("policy")).get_policies()[0]->version, 1);
}

TEST_F(CaCommandTest, RestrictNarrowsAndClears) {
  const Member drone = make_test_member("drone-1", 3, Role::kDrone);
  EXPECT_FALSE(
      load_policy(run_ca("restrict", {"drone-*", "--from", "pilot-2", "post-*"})).permits_command(pilot, drone));
  EXPECT_THAT(run_ca("list").output, HasSubstr("drone-* accepts commands only from pilot-2, post-*"));
  EXPECT_TRUE(load_policy(run_ca("restrict", {"drone-*", "--clear"})).permits_command(pilot, drone));
}

TEST_F(CaCommandTest, RestrictWarnsOfARuleThatReplacesAnotherOrLeavesNobody) {
  for (const Member& member : {make_test_member("drone-1", 3, Role::kDrone), pilot, engine}) sign_member(member);
  EXPECT_EQ(run_ca("restrict", {"drone-*", "--from", "pilot-*"}).error, "");
  EXPECT_EQ(run_ca("restrict", {"drone-1", "--from", "pilot-1"}).error,
            "warning: for drone-1, the rule for \"drone-1\" replaces that for \"drone-*\" (--from pilot-*)\n");
  EXPECT_THAT(run_ca("restrict", {"*", "--from", "pilot-1"}).error, HasSubstr("replaces that for \"*\""));
  EXPECT_THAT(run_ca("restrict", {"drone-1", "--from", "engine-7"}).error, HasSubstr("a role that may command"));
}

TEST_F(CaCommandTest, ARestoredAuthorityLiftsNoRuleAndCanStillClearIt) {
  const Member drone = make_test_member("drone-1", 3, Role::kDrone);
  sign_member(engine);
  std::filesystem::copy(directory.get_path("ca"), directory.get_path("backup"));
  TrustStore store = load_policy(run_ca("restrict", {"drone-1", "--from", "post-*"}));
  const auto add_policy = [&](const ProgramResult& result) {
    ASSERT_TRUE(store.add_policy(load_policy(result).get_policies()[0]->bytes));
  };
  run_ca("policy", {}, "backup");
  add_policy(run_ca("revoke", {"engine-7"}, "backup"));
  EXPECT_TRUE(store.is_revoked(engine));
  EXPECT_FALSE(store.permits_command(pilot, drone));

  directory.write_file("backup/policy", directory.read_file("ca/policy") + directory.read_file("backup/policy"));
  add_policy(run_ca("restrict", {"drone-1", "--clear"}, "backup"));
  EXPECT_TRUE(store.permits_command(pilot, drone));
  EXPECT_EQ(store.get_policies().size(), 1);
}

TEST_F(CaCommandTest, ARepeatedRuleGetsALaterSerial) {
  const auto restrict_drone = [&] {
    return load_policy(run_ca("restrict", {"drone-1", "--from", "post-*"}))
        .get_policies()[0]
        ->command_rules.at(0)
        .serial;
  };
  const std::uint64_t first_serial = restrict_drone();
  EXPECT_GT(restrict_drone(), first_serial);
}

TEST_F(CaCommandTest, BadInputChangesNothing) {
  sign_member(engine);
  run_ca("init", {"--prefixes", "10.99.0.128/25", "--roles", "guest"}, "county");
  const std::string listing = run_ca("list").output;
  for (const ProgramResult& result :
       {run_ca("init"), run_ca("revoke"), run_ca("revoke", {"engine-7", "engine-8"}),
        run_ca("revoke", {"engine-7"}, "missing"), run_ca("restrict", {"drone-1"}),
        sign_member({"a/b", pilot.public_key, pilot.prefixes, pilot.role}),
        sign_member({"zero", Key{}, pilot.prefixes, pilot.role}), sign_member(pilot, {"--lifetime", "soon"}),
        sign_member(make_test_member("guest", 7, Role::kGuest), {}, "county"),
        sign_member(make_test_member("crew", 200), {}, "county")}) {
    EXPECT_NE(result.exit_status, 0);
    EXPECT_EQ(result.output, "");
    EXPECT_NE(result.error, "");
  }
  EXPECT_EQ(run_ca("list").output, listing);
  EXPECT_EQ(std::filesystem::status(directory.get_path("ca/ca.key")).permissions(), std::filesystem::perms{0600});
}

TEST_F(CaCommandTest, ConcurrentCommandsLoseNoCertificate) {
  std::vector<std::future<ProgramResult>> results;
  for (std::uint8_t number = 1; number <= 8; ++number) {
    results.push_back(std::async(std::launch::async, [this, number] {
      return run_external_program({KESTREL_PROGRAM, "ca", "sign", "--directory", directory.get_path("ca"), "--name",
                                   std::to_string(number), "--role", "crew", "--address",
                                   fmt::format("10.99.0.{}", number), "--public-key",
                                   encode_key(make_test_member("", number).public_key)});
    }));
  }
  for (auto& result : results) EXPECT_EQ(result.get().exit_status, 0);
  EXPECT_EQ(Json::parse(run_ca("list", {"--json"}).output)["certificates"].size(), 8);
}

}  // namespace
}  // namespace kestrel
