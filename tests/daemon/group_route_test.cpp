// The kernel's routes for multicast groups, beside those for peers.
#include <gmock/gmock.h>

#include "../platform/network_namespace.hpp"
#include "daemon/tun_routes.hpp"
#include "platform/tun_device.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;
using testing::Not;
using GroupRouteTest = NetworkNamespaceTest;

TEST_F(GroupRouteTest, ALookupOfAGroupLeavesThePeersUnicast) {
  const auto tun = TunDevice::open_device("tun0", 1400).value();
  Config config{.node = {.addresses = {*parse_prefix("10.99.0.7/16")}}};
  config.engine.peers = {{.allowed_ips = {*parse_prefix("10.99.0.2/32")}}};
  config.engine.groups = {{*parse_address("239.2.3.1")}};
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(configure_tunnel(tun->get_interface_index(), config));

  // Each CPU has its own cache entry, so both lookups use one.
  const std::string prefix = "taskset -c " + std::to_string(sched_getcpu()) + " ip route get ";
  EXPECT_THAT(run_command(prefix + "239.2.3.1"), HasSubstr("dev tun0"));
  EXPECT_THAT(run_command(prefix + "10.99.0.2"), AllOf(HasSubstr("dev tun0"), Not(HasSubstr("multicast"))));

  config.engine.groups.clear();
  ASSERT_TRUE(configure_tunnel(tun->get_interface_index(), config));
  EXPECT_THAT(run_command("ip route show table all"), Not(HasSubstr("239.2.3.1")));
}

}  // namespace
}  // namespace kestrel
