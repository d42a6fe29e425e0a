// What the subcommands print about the store, and whether its remedies are safe to follow.
#include <iterator>
#include <sstream>

#include "../api/server_fixture.hpp"
#include "cli/status_view.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

class StoreReportTest : public ServerFixture {
 protected:
  ProgramResult run_command(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"--socket", socket_path});
    return run_kestrel(std::move(arguments));
  }

  // Returns the arguments of the first `kestrel` command that `message` quotes.
  static std::vector<std::string> parse_remedy(const std::string& message) {
    const std::size_t start = message.find("`kestrel ") + std::string_view("`kestrel ").size();
    std::istringstream stream(message.substr(start, message.find('`', start) - start));
    return {std::istream_iterator<std::string>(stream), {}};
  }
};

TEST_F(StoreReportTest, RemedyForLostMessagesKeepsExpiredMessages) {
  ASSERT_EQ(send_request("POST", "/v1/outbox/drone-1/log", "lost").status, 201);
  std::filesystem::remove_all(directory.get_path("bulk"));
  ASSERT_TRUE(wait_until([&] { return bulk->list_streams() && bulk->get_status().lost_count == 1; }));
  bulk_settings.lifetime = 1ms;
  start_server();
  ASSERT_EQ(send_request("POST", "/v1/outbox/drone-1/log", "expired").status, 201);
  ASSERT_TRUE(wait_until([&] { return bulk->get_status().usage.expired.count == 1; }));

  const std::vector<std::string> remedy = parse_remedy(run_command({"wait", "--bulk", "--timeout", "30"}).error);
  EXPECT_EQ(parse_remedy(get_json("/v1/status").at("promises").dump()), remedy);
  EXPECT_EQ(run_command(remedy).exit_status, 0);
  EXPECT_TRUE(wait_until([&] { return bulk->get_status().lost_count == 0; }));
  EXPECT_EQ(run_command({"bulk", "retry"}).output, "1 message queued again\n");
}

TEST_F(StoreReportTest, LostStateTakesNoOtherFilter) {
  EXPECT_EQ(run_command({"bulk", "purge", "--lost", "drone-1"}).exit_status, kExitUsage);
  EXPECT_EQ(run_command({"bulk", "purge", "--lost", "--state", "any", "--force"}).exit_status, kExitUsage);
  for (const std::string filter : {"peer=drone-1", "stream=log", "mailbox=inbox"}) {
    EXPECT_EQ(send_request("POST", "/v1/bulk/purge?state=lost&" + filter).status, 400) << filter;
  }
}

TEST(DescribeAlertTest, OmitsTheSeparatorWithoutASubject) {
  Json alert = {{"message", "text"}, {"peers", Json::array()}, {"links", Json::array()}};
  EXPECT_EQ(describe_alert(alert), "text");
  alert["links"].push_back("mesh");
  EXPECT_EQ(describe_alert(alert), "mesh: text");
}

}  // namespace
}  // namespace kestrel
