#include "config/config.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "../support/temporary_directory.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

std::string make_key(unsigned index) {
  return encode_key({static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(index >> 8), 1});
}

// Each table takes four lines.
constexpr std::string_view kNodeTable =
    "[node]\nname = \"engine-7\"\nprivate_key_file = \"private.key\"\naddress = \"10.99.0.7/16\"\n";
constexpr std::string_view kUdpLink = "[[link]]\nname = \"mesh\"\ntype = \"udp\"\ninterface = \"mesh0\"\n";

std::string format_serial_link(const std::string& name) {
  return fmt::format("[[link]]\nname = \"{0}\"\ntype = \"serial\"\ndevice = \"/dev/{0}\"\nbaud = 115200\n", name);
}

std::string format_peer(unsigned index, std::string_view paths = "") {
  return fmt::format(
      "[[peer]]\nname = \"peer-{}\"\npublic_key = \"{}\"\nallowed_ips = [\"10.99.{}.{}/32\"]\npaths = [{}]\n", index,
      make_key(index), index / 256, index % 256, paths);
}

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() { directory.write_file("private.key", make_key(60000) + "\n"); }

  Result<Config> load_text(std::string_view text) { return load_config(directory.write_file("node.toml", text)); }
  Result<Config> load_after_node(std::string_view text) { return load_text(fmt::format("{}{}", kNodeTable, text)); }

  TemporaryDirectory directory;
};

TEST_F(ConfigTest, AcceptsAGatewayPostThatNamesItsOwnAddress) {
  const Result<Config> config = load_after_node(fmt::format(
      "[[peer]]\nname = \"a\"\nrole = \"post\"\nallowed_ips = [\"0.0.0.0/0\", \"10.99.0.1\"]\npublic_key = \"{}\"",
      make_key(1)));
  EXPECT_TRUE(config) << config.error().message;
}

TEST_F(ConfigTest, AppliesDefaults) {
  const Config config = load_after_node(std::string(kUdpLink) + format_serial_link("radio")).value();
  EXPECT_EQ(config.node.interface, "kestrel0");
  EXPECT_EQ(config.node.control_socket, "/run/kestrel/kestrel.sock");
  EXPECT_EQ(config.node.private_key_file, directory.get_path("private.key"));
  EXPECT_FALSE(config.node.dashboard);
  EXPECT_EQ(encode_key(config.engine.private_key), make_key(60000));
  EXPECT_EQ(config.links[0].port, 7470);
  EXPECT_EQ(config.engine.links[0].rate_kbit, 0);
  EXPECT_DOUBLE_EQ(config.engine.links[1].rate_kbit, 92.16);
  EXPECT_EQ(config.engine.classes, EngineSettings().classes);
  EXPECT_EQ(config.bulk.lifetime, 600s);
  EXPECT_EQ(config.inbox_directory, "/var/lib/kestrel/inbox");
  EXPECT_TRUE(config.outbox_directory.empty());
}

TEST_F(ConfigTest, ReadsTheEndpointsOfPosts) {
  const Config config =
      load_after_node(fmt::format("{}posts = ['192.0.2.1', 'post.example.org:9000']", kUdpLink)).value();
  EXPECT_THAT(config.engine.links[0].post_endpoints, ElementsAre(*parse_endpoint("192.0.2.1:7470")));
  EXPECT_THAT(config.dns_posts, ElementsAre(DnsPost{0, "post.example.org", 9000}));
  EXPECT_THAT(load_after_node(fmt::format("{}posts = ['192.0.2.300']", kUdpLink)).error().message,
              testing::HasSubstr("is not an endpoint"));
  EXPECT_FALSE(load_after_node(format_serial_link("radio") + "posts = ['192.0.2.1']"));
}

TEST_F(ConfigTest, NodeWithADashboardConnectsToEveryIdlePeer) {
  EXPECT_EQ(load_after_node(kUdpLink).value().engine.idle_peer_count, 64U);
  EXPECT_GE(load_after_node(fmt::format("dashboard = '127.0.0.1:7471'\n{}", kUdpLink)).value().engine.idle_peer_count,
            100'000U);
}

TEST_F(ConfigTest, ReadsEveryKey) {
  const Config config = load_text(fmt::format(R"(
    [node]
    name = "Löschzug 7"
    private_key_file = "private.key"
    address = ["10.99.0.7/16", "fd00::7/64"]
    interface = "bond0"
    mtu = 1300
    state_directory = "/srv/state"
    control_socket = "/srv/control.sock"
    dashboard = "[::1]:7471"
    relay = false
    groups = "239.2.3.1"
    clock_error_ms = 2
    rekey_interval_s = 30
    idle_peers = 100
    congestion_control = false
    [[link]]
    name = "lte"
    type = "udp"
    interface = "wwan0"
    port = 9000
    gateway = "100.64.0.1"
    broadcast = "100.64.0.255"
    shared = false
    rate_kbit = 2000.5
    metered = true
    allowance_bytes = 5_000_000_000
    reset_day = 17
    [[link]]
    name = "radio"
    type = "serial"
    device = "/dev/ttyUSB0"
    baud = 57600
    rate_kbit = 32
    multipoint = true
    [[peer]]
    name = "post-1"
    public_key = "{}"
    allowed_ips = ["10.99.0.1", "192.168.50.0/24"]
    paths = [{{ link = "radio" }}, {{ link = "lte", endpoint = "post.example.org:9001" }}]
    [[peer]]
    name = "post-2"
    public_key = "{}"
    allowed_ips = "192.168.50.0/24"
    paths = [{{ link = "radio" }}, {{ link = "lte", endpoint = "2001:db8::2" }}]
    [[rule]]
    class = "video"
    protocol = "udp"
    ports = [5004, "5600-5609"]
    source_ports = "80"
    source = "10.99.0.7"
    destination = ["10.0.0.0/8"]
    dscp = 34
    priority = -2
    [class.video]
    deadline_ms = 1000
    min_parity_ratio = 0.25
    survive_link_loss = true
    [class.bulk]
    policy = "best"
    [bulk]
    max_bytes = 2e9
    lifetime_s = 2.5
    outbox_directory = "out"
    inbox_directory = "/srv/in"
  )",
                                              make_key(1), make_key(2)))
                            .value();
  EXPECT_EQ(config.node, (NodeConfig{{*parse_prefix("10.99.0.7/16"), *parse_prefix("fd00::7/64")},
                                     "bond0",
                                     1300,
                                     directory.get_path("private.key"),
                                     "/srv/state",
                                     "/srv/control.sock",
                                     parse_endpoint("[::1]:7471")}));
  const EngineSettings& engine = config.engine;
  EXPECT_EQ(engine.name, "Löschzug 7");
  EXPECT_EQ(engine.idle_peer_count, 100U);
  EXPECT_EQ(engine.max_pinned_peer_count, 100U);
  EXPECT_FALSE(engine.relays_traffic || engine.controls_congestion);
  EXPECT_EQ(engine.rekey_interval, 30s);
  EXPECT_EQ(engine.clock_error, 2ms);
  EXPECT_THAT(engine.groups, ElementsAre(GroupSettings{*parse_address("239.2.3.1")}));
  EXPECT_THAT(
      config.links,
      ElementsAre(LinkConfig{"lte", LinkType::kUdp, "wwan0", 9000, parse_address("100.64.0.1")},
                  LinkConfig{.name = "radio", .type = LinkType::kSerial, .device = "/dev/ttyUSB0", .baud = 57600}));
  EXPECT_THAT(engine.links, ElementsAre(LinkSettings{"lte",
                                                     LinkType::kUdp,
                                                     2000.5,
                                                     true,
                                                     false,
                                                     parse_endpoint("100.64.0.255:9000"),
                                                     false,
                                                     {},
                                                     "wwan0:9000",
                                                     {},
                                                     {},
                                                     {5'000'000'000, 17}},
                                        LinkSettings{"radio", LinkType::kSerial, 32, false, true}));
  EXPECT_EQ(engine.peers[0], (PeerSettings{"post-1",
                                           *decode_key(make_key(1)),
                                           {*parse_prefix("10.99.0.1/32"), *parse_prefix("192.168.50.0/24")},
                                           {{"radio"}, {"lte"}}}));
  EXPECT_THAT(config.dns_endpoints, ElementsAre(DnsEndpoint{0, 1, "post.example.org", 9001}));
  EXPECT_EQ(engine.peers[1].paths[1].endpoint, parse_endpoint("[2001:db8::2]:7470"));
  EXPECT_THAT(engine.rules, ElementsAre(Rule{TrafficClass::kVideo,
                                             17,
                                             {{5004, 5004}, {5600, 5609}},
                                             {{80, 80}},
                                             {*parse_prefix("10.99.0.7")},
                                             {*parse_prefix("10.0.0.0/8")},
                                             34,
                                             -2}));
  EXPECT_EQ(engine.classes[to_index(TrafficClass::kVideo)], (ClassSettings{Policy::kFec, 1s, 1s, 0.25, true}));
  EXPECT_EQ(engine.classes[to_index(TrafficClass::kBulk)].policy, Policy::kBest);
  EXPECT_EQ(config.bulk, (BulkSettings{2'000'000'000, 2500ms}));
  EXPECT_EQ(config.outbox_directory, directory.get_path("out"));
  EXPECT_EQ(config.inbox_directory, "/srv/in");
}

TEST_F(ConfigTest, ReportsLineKeyAndRemedy) {
  const std::string mesh(kUdpLink);
  const std::string mesh_path = R"({ link = "mesh", endpoint = "192.0.2.1" },)";
  std::string too_many_paths;
  for (std::size_t index = 0; index <= kMaxConfiguredPathsPerPeer; ++index) too_many_paths += mesh_path;
  const std::string own_key = encode_key(derive_public_key(*decode_key(make_key(60000))));
  const std::pair<std::string, std::string> cases[] = {
      {"interfce = \"a\"", ":5: node.interfce: unknown key; did you mean \"interface\"?"},
      {"zzz = 1", ":5: node.zzz: unknown key; use one of name, "},
      {"[[peer]]\nname = \"a\"\nallowed_ips = []\npublic_key = \"" + encode_key({}) + "\"",
       ":8: peer.public_key: is a low-order point"},
      {"mtu = 1279\ngroups = \"ff05::1\"", ":6: node.groups: has an IPv6 group; set mtu to at least 1280"},
      {"mtu = 1279\n[[peer]]\nname = \"a\"\nallowed_ips = \"fd99::1/128\"\npublic_key = \"" + make_key(1) + "\"",
       ":8: peer.allowed_ips: has an IPv6 prefix"},
      {"[[link]]\nname = \"a\"\ntype = \"udp\"\ninterface = \"kestrel0\"", ":8: link.interface: is the tunnel's own"},
      {"[[links]]", ":5: links: unknown key; did you mean \"link\"?"},
      {"\"\\u001b[2J\" = 1", R"(:5: node."\x1b[2J": unknown key)"},
      {"interface = kestrel0", ":5: interface: "},
      {"interface = \"a-name-of-16-byte\"", ":5: node.interface: "},
      {"mtu = 2001", ":5: node.mtu: 2001 is out of range; write an integer from 576 to 2000"},
      {"mtu = \"1400\"", ":5: node.mtu: is a string; write an integer from 576 to 2000, without quotes"},
      {"mtu = 1400.5", ":5: node.mtu: is a decimal number"},
      {"mtu = true", ":5: node.mtu: is a boolean"},
      {"relay = \"no\"", ":5: node.relay: is a string; write true or false"},
      {"clock_error_ms = 0", ":5: node.clock_error_ms: 0 is out of range"},
      {"min_delay_fraction = 0", ":5: node.min_delay_fraction: unknown key"},
      {"[bulk]\nlifetime_s = nan", ":6: bulk.lifetime_s: nan is out of range"},
      {"lan = \"kestrel0\"", ":5: node.lan: is the tunnel's own interface"},
      {"groups = [\n\"10.0.0.1\"]", ":6: node.groups: \"10.0.0.1\" is not a multicast address"},
      {"dashboard = \"7471\"", ":5: node.dashboard: "},
      {"state_directory = \"~/state\"", ":5: node.state_directory: "},
      {"control_socket = \"/" + std::string(107, 'a') + "\"",
       ":5: node.control_socket: the absolute path has 108 bytes"},
      {"[[link]]\nname = \"a\"", ":5: link.type: is missing; add type = "},
      {"[[link]]\nname = \"a\"\ntype = \"relay\"",
       ":7: link.type: \"relay\" is not a valid value; use one of udp, serial"},
      {"[[link]]\nname = \"../a\"\ntype = \"udp\"", ":6: link.name: "},
      {"[[link]]\nname = \"a\"\ntype = \"udp\"\ngateway = \"10.0.0.1\"",
       ":8: link.gateway: needs the link's interface"},
      {mesh + "baud = 9600", ":9: link.baud: applies only to a link with type = \"serial\"; remove it"},
      {mesh + "allowance_bytes = 1000", ":9: link.allowance_bytes: applies only to a link with metered = true"},
      {mesh + "metered = true\nreset_day = 32", ":10: link.reset_day: 32 is out of range"},
      {mesh + mesh + "port = 1", ":10: link.name: \"mesh\" is already used on line 6"},
      {mesh + "[[link]]\nname = \"any\"\ntype = \"udp\"", ":9: link.port: link \"mesh\" also uses port 7470"},
      {format_serial_link("radio") + "rate_kbit = 0", ":10: link.rate_kbit: 0 is out of range"},
      {mesh + format_peer(1, R"({ link = "mseh" })"),
       ":13: peer.paths.link: no [[link]] is named \"mseh\"; did you mean \"mesh\"?"},
      {mesh + format_peer(1, R"({ link = "mesh" })"), ":13: peer.paths.endpoint: is missing"},
      {mesh + format_peer(1, R"({ link = "mesh", endpoint = "192.168.1.300:7470" })"), ":13: peer.paths.endpoint: "},
      {mesh + format_peer(1, R"({ link = "mesh", endpoint = "post:65536" })"), ":13: peer.paths.endpoint: "},
      {mesh + format_peer(1, mesh_path + mesh_path), "keep one path to a peer on each link"},
      {mesh + format_peer(1, too_many_paths), ":13: peer.paths: has 13 paths; keep at most 12"},
      {format_serial_link("radio") + format_peer(1, R"({ link = "radio" })") + format_peer(2, R"({ link = "radio" })"),
       "set multipoint = true"},
      {"[[peer]]\nname = \"a\"\npublic_key = \"abc\"\nallowed_ips = []",
       ":7: peer.public_key: is not 44 base64 characters"},
      {"[[peer]]\nname = \"a\"\npublic_key = \"" + own_key + "\"\nallowed_ips = []",
       ":7: peer.public_key: is this node's own public key"},
      {format_peer(60000), ":7: peer.public_key: is this node's private key"},
      {format_peer(1) + "[[peer]]\nname = \"a\"\npublic_key = \"" + make_key(1) + "\"\nallowed_ips = []",
       "give each node its own key"},
      {"[[peer]]\nname = \"a\"\npublic_key = \"" + make_key(1) + "\"\nallowed_ips = [\"10.99.0.1/16\"]",
       ":8: peer.allowed_ips: \"10.99.0.1/16\" has host bits set; write \"10.99.0.0/16\""},
      {"[[peer]]\nname = \"a\"\nrole = \"post\"\nallowed_ips = \"0.0.0.0/0\"\npublic_key = \"" + make_key(1) + "\"",
       ":8: peer.allowed_ips: covers other nodes, which would get this peer's role"},
      {"[[rule]]\nclass = \"bulk\"", ":6: rule.class: "},
      {"[[rule]]\nclass = \"Video\"", "did you mean \"video\"?"},
      {"[[rule]]\nclass = \"video\"\nports = \"20-10\"", ":7: rule.ports: "},
      {"[[rule]]\nclass = \"video\"\nports = []", ":7: rule.ports: is an empty list"},
      {"[[rule]]\nclass = \"video\"\nprotocol = \"icmp\"\nports = 1", ":8: rule.ports: IP protocol 1 has no ports"},
      {"[[rule]]\nclass = \"video\"\npriority = 4", ":7: rule.priority: 4 is out of range"},
      {"[[rule]]\nclass = \"voice\"\nfallback_ports = 5700", ":7: rule.fallback_ports: applies only to UDP with"},
      {"[[rule]]\nclass = \"video\"\nfallback_ports = 5700", ":7: rule.fallback_ports: has 1 ports and `ports` has 0"},
      {"[[rule]]\nclass = \"video\"\nports = \"5600-5601\"\nfallback_ports = \"5601-5602\"",
       ":8: rule.fallback_ports: port 5601 occurs twice"},
      {"[class.video]\nmax_deadline_ms = 20001", ":6: class.video.max_deadline_ms: 20001 is out of range"},
      {"[class.video]\nmax_deadline_ms = 100",
       ":6: class.video.max_deadline_ms: 100 is below deadline_ms, which is 200"},
      {"[class.default]\ndeadline_ms = 100", ":6: class.default.deadline_ms: only command"},
      {"[class.voice]\nsurvive_link_loss = true", ":6: class.voice.survive_link_loss: applies only with policy"},
      {"[[bulk]]", ":5: bulk: is a list; write a table"},
      {"[bulk]\noutbox_directory = \"/var/lib/kestrel/inbox/a\"",
       ":6: bulk.outbox_directory: overlaps inbox_directory"},
      {"[bulk]\noutbox_directory = \".\"", ":6: bulk.outbox_directory: "},
  };
  for (const auto& [text, expected_message] : cases) {
    const auto config = load_after_node(text);
    ASSERT_FALSE(config) << text;
    EXPECT_THAT(config.error().message, testing::StartsWith(directory.get_path("node.toml") + ":"));
    EXPECT_THAT(config.error().message,
                testing::AllOf(HasSubstr(expected_message), HasSubstr("; "), Not(HasSubstr("\n"))))
        << text;
  }
}

TEST_F(ConfigTest, ReportsAllErrorsInOrderOfLine) {
  EXPECT_THAT(load_after_node("[bulk]\nmax_bytes = 0\n[[rule]]\nclas = \"voice\"").error().message,
              testing::MatchesRegex("[^\n]*:6: bulk.max_bytes[^\n]*\n[^\n]*:8: rule.clas: unknown key[^\n]*"));
}

TEST_F(ConfigTest, NeverQuotesPrivateKey) {
  directory.write_file("private.key", make_key(60000) + "x");
  const std::string message = load_after_node("").error().message;
  EXPECT_THAT(message, HasSubstr(":3: node.private_key_file: "));
  EXPECT_THAT(message, Not(HasSubstr(make_key(60000))));
}

TEST_F(ConfigTest, RefusesUnreadableAndEndlessFiles) {
  EXPECT_THAT(load_config(directory.get_path("absent")).error().message, HasSubstr("No such file"));
  EXPECT_THAT(load_config(directory.get_path("")).error().message, HasSubstr("Is a directory"));
  EXPECT_THAT(load_config("/dev/zero").error().message, HasSubstr("is larger than"));
}

TEST_F(ConfigTest, ReadsFilesAsEditorsSaveThem) {
  const auto encode_text = [](std::string_view text, std::string_view mark, std::string_view before,
                              std::string_view after) {
    std::string encoded(mark);
    for (const char character : text) {
      if (character == '\n') encoded += fmt::format("{}\r{}", before, after);
      encoded += fmt::format("{}{}{}", before, character, after);
    }
    return encoded;
  };
  constexpr std::string_view kZero("\0", 1);
  const std::string text = fmt::format("{}{}", kNodeTable, format_peer(1));
  const Config expected = load_text(text).value();
  for (const auto& [mark, before, after] : {std::array<std::string_view, 3>{"", "", ""},
                                            {"\xef\xbb\xbf", "", ""},
                                            {"\xff\xfe", "", kZero},
                                            {"\xfe\xff", kZero, ""}}) {
    directory.write_file("private.key", encode_text(make_key(60000) + "\n", mark, before, after));
    const Config config = load_text(encode_text(text, mark, before, after)).value();
    EXPECT_EQ(config.engine.private_key, expected.engine.private_key);
    EXPECT_EQ(config.engine.peers, expected.engine.peers);
    EXPECT_EQ(config.node, expected.node);
  }
  EXPECT_THAT(load_text(encode_text(text, "", "", kZero)).error().message, HasSubstr("save it as UTF-8"));
}

TEST_F(ConfigTest, LoadsHubWithSerialLinkForEachOfThousandPeers) {
  std::string text;
  for (unsigned index = 1; index <= 1000; ++index) {
    text += format_serial_link(fmt::format("radio-{}", index)) +
            format_peer(index, fmt::format("{{ link = \"radio-{}\" }}", index));
  }
  const Config config = load_after_node(text).value();
  EXPECT_EQ(config.links.size(), 1000);
  EXPECT_THAT(config.engine.peers.at(999).paths, ElementsAre(PathSettings{"radio-1000"}));
}

RC_GTEST_FIXTURE_PROP(ConfigTest, DamagedFileLoadsOrNamesItself, ()) {
  std::string text =
      fmt::format("{}{}{}", kNodeTable, kUdpLink, format_peer(1, R"({ link = "mesh", endpoint = "192.0.2.1" })"));
  const auto position = *rc::gen::inRange<std::size_t>(0, text.size()).as("position");
  text.replace(position, *rc::gen::inRange(0, 8),
               *rc::gen::element<std::string>("", "\n", "\"", "[", "=", "\xff", "0", "."));
  const auto config = load_text(text);
  if (!config) RC_ASSERT(config.error().message.starts_with(directory.get_path("node.toml") + ":"));
}

std::string repeat_text(std::string_view text, std::size_t count) {
  std::string result;
  for (; count > 0; --count) result += text;
  return result;
}

TEST_F(ConfigTest, RefusesStructuresThatWouldExhaustTheParser) {
  const std::string deep_key = repeat_text("a.", 100'000) + "a";
  for (const std::string& text : {deep_key + " = 1", "[" + deep_key + "]", repeat_text("'a' . ", 100'000) + "a = 1",
                                  R"(x = {y = """a"""", z = '\', )" + deep_key + " = 1}"}) {
    EXPECT_THAT(load_after_node(text).error().message, HasSubstr(":5: a key has more than 16 dotted parts"));
  }
  for (const std::string& text : {"groups = [" + repeat_text("1,", 2'000'000) + "]", repeat_text("[[a]]\n", 200'001)}) {
    EXPECT_THAT(load_after_node(text).error().message, HasSubstr("the file has more than"));
  }
  EXPECT_THAT(load_after_node("groups = [" + repeat_text("1,", 5000) + "]").error().message,
              HasSubstr("and at least 980 more errors"));
}

TEST_F(ConfigTest, AppliesNoLimitToStringsAndComments) {
  const std::string dots = repeat_text("a.", 40);
  EXPECT_TRUE(
      load_after_node(fmt::format("# it's {0}\nstate_directory = \"\\\"{0}\" # {0}\n[bulk]\n"
                                  "inbox_directory = '''\nb'{0}'''",
                                  dots)));
}

}  // namespace
}  // namespace kestrel
