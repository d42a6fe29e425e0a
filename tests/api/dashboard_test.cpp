#include "../support/external_program.hpp"
#include "../support/wait_until.hpp"
#include "raw_connection.hpp"
#include "server_fixture.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

std::size_t count_occurrences(std::string_view text, std::string_view part) {
  std::size_t count = 0;
  for (std::size_t index = text.find(part); index != std::string_view::npos; index = text.find(part, index + 1)) {
    ++count;
  }
  return count;
}

class DashboardTest : public ServerFixture {
 protected:
  void SetUp() override { start_server(endpoint); }

  [[nodiscard]] std::string request_header(std::string_view method_and_target,
                                           std::string_view host = "localhost") const {
    RawConnection connection(endpoint.port);
    connection.send_text(fmt::format("{} HTTP/1.1\r\nHost: {}\r\n\r\n", method_and_target, host));
    return connection.read_header();
  }

  // Returns the document after several refreshes.
  std::string render_page(std::string_view fragment, std::string_view window_size) {
    std::vector<std::string> arguments = {"chromium",
                                          "--headless",
                                          "--disable-gpu",
                                          "--disable-quic",
                                          "--no-first-run",
                                          "--disable-background-networking",
                                          "--disable-component-update",
                                          "--disable-sync",
                                          "--enable-logging=stderr",
                                          "--virtual-time-budget=3500",
                                          "--dump-dom",
                                          "--user-data-dir=" + directory.get_path("browser"),
                                          fmt::format("--window-size={}", window_size),
                                          fmt::format("http://{}/{}", format_endpoint(endpoint), fragment)};
    if (geteuid() == 0) arguments.emplace_back("--no-sandbox");  // Chromium refuses to start as root otherwise.
    const ProgramResult result = run_external_program(arguments);
    EXPECT_EQ(result.exit_status, 0) << result.error;
    // Script errors and resources that the Content-Security-Policy blocks are logged to the console.
    EXPECT_THAT(result.error, Not(HasSubstr(":CONSOLE")));
    return result.output;
  }

  Endpoint endpoint = find_free_endpoint();
};

TEST_F(DashboardTest, ListenerIsReadOnly) {
  EXPECT_THAT(request_header("GET /"), HasSubstr("Content-Security-Policy: default-src 'self'"));
  EXPECT_THAT(request_header("GET /metrics"), StartsWith("HTTP/1.1 200"));
  for (const char* request : {"POST /v1/outbox/drone-1/logs", "GET /v1/inbox/drone-1/logs", "GET /v1/bulk/messages",
                              "POST /v1/bulk/purge", "POST /v1/peers/drone-1/ping", "GET /../CMakeLists.txt"}) {
    EXPECT_THAT(request_header(request), StartsWith("HTTP/1.1 404")) << request;
  }
}

TEST_F(DashboardTest, StartsBeforeAnyInterfaceHasItsAddress) {
  start_server(Endpoint{parse_prefix("192.0.2.1/32")->address, endpoint.port});
  EXPECT_TRUE(get_json("/v1/status").contains("peers"));
}

TEST_F(DashboardTest, RefusesDomainsInHostHeader) {
  for (const char* host : {"localhost:80", "127.0.0.1", "192.168.1.5:7471", "[::1]", "[::1]:7471"}) {
    EXPECT_THAT(request_header("GET /v1/status", host), StartsWith("HTTP/1.1 200")) << host;
  }
  for (const char* host : {"", "example.org", "localhost.example.org", "127.0.0.1.example.org:7471"}) {
    EXPECT_THAT(request_header("GET /v1/status", host), StartsWith("HTTP/1.1 403")) << host;
  }
}

TEST_F(DashboardTest, PortInUseIsAnAlertUntilItIsFree) {
  const std::string second_path = directory.get_path("second.sock");
  const auto second_server = ApiServer::start({second_path, endpoint}, node, node, nullptr).value();
  ApiClient second_client(second_path);
  const auto has_alert = [&] {
    return second_client.request_json("GET", "/v1/status", 60s)->at("alerts").dump().find("dashboard address") !=
           std::string::npos;
  };
  EXPECT_TRUE(has_alert());
  EXPECT_EQ(node.get_daemon_status().problems.size(), 1);  // The event log is built from these.
  server.reset();
  EXPECT_TRUE(wait_until([&] { return !has_alert(); }));
  EXPECT_THAT(request_header("GET /"), StartsWith("HTTP/1.1 200"));
}

TEST_F(DashboardTest, ShowsFleetInBrowser) {
  send_request("POST", "/v1/outbox/drone-1/logs", std::string(1500, 'a'));
  const std::string page = render_page("", "1600,1000");
  for (const char* text : {"<body class=\"live\">", "50 of 52 peers connected", "cannot hold for 3 of 52 peers",
                           "only the satellite is alive", "the usable links are slower than the stream",
                           "25% parity on mesh", "1.5 kB", "drone-4</a><b>stopped 8 s ago</b>"}) {
    EXPECT_THAT(page, HasSubstr(text));
  }
  EXPECT_EQ(count_occurrences(page, "scope=\"row\""), 52);
  EXPECT_EQ(count_occurrences(page, "<td class=\"cell "), 52 * 4);
  EXPECT_EQ(count_occurrences(page, "<td class=\"cell dead\""), 11);
  EXPECT_GT(count_occurrences(page, "<th title=\"serial\">"), 1);
  EXPECT_THAT(page.substr(page.find("data-measurement=\"received\"")),
              testing::ContainsRegex("class-video\" d=\"M[0-9. ]+h0L"));
  EXPECT_THAT(page, HasSubstr("voice<b>320 ms</b>"));
}

TEST_F(DashboardTest, ShowsSelectedPeerOnPhoneAndKeepsNamesAsText) {
  node.modify_status([](EngineStatus& engine) {
    engine.name = engine.peers[1].name = engine.links[0].name = kMarkupName;
    engine.peers[1].paths[0].link_name = engine.peers[1].streams[0].shed_reason = kMarkupName;
  });
  const std::string page = render_page("#peer=" + encode_url_component(kMarkupName), "390,844");
  EXPECT_THAT(page, HasSubstr("command, video: too slow for the deadline"));
  EXPECT_THAT(page, HasSubstr("Traffic by class: &lt;img src=x"));
  EXPECT_THAT(page, Not(HasSubstr("<img src=\"x\"")));
  EXPECT_EQ(count_occurrences(page, "<th title=\"serial\">"), 1);
}

}  // namespace
}  // namespace kestrel
