#include "daemon/dns_resolver.hpp"

#include <gmock/gmock.h>

#include <future>

#include "../platform/network_namespace.hpp"

namespace kestrel {
namespace {

TEST(DnsResolver, ReportsOnlyChangesAndKeepsTheAddressThroughFailures) {
  const IpAddress first = *parse_address("192.0.2.1");
  const IpAddress second = *parse_address("192.0.2.2");
  const IpAddress third = *parse_address("2001:db8::3");
  const std::vector<std::vector<IpAddress>> answers = {{}, {first}, {}, {second, first}, {second, first}, {third}};
  std::vector<std::vector<IpAddress>> reported;
  std::promise<void> completion;
  DnsResolver resolver(
      {.handle_addresses =
           [&](const std::string&, const std::vector<IpAddress>& addresses) {
             reported.push_back(addresses);
             if (addresses.at(0) == third) completion.set_value();
           },
       .look_up = [answers, index = std::size_t{0}](
                      const std::string&) mutable { return answers[std::min(index++, answers.size() - 1)]; },
       .refresh_interval = 1ms,
       .retry_interval = 1ms});
  resolver.set_hosts({"post.example"});
  ASSERT_EQ(completion.get_future().wait_for(kTestTimeout), std::future_status::ready);
  EXPECT_EQ(reported, (std::vector<std::vector<IpAddress>>{{first}, {first, second}, {third}}));
}

TEST(DnsResolver, IsDestroyedWithoutWaitingForALookup) {
  const auto start = std::make_shared<std::promise<void>>();
  std::promise<void> release;
  {
    DnsResolver resolver({.handle_addresses = [](const std::string&, const std::vector<IpAddress>&) { ADD_FAILURE(); },
                          .look_up =
                              [start, future = release.get_future().share()](const std::string&) {
                                start->set_value();
                                future.wait();
                                return std::vector<IpAddress>(1);
                              }});
    resolver.set_hosts({"post.example"});
    start->get_future().wait();
  }
  release.set_value();
  EXPECT_TRUE(wait_until([&] { return start.use_count() == 1; }));
}

TEST(LookUpHost, ResolvesLocalhost) {
  EXPECT_THAT(look_up_host("localhost"), testing::Contains(*parse_address("127.0.0.1")));
}

}  // namespace
}  // namespace kestrel
