// The subcommands that talk to a daemon.
#include "../api/server_fixture.hpp"
#include "cli/diagnosis.hpp"
#include "cli/directory_diagnosis.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class DaemonCommandTest : public ServerFixture {
 protected:
  ProgramResult run_command(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"--socket", socket_path});
    return run_kestrel(std::move(arguments));
  }

  std::string write_config(std::string_view tables) {
    directory.write_file("private.key", run_kestrel({"genkey"}).output);
    std::filesystem::permissions(directory.get_path("private.key"), static_cast<std::filesystem::perms>(0644));
    return directory.write_file(
        "node.toml",
        fmt::format("[node]\nname = \"post-1\"\nprivate_key_file = \"private.key\"\naddress = \"127.0.0.1/8\"\n"
                    "state_directory = \"state\"\ncontrol_socket = \"run/kestrel.sock\"\n{}",
                    tables));
  }
};

TEST_F(DaemonCommandTest, StatusOfLargeFleetHasOneRowForEachPeerAndProblemsFirst) {
  const std::string text = run_command({"status"}).output;
  EXPECT_THAT(text, HasSubstr("post-1: 50 of 52 peers connected"));
  EXPECT_THAT(text, HasSubstr("drone-3: P1 cannot hold: only the satellite is alive"));
  EXPECT_THAT(text, HasSubstr("40%: the usable links are slower than the stream"));
  EXPECT_THAT(text, ContainsRegex("serial\ndrone-3 +P1 fails[^\n]*\nengine-7 +lost 42 s[^\n]*\nengine-9 +never "
                                  "heard[^\n]*\ndrone-2 +shedding[^\n]*\ndrone-4 +video stopped"));
  EXPECT_THAT(text, ContainsRegex(
                        "satellite +command, video +too slow for the deadline +drone-1, drone-2, drone-3 and 47 more"));
  EXPECT_THAT(text, HasSubstr("drone-4: video from it has stopped"));
  EXPECT_LT(std::ranges::count(text, '\n'), 110);
  EXPECT_THAT(run_command({"status", "--paths"}).output, ContainsRegex("engine-40 +radio-engine-40 +alive"));
  EXPECT_EQ(Json::parse(run_command({"status", "--json"}).output).at("peers").size(), 52);
}

TEST_F(DaemonCommandTest, StatusOfOnePeerGivesReasons) {
  EXPECT_THAT(run_command({"status", "drone-2"}).output,
              ContainsRegex("satellite +alive[^\n]*command, video: too slow for the deadline"));
  EXPECT_EQ(run_command({"status", "absent"}).error, "no peer is named \"absent\"\n");
}

TEST_F(DaemonCommandTest, EventsAreSelectedByAgeAndPrintedAsText) {
  const EventTime now = read_event_time();
  node.get_event_log().add_event({.time = now - 25h, .message = "old\x1b[2J"});
  node.get_event_log().add_event(
      {now - 80min, EventKind::kCleared, Topic::kPeer, "lost", Severity::kFailing, {"a", "b"}, {}, 16s});
  const std::string text = run_command({"events"}).output;
  EXPECT_THAT(
      text, ContainsRegex("daemon +old[^\n]*\n[-0-9]{10} [:0-9]{8} [-+][0-9]{4} +ended +a, b: lost .lasted 16 s.\n$"));
  EXPECT_THAT(text, testing::Not(HasSubstr("\x1b")));
  for (const auto& [since, count] : {std::pair{"90s", 0}, {"1h", 0}, {"1h30m", 1}, {"1d", 1}, {"36500d", 2}}) {
    EXPECT_EQ(std::ranges::count(run_command({"events", "--since", since, "--json"}).output, '\n'), count) << since;
  }
  for (const char* since : {"", "5", "h", "-1h", "1.5h", "1h ", "1w", "36501d", "99999999999999999999s"}) {
    EXPECT_EQ(run_command({"events", "--since", since}).exit_status, 2) << since;
  }
}

TEST_F(DaemonCommandTest, ControlCharactersNeverReachTerminal) {
  const std::string text = "a\x1b]0;title\x07\xc2\x9b\xff";
  node.modify_status([&](EngineStatus& engine) {
    engine.name = engine.peers[2].name = engine.peers[2].command_warning = engine.peers[1].streams[0].shed_reason =
        engine.links[0].name = text;
  });
  for (const std::vector<std::string>& arguments : {std::vector<std::string>{"status"},
                                                    {"status", "--json"},
                                                    {"status", "--paths"},
                                                    {"status", text},
                                                    {"doctor", text},
                                                    {text},
                                                    {"completion", "--words", "--", "kestrel", "ping"}}) {
    const ProgramResult result = run_command(arguments);
    EXPECT_THAT(result.output + result.error, HasSubstr("]0;title"));
    EXPECT_EQ((result.output + result.error).find_first_of("\x1b\x07\x9b"), std::string::npos) << arguments[0];
  }
}

TEST_F(DaemonCommandTest, PingSucceedsOnlyWithReplies) {
  ProgramResult result =
      run_command({"ping", "drone-1", "--class", "voice", "--link", "satellite", "-c", "2", "-i", "0.01"});
  EXPECT_EQ(result.exit_status, 0);
  EXPECT_THAT(result.output, HasSubstr("reply from drone-1 on satellite in 21.0 ms\n2 of 2 answered"));
  result = run_command({"ping", "drone-1", "--link", "lte", "-c", "1", "--timeout", "0.01", "--json"});
  EXPECT_EQ(result.exit_status, kExitFailure);
  EXPECT_EQ(result.output, "{\"error\":\"no reply within 10 ms\"}\n{\"sent\":1,\"answered\":0}\n");
  EXPECT_THAT(run_command({"ping", "absent"}).error, HasSubstr("no peer is named"));
}

TEST_F(DaemonCommandTest, PingNeverReportsAnAvoidedLinkAsSilent) {
  // The fake's round trip is 20 ms plus the index of the class.
  EXPECT_THAT(run_command({"ping", "drone-1", "--link", "satellite", "-c", "1"}).output, HasSubstr("in 24.0 ms"));
  EXPECT_THAT(run_command({"ping", "drone-1", "--link", "mesh", "-c", "1"}).output, HasSubstr("in 20.0 ms"));
  EXPECT_THAT(run_command({"ping", "drone-1", "--link", "satellite", "--class", "command", "-c", "1"}).output,
              HasSubstr("the link is alive, but the class command does not use it: too slow"));
}

TEST_F(DaemonCommandTest, StatusGivesTheAgeOfAnIdlePeer) {
  node.modify_status([](EngineStatus& engine) {
    engine.peers = {{.name = "heard", .silence = 42s, .is_idle = true}, {.name = "unheard", .is_idle = true}};
  });
  const std::string text = run_command({"status"}).output;
  EXPECT_THAT(text, ContainsRegex("heard +idle 42 s"));
  EXPECT_THAT(text, ContainsRegex("unheard +idle, never heard"));
}

// No look-up ends, so a command that awaited each would take ten times the client's default timeout.
TEST_F(DaemonCommandTest, WaitDoesNotAwaitTheLookupsOfUnmetNames) {
  node.modify_status([](EngineStatus& engine) {
    engine.certificate = Certificate{};
    engine.trust_store = std::make_shared<const TrustStore>(std::vector<Authority>{});
  });
  server.reset();
  server = ApiServer::start({.control_socket = socket_path,
                             .has_peer = [](const std::string&) { return false; },
                             .look_up_peer = [](const std::string&, const std::function<void()>&) {}},
                            node, node, bulk.get())
               .value();
  std::vector<std::string> arguments = {"wait", "--timeout", "0.01"};
  for (int index = 0; index < 10; ++index) arguments.push_back("unmet-" + std::to_string(index));
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_THAT(run_command(arguments).error, HasSubstr("not connected: unmet-0"));
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, kTestTimeout);
}

TEST_F(DaemonCommandTest, WaitNamesWhatIsPending) {
  EXPECT_EQ(run_command({"wait", "drone-1", "--bulk"}).exit_status, 0);
  EXPECT_THAT(run_command({"wait", "--all", "--timeout", "0.01"}).error,
              HasSubstr("not connected: engine-7, engine-9"));
  EXPECT_THAT(run_command({"wait", "absent"}).error, HasSubstr("no peer is named"));
  send_request("POST", "/v1/outbox/drone-1/logs");
  EXPECT_THAT(run_command({"wait", "--bulk", "--timeout", "0.01"}).error, HasSubstr("1 message not delivered"));

  server.reset();
  const std::jthread starter([this] {
    std::this_thread::sleep_for(50ms);
    start_server();
  });
  EXPECT_EQ(run_command({"wait"}).output, "ready\n");
}

TEST_F(DaemonCommandTest, WaitCountsTheMessagesForAFormerKeyOfTheName) {
  bulk->update_settings({}, {{PeerId{8}, "drone-1", Key{8}}});
  send_request("POST", "/v1/outbox/drone-1/logs");
  bulk->update_settings({}, {{PeerId{9}, "drone-1", Key{9}, false, true, std::vector<Key>()}});
  ASSERT_THAT(run_command({"bulk", "list"}).output, HasSubstr("drone-1~1"));
  EXPECT_THAT(run_command({"wait", "drone-1", "--bulk", "--timeout", "0.01"}).error,
              HasSubstr("1 message not delivered"));
}

TEST_F(DaemonCommandTest, WaitFailsAfterTheStoreLosesAMessage) {
  send_request("POST", "/v1/outbox/drone-1/logs");
  std::filesystem::remove_all(directory.get_path("bulk"));
  std::ignore = bulk->list_streams();
  EXPECT_THAT(run_command({"wait", "--bulk", "--timeout", "30"}).error, HasSubstr("at least 1 message lost"));
}

TEST_F(DaemonCommandTest, PurgeNeedsForceForUnexpiredMessages) {
  send_request("POST", "/v1/outbox/drone-1/a%26b", "text");
  EXPECT_THAT(run_command({"bulk", "list"}).output, ContainsRegex("drone-1 +a&b +1 .4 B."));
  EXPECT_THAT(run_command({"bulk", "list", "drone-1", "a&b"}).output, HasSubstr("stored, expires in"));
  EXPECT_EQ(run_command({"bulk", "retry"}).output, "0 messages queued again\n");
  EXPECT_EQ(run_command({"bulk", "purge"}).output, "0 messages purged\n");
  EXPECT_THAT(run_command({"bulk", "purge", "--state", "any"}).error, HasSubstr("--force"));
  EXPECT_THAT(run_command({"bulk", "purge", "--inbox", "--force"}).error, HasSubstr("--state any"));
  EXPECT_EQ(run_command({"bulk", "purge", "drone-1", "--state", "stored", "--force", "--json"}).output,
            "{\"count\":1}\n");
}

TEST_F(DaemonCommandTest, RedirectGivesTheMessagesOfARemovedPeerToAnother) {
  send_request("POST", "/v1/outbox/drone-1/logs", "text");
  EXPECT_THAT(run_command({"bulk", "redirect", "drone-1", "drone-1"}).error, HasSubstr("remove it first"));
  bulk->update_settings({}, {{PeerId{9}, "drone-9", Key{9}}});
  EXPECT_THAT(run_command({"completion", "--words", "--", "kestrel", "bulk", "redirect"}).output, HasSubstr("drone-1"));
  EXPECT_THAT(run_command({"bulk", "redirect", "drone-1", "absent"}).error, HasSubstr("no peer is named"));
  EXPECT_THAT(run_command({"bulk", "redirect", "drone-1", ""}).error, HasSubstr("required"));
  EXPECT_THAT(run_command({"bulk", "redirect", "drone-1", "drone-9"}).output, HasSubstr("1 message redirected"));
  EXPECT_THAT(run_command({"bulk", "list"}).output, ContainsRegex("drone-9 +logs +1 .4 B."));
}

TEST_F(DaemonCommandTest, DoctorGivesRemedyForEachProblem) {
  const std::string path = write_config(R"(
    [[link]]
    name = "mesh"
    type = "udp"
    interface = "absent0"
    [[link]]
    name = "radio"
    type = "serial"
    device = "node.toml"
    baud = 9600)");
  const ProgramResult result = run_kestrel({"doctor", path, "--json"});
  EXPECT_EQ(result.exit_status, kExitFailure);
  const Json findings = Json::parse(result.output).at("findings");
  for (const Json& finding : findings) EXPECT_EQ(finding.at("remedy") == "", finding.at("state") == "ok") << finding;
  for (const char* text : {"chmod 600", "absent0 does not exist", "is not a serial port", "engine-7: contact lost",
                           "P1 cannot hold", "SIGHUP"}) {
    EXPECT_THAT(result.output, HasSubstr(text));
  }
  server.reset();
  EXPECT_THAT(run_kestrel({"doctor", path}).output, ContainsRegex("failing +daemon[^\n]*start kestreld"));
}

TEST_F(DaemonCommandTest, DoctorFindsStrictFilterAndDivertedRoute) {
  Config config = load_config(write_config("[[link]]\nname = \"lte\"\ntype = \"udp\"\ninterface = \"wwan0\"")).value();
  const auto get_filter_state = [&] {
    const Findings findings = diagnose_host(config, directory.get_path("sys"));
    return std::ranges::find(findings, "rp_filter", &Finding::check)->state;
  };
  directory.write_file("sys/net/ipv4/conf/wwan0/rp_filter", "1\n");
  EXPECT_EQ(get_filter_state(), "warning");
  directory.write_file("sys/net/ipv4/conf/all/rp_filter", "2\n");
  EXPECT_EQ(get_filter_state(), "ok");

  // The loopback interface plays the tunnel.
  config.engine.peers.push_back({.allowed_ips = {*parse_prefix("127.0.5.0/24")}});
  EXPECT_EQ(diagnose_routes(config).at(0).state, "ok");
  config.node.addresses = {*parse_prefix("10.99.0.1/16")};
  EXPECT_THAT(diagnose_routes(config).at(0).message, HasSubstr("not routed to kestrel0: 127.0.5.0/24"));
  const Json listed_peer = {{"name", config.engine.peers[0].name}};
  EXPECT_EQ(diagnose_routes(remove_inactive_peers(config, {{"peers", Json::array({listed_peer})}})).at(0).state,
            "failing");
  EXPECT_EQ(diagnose_routes(remove_inactive_peers(config, {{"peers", Json::array()}})).at(0).state, "ok");
}

TEST_F(DaemonCommandTest, DoctorAcceptsStandbyAddressAndLan) {
  Config config = load_config(write_config("")).value();
  config.node.addresses = {*parse_prefix("10.99.0.1/16")};
  config.engine.peers.push_back({.allowed_ips = {*parse_prefix("127.0.0.1/32"), *parse_prefix("127.0.0.0/8")}});
  const Findings findings = diagnose_routes(config);
  EXPECT_EQ(std::ranges::count(findings, "ok", &Finding::state), std::ssize(findings));
  EXPECT_THAT(findings.back().message, HasSubstr("also serves 127.0.0.1/32"));
}

TEST_F(DaemonCommandTest, DoctorNamesAPeerThatNoPacketCanReach) {
  Config config = load_config(write_config("")).value();
  config.node.addresses = {*parse_prefix("127.0.0.1/8")};  // The loopback interface plays the tunnel.
  config.engine.peers = {{.name = "post", .allowed_ips = {*parse_prefix("127.0.0.1/32")}}};
  EXPECT_EQ(diagnose_routes(config).at(0).state, "failing");
  EXPECT_THAT(diagnose_routes(config).at(0).message, HasSubstr("post"));
  config.engine.peers[0].allowed_ips.push_back(*parse_prefix("127.0.0.2/32"));
  EXPECT_EQ(diagnose_routes(config).at(0).state, "ok");
  config.engine.peers[0].allowed_ips.push_back(*parse_prefix("fd99::1/128"));
  EXPECT_THAT(diagnose_routes(config).at(0).message, HasSubstr("no overlay address of the family of fd99::1/128"));
  config.engine.peers[0].allowed_ips.clear();
  EXPECT_THAT(diagnose_routes(config).back().message, HasSubstr("no allowed_ips: post"));
}

TEST_F(DaemonCommandTest, DoctorFindsDisabledForwardingAndIgnoredRoutes) {
  const Config config = load_config(write_config("groups = \"239.2.3.1\"\nlan = \"eth0\"")).value();
  const auto get_state = [&](const std::string& check, const std::string& sysctl, const std::string& value) {
    directory.write_file("sys/net/" + sysctl, value);
    const Findings findings = diagnose_host(config, directory.get_path("sys"));
    return std::ranges::find(findings, check, &Finding::check)->state;
  };
  EXPECT_EQ(get_state("forwarding", "ipv4/ip_forward", "0\n"), "warning");
  EXPECT_EQ(get_state("forwarding", "ipv4/ip_forward", "1\n"), "ok");
  // The tunnel's interface does not exist yet.
  EXPECT_EQ(get_state("leaks", "ipv6/conf/all/ignore_routes_with_linkdown", "0\n"), "failing");
  EXPECT_EQ(get_state("leaks", "ipv6/conf/kestrel0/ignore_routes_with_linkdown", "0\n"), "ok");
  EXPECT_EQ(get_state("leaks", "ipv6/conf/kestrel0/ignore_routes_with_linkdown", "1\n"), "failing");
}

TEST_F(DaemonCommandTest, DoctorFindsDirectoryThatDaemonUserCannotWrite) {
  Config config =
      load_config(write_config("[bulk]\ninbox_directory = \"inbox\"\noutbox_directory = \"outbox\"")).value();
  config.engine.peers.push_back({.name = "drone-1"});
  // The daemon's file system is a tree in which the test controls the mode of every directory.
  const DaemonProcess process{
      .user_id = getuid() + 1, .root_directory = directory.get_path("root"), .group_ids = {getgid()}};
  const auto set_mode = [&](const std::filesystem::path& path, int mode) {
    const std::filesystem::path daemon_path = process.root_directory / weakly_canonical(path).relative_path();
    std::filesystem::create_directories(daemon_path);
    std::filesystem::permissions(daemon_path, static_cast<std::filesystem::perms>(mode));
  };
  for (auto path = config.inbox_directory.parent_path(); path.has_relative_path(); path = path.parent_path()) {
    set_mode(path, 0755);
  }
  const auto get_message = [&] { return diagnose_directories(config, process).at(0).message; };
  EXPECT_THAT(get_message(), HasSubstr("inbox\": user"));
  set_mode(config.inbox_directory, 0770);
  EXPECT_THAT(get_message(), HasSubstr("outbox\": user"));
  set_mode(config.outbox_directory, 0755);
  EXPECT_EQ(diagnose_directories(config, process).at(0).state, "ok");
  set_mode(config.outbox_directory / "drone-1", 0755);
  EXPECT_THAT(get_message(), HasSubstr("outbox/drone-1\": user"));
  set_mode(config.outbox_directory / "drone-1", 0777);
  EXPECT_EQ(diagnose_directories(config, process).at(0).state, "ok");
  set_mode(config.outbox_directory, 0700);
  EXPECT_THAT(get_message(), HasSubstr("outbox/drone-1\": user"));
}

TEST_F(DaemonCommandTest, BashCompletesCommandsOptionsAndQuotedPeers) {
  node.modify_status([](EngineStatus& engine) { engine.peers[0].name = "x $(y)"; });
  const auto complete_words = [&](std::vector<std::string> words) {
    const std::string script = run_kestrel({"completion", "bash"}).output +
                               R"(COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _kestrel "$1"; echo "${COMPREPLY[*]}")";
    words.insert(words.begin(), {"bash", "-c", script, "bash", KESTREL_PROGRAM, "--socket", socket_path});
    return run_external_program(words).output;
  };
  EXPECT_EQ(complete_words({"p"}), "ping policy pubkey\n");
  EXPECT_EQ(complete_words({"ca", "sign", "--role", "p"}), "post pilot\n");
  EXPECT_EQ(complete_words({"bulk", ""}), "list retry purge redirect\n");
  EXPECT_EQ(complete_words({"status", "--w"}), "--watch\n");
  EXPECT_EQ(complete_words({"ping", "--class", "v"}), "voice video\n");
  EXPECT_EQ(complete_words({"ping", "drone-1", "--link", "s"}), "satellite\n");
  EXPECT_EQ(complete_words({"ping", "x"}), "x\\ \\$\\(y\\)\n");
  EXPECT_EQ(complete_words({"check", ""}), "\n");
}

TEST_F(DaemonCommandTest, ZshPassesCandidatesToCompadd) {
  const std::string script = "compdef() {}\ncompadd() { print -r -- ${(P)2} }\n" +
                             run_kestrel({"completion", "zsh"}).output + "words=($1 bulk ''); CURRENT=3; _kestrel";
  const ProgramResult result = run_external_program({"zsh", "-fc", script, "zsh", KESTREL_PROGRAM});
  EXPECT_EQ(result.output, "list retry purge redirect\n") << result.error;
}

}  // namespace
}  // namespace kestrel
