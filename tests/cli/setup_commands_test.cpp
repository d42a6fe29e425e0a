// The subcommands that need no daemon.
#include <gmock/gmock.h>

#include "api/json.hpp"
#include "cli/text.hpp"
#include "config/config.hpp"
#include "crypto/keys.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kFleetFile = R"([defaults]
peers = "post-*"
groups = ["239.2.3.1"]
[[link]]
name = "mesh"
type = "udp"
interface = "mesh0"
port = 9000
[[rule]]
class = "command"
ports = 14550
[class.video]
deadline_ms = 300
[[node]]
name = "post-1"
address = "10.99.0.1/16"
links = [
  { name = "mesh", endpoint = "post.example.org" },
  { name = "radio", type = "serial", device = "/dev/ttyS0", baud = 57600 },
]
[[node]]
name = "engine-7"
address = "10.99.0.7/16"
lan_prefixes = "192.168.7.0/24"
lan = "eth0"
groups = "239.2.3.1"
links = [
  { name = "mesh", interface = "wlan1", endpoint = "192.168.10.7" },
  { name = "radio", type = "serial", device = "/dev/ttyUSB0", baud = 57600 },
]
)";
constexpr std::string_view kDroneTable =
    "[[node]]\nname = \"drone-1\"\naddress = \"10.99.0.9/16\"\nlinks = [{ name = \"mesh\" }]\n";

class SetupTest : public testing::Test {
 protected:
  ProgramResult run_fleet(std::string_view text) {
    return run_kestrel({"fleet", directory.write_file("fleet.toml", text), "--json"});
  }
  Config load_node(std::string_view name) {
    return load_config(directory.get_path(fmt::format("nodes/{}/kestrel.toml", name))).value();
  }

  TemporaryDirectory directory;
};

TEST(KeyCommandTest, DerivesPublicKeyOfRfc7748) {
  EXPECT_EQ(run_kestrel({"pubkey"}, "dwdtCnMYpX08FsFyUbJmRd9ML4frwJkqsXf7pR25LCo=\r\n").output,
            "hSDwCYkwp1R0i33ctD73Wg2/Og0mOBr066SpjqqbTmo=\n");
  const std::string key = run_kestrel({"genkey"}).output;
  EXPECT_NE(key, run_kestrel({"genkey"}).output);
  EXPECT_EQ(run_kestrel({"pubkey"}, key).exit_status, 0);
  EXPECT_EQ(run_kestrel({"pubkey"}, key + key).exit_status, kExitFailure);
}

TEST_F(SetupTest, RejectsInvalidUsage) {
  for (std::vector<std::string> arguments : {std::vector<std::string>{},
                                             {"statsu"},
                                             {"ping"},
                                             {"ping", "a", "--class", "bulk"},
                                             {"bulk"},
                                             {"bulk", "purge", ""},
                                             {"wait", "--timeout", "-1"},
                                             {"wait", "--timeout", "nan"}}) {
    arguments.insert(arguments.begin(), {"--socket", directory.get_path("absent.sock")});
    const ProgramResult result = run_kestrel(arguments);
    EXPECT_EQ(result.exit_status, kExitUsage) << testing::PrintToString(arguments);
    EXPECT_THAT(result.error, HasSubstr("--help"));
  }
  EXPECT_THAT(run_kestrel({"bulk", "purge", "--help"}).output, HasSubstr("--force"));
}

TEST(TextTest, EscapesWhatTerminalsInterpret) {
  EXPECT_EQ(escape_text("a\x1b[2J\r\n\xc2\x9b\xff"), R"(a\x1b[2J\r\n\x9b\xff)");
  EXPECT_EQ(escape_text("a\xe2\x80\xae"), R"(a\u202e)");  // NOLINT(misc-misleading-bidirectional)
  EXPECT_EQ(escape_text(R"(Löschzug "7" \)"), R"(Löschzug "7" \)");
  EXPECT_EQ(format_table({{"Lö", "x"}, {"abc", "y"}}, false), "Lö   x\nabc  y\n");
}

TEST(TextTest, ScreenCountsWrappedRowsButNotStyleCodes) {
  const std::string text = "\x1b[1;31mabcd\x1b[0m\nabcde\n\nlast\n";
  EXPECT_EQ(format_screen(text, 7, 4), "\x1b[H\x1b[1;31mabcd\x1b[0m\nabcde\x1b[K\n\x1b[K\nlast\n\x1b[J");
  EXPECT_THAT(format_screen(text, 5, 4), testing::EndsWith("abcde\x1b[K\n\x1b[J2 more lines in a larger window\n"));
}

TEST_F(SetupTest, InitCreatesPairThatLoadsAndNeverOverwrites) {
  const auto run_init = [&](const std::string& name, const std::string& address) {
    return run_kestrel(
        {"init", "--name", name, "--address", address, "--directory", directory.get_path("nodes/" + name)});
  };
  EXPECT_EQ(run_init("a", "10.99.0.300").exit_status, kExitFailure);
  EXPECT_FALSE(std::filesystem::exists(directory.get_path("nodes")));
  ASSERT_EQ(run_init("a", "10.99.0.1/16").exit_status, 0);
  const std::string text = directory.read_file("nodes/a/kestrel.toml") + run_init("b \"2\"", "10.99.0.2/16").output;
  const std::string path = directory.write_file("nodes/a/kestrel.toml", text);
  EXPECT_EQ(load_node("a").engine.peers.at(0).public_key, derive_public_key(load_node("b \"2\"").engine.private_key));
  EXPECT_EQ(std::filesystem::status(directory.get_path("nodes/a/private.key")).permissions(),
            static_cast<std::filesystem::perms>(0600));
  EXPECT_THAT(run_kestrel({"check", path}).output, HasSubstr("node a with 1 link, 1 peer and 0 rules"));

  EXPECT_EQ(run_init("a", "10.99.0.3/16").exit_status, kExitFailure);
  EXPECT_EQ(directory.read_file("nodes/a/kestrel.toml"), text);
  const std::string key = directory.read_file("nodes/a/private.key");
  std::filesystem::remove(path);
  EXPECT_EQ(run_init("a", "10.99.0.3/16").exit_status, 0);
  EXPECT_EQ(directory.read_file("nodes/a/private.key"), key);
}

TEST_F(SetupTest, CheckReportsErrorsOnStandardErrorAndAsJson) {
  const ProgramResult result = run_kestrel({"--json", "check", directory.write_file("a.toml", "[nod]\n")});
  EXPECT_EQ(result.exit_status, kExitFailure);
  EXPECT_THAT(result.error, HasSubstr("a.toml:1: nod: unknown key; did you mean \"node\"?"));
  EXPECT_EQ(Json::parse(result.output).at("error").get<std::string>() + "\n", result.error);
}

TEST_F(SetupTest, FleetGeneratesMatchingConfigurations) {
  const ProgramResult result = run_fleet(fmt::format("{}{}", kFleetFile, kDroneTable));
  ASSERT_EQ(result.exit_status, 0) << result.error;
  const Config post = load_node("post-1");
  const Config engine = load_node("engine-7");
  EXPECT_THAT(post.engine.peers, ElementsAre(PeerSettings{"engine-7",
                                                          derive_public_key(engine.engine.private_key),
                                                          {*parse_prefix("10.99.0.7"), *parse_prefix("192.168.7.0/24")},
                                                          {{"mesh", parse_endpoint("192.168.10.7:9000")}, {"radio"}}},
                                             PeerSettings{"drone-1",
                                                          derive_public_key(load_node("drone-1").engine.private_key),
                                                          {*parse_prefix("10.99.0.9")}}));
  EXPECT_EQ(engine.engine.peers.size(), 1);
  EXPECT_THAT(engine.dns_endpoints, ElementsAre(DnsEndpoint{0, 0, "post.example.org", 9000}));
  EXPECT_EQ(engine.links[0].interface, "wlan1");
  EXPECT_EQ(engine.node.lan_interface, "eth0");
  EXPECT_EQ(engine.engine.groups.size(), 1);
  EXPECT_EQ(engine.engine.rules.size(), 1);
  EXPECT_EQ(engine.engine.classes[to_index(TrafficClass::kVideo)].deadline, 300ms);
}

TEST_F(SetupTest, AddingAndRemovingVehicleKeepsKeys) {
  ASSERT_EQ(run_fleet(kFleetFile).exit_status, 0);
  const Config post = load_node("post-1");
  std::filesystem::remove(directory.get_path("nodes/engine-7/private.key"));  // As if moved to the vehicle.
  Json summary = Json::parse(run_fleet(fmt::format("{}{}", kFleetFile, kDroneTable)).output);
  EXPECT_EQ(summary["new_keys"], Json::array({"drone-1"}));
  EXPECT_EQ(summary["changed"], Json::array({"post-1", "drone-1"}));
  EXPECT_EQ(load_node("post-1").engine.private_key, post.engine.private_key);
  EXPECT_EQ(load_node("post-1").engine.peers.at(0), post.engine.peers.at(0));

  summary = Json::parse(run_fleet(kFleetFile).output);
  EXPECT_EQ(summary["revoked"], Json::array({"drone-1"}));
  EXPECT_EQ(load_node("post-1").engine.peers, post.engine.peers);
}

TEST_F(SetupTest, InvalidFleetNamesItsLineAndWritesNothing) {
  const std::pair<std::string, std::string> cases[] = {
      {"mtu = 1", "fleet.toml:31: node.mtu: 1 is out of range"},
      {"dashbord = \"127.0.0.1:1\"", "fleet.toml:31: node.dashbord: unknown key; did you mean \"dashboard\"?"},
      {"peers = \"psot-1\"", "fleet.toml:31: node.peers: \"psot-1\" matches no node"},
      {"[bulk]\nlifetime_s = \"long\"", "fleet.toml:32: bulk.lifetime_s: "},
      {"[class.vidoe]", "fleet.toml:31: class.vidoe: unknown key"},
      {"[[node]]\nname = \"..\"\naddress = \"10.99.0.8\"", "fleet.toml:32: node.name: "},
      {"[[node]]\nname = \"a\"\naddress = \"10.99.0.7\"",
       "fleet.toml:33: node.address: \"10.99.0.7\" is already used on line 23"},
      {"[[node]]\nname = \"a\"\naddress = \"10.99.0.8\"\nlinks = [{ name = \"mesh\", endpoint = \"1.2.3\" }]",
       "fleet.toml:34: peer.paths.endpoint: "},
  };
  for (const auto& [text, expected_message] : cases) {
    EXPECT_THAT(run_fleet(fmt::format("{}{}", kFleetFile, text)).error, HasSubstr(expected_message));
    EXPECT_FALSE(std::filesystem::exists(directory.get_path("nodes")));
  }
}

TEST_F(SetupTest, FleetKeepsFilesThatItDidNotWrite) {
  directory.write_file("nodes/post-1/kestrel.toml", "# Mine\n");
  EXPECT_THAT(run_fleet(kFleetFile).error, HasSubstr("was not generated"));
  directory.write_file("nodes/post-1/private.key", "damaged");
  EXPECT_THAT(run_fleet(kFleetFile).error, HasSubstr("private.key"));
  EXPECT_EQ(directory.read_file("nodes/post-1/kestrel.toml") + directory.read_file("nodes/post-1/private.key"),
            "# Mine\ndamaged");
}

TEST_F(SetupTest, GenkeyWarnsOnlyAboutWorldReadableOutputFile) {
  const auto run_genkey = [&](const std::string& mask) {
    return run_external_program(
               {"sh", "-c", R"(umask $1; "$0" genkey 2>&1 >"$2")", KESTREL_PROGRAM, mask, directory.get_path(mask)})
        .output;
  };
  EXPECT_THAT(run_genkey("022"), HasSubstr("mode 644"));
  EXPECT_EQ(run_genkey("077"), "");
}

}  // namespace
}  // namespace kestrel
