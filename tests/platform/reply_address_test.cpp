#include <gtest/gtest.h>

#include "platform/reply_address_table.hpp"

namespace kestrel {
namespace {

TEST(ReplyAddressTable, AlternatesWithTheKernelsSourceOnlyWhileTheEndpointDoesNotAnswer) {
  const Endpoint remote = *parse_endpoint("[fd00::1]:7470");
  for (const Duration interval : {5ms, 50ms, 1200ms, 25000ms}) {
    ReplyAddressTable table;
    TimePoint now;
    table.set_address(remote, *parse_address("fd01::2"));
    // The last reply, and a burst after a silence.
    EXPECT_FALSE(table.count_datagram(remote, now));
    now += 20s;
    for (int count = 0; count < 100; ++count) EXPECT_FALSE(table.count_datagram(remote, now += 1ms));

    int kernel_count = 0;
    for (int count = 0; count < 1000; ++count) kernel_count += table.count_datagram(remote, now += interval) ? 1 : 0;
    EXPECT_NEAR(kernel_count, 500, 100) << interval / 1ms;
    table.set_address(remote, *parse_address("fd02::2"));
    for (int count = 0; count < 2; ++count) EXPECT_FALSE(table.count_datagram(remote, now += interval));
  }
}

}  // namespace
}  // namespace kestrel
