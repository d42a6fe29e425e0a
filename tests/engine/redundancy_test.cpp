// Which links carry the copies of a command, and how many.
#include "network_assertions.hpp"

namespace kestrel {
namespace {

// Larger than any report, and smaller than any padded probe.
constexpr std::size_t kCommandSize = 300;

// Returns the mean number of frames on `medium` for each of 100 commands.
double count_copies(EngineNetwork& network, std::size_t medium) {
  int frame_count = 0;
  network.filter_frame = [&](const WireFrame& frame) {
    frame_count += frame.medium == medium && frame.bytes.size() / kCommandSize == 1 ? 1 : 0;
    return true;
  };
  network.run_traffic({{0, 1}}, kCommandSize, 100ms, 10s);
  network.filter_frame = [](const WireFrame&) { return true; };
  return frame_count / 100.0;
}

void start_with_metered_link(EngineNetwork& network) {
  network.get_host(0).settings.links[0].is_metered = true;
  network.start_engines();
  network.run_traffic({{0, 1}}, kCommandSize, 100ms, 20s);
}

TEST(RedundancyTest, CostlyLinkCarriesCommandsOnlyWhileOneFailureWouldLoseThem) {
  EngineNetwork network(2, {{"costly", 10ms, 0, 20'000}, {"first", 20ms, 0, 20'000}, {"second", 30ms, 0, 20'000}});
  start_with_metered_link(network);
  EXPECT_EQ(count_copies(network, 0), 0);
  network.media[1].is_up = {false, false};
  EXPECT_GT(count_copies(network, 0), 0.9);
  network.media[2].is_up = {false, false};
  EXPECT_GT(count_copies(network, 0), 0.9);
  expect_delivery(network, 1);
}

TEST(RedundancyTest, ALongPassIntervalKeepsTheNumberOfCopies) {
  const auto count_copies_at = [](Duration delay, Duration pass_interval) {
    EngineNetwork network(2, {{"lte", delay, 0.1, 20'000}});
    network.get_host(0).pass_interval = pass_interval;
    network.start_engines();
    network.run_traffic({{0, 1}}, kCommandSize, 100ms, 10s);
    const double copy_count = count_copies(network, 0);
    expect_delivery(network, 1);
    return copy_count;
  };
  for (const Duration delay : {30ms, 35ms, 50ms}) {
    const double expected_count = count_copies_at(delay, 0us);
    for (const Duration pass_interval : {1700us, 2900us, 3900us}) {
      EXPECT_NEAR(count_copies_at(delay, pass_interval), expected_count, 1) << pass_interval.count() << " us";
    }
  }
}

TEST(RedundancyTest, CopiesOnACostlyLinkFollowItsLoss) {
  for (const auto& [loss, min_count, max_count] : {std::tuple{0.0, 1, 2}, {0.1, 2, 6}, {0.3, 5, 10}}) {
    EngineNetwork network(2, {make_mesh(loss)});
    start_with_metered_link(network);
    const double copy_count = count_copies(network, 0);
    EXPECT_GE(copy_count, min_count) << "loss=" << loss;
    EXPECT_LE(copy_count, max_count) << "loss=" << loss;
    expect_delivery(network, 0.995);
  }
}

}  // namespace
}  // namespace kestrel
