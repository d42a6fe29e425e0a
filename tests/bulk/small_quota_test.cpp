// Quotas in which the overhead of one message is significant.
#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using SmallQuotaTest = BulkTransferTest;

TEST_F(SmallQuotaTest, FillRatioIsOneExactlyWhenNoPayloadFits) {
  network_.set_connected(0, 1, false);
  for (std::uint64_t max_bytes = 1; max_bytes < 2000; max_bytes += 9) {
    network_.update_settings(0, {.max_bytes = max_bytes});
    network_.run_for(1s);
    const double fill_ratio = get_status(0).outbox_fill_ratio;
    EXPECT_EQ(fill_ratio == 1, !try_post(1).has_value()) << "max_bytes=" << max_bytes;
  }
}

}  // namespace
}  // namespace kestrel
