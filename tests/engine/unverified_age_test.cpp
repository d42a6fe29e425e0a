// The limit of the deadline rule, and the counter that reports it. See journal/bugs/long-path-or-own-queue.md.
#include "network_assertions.hpp"

namespace kestrel {
namespace {

constexpr Duration kShortDelay = 10ms;
constexpr Duration kAddedDelay = 290ms;
constexpr double kFullRateKbit = 2000;

// All that the two nodes can observe, and what the receiver reports.
struct History {
  std::vector<std::tuple<Duration, std::size_t, Bytes>> frames;  // The send time, the source and the bytes.
  std::vector<Duration> delivery_times;
  std::uint64_t unverified_count = 0;
  bool has_violations = false;
};

// From `change_time` on, each frame arrives kAddedDelay later: either because the link is longer, or because its rate
// keeps the sender's own frames queued for that long.
History run_commands(Duration change_time, bool is_queue) {
  EngineNetwork network(2, {{.name = "lte", .delay = kShortDelay, .buffer_duration = 1s}});
  History history;
  std::array<Duration, 2> full_rate_ends{};
  std::array<Duration, 2> transmission_ends{};
  network.filter_frame = [&](const WireFrame& frame) {
    const Duration now = network.get_time();
    history.frames.emplace_back(now, frame.source, frame.bytes);
    const double kilobits = static_cast<double>(frame.bytes.size()) / 125;
    const Duration added_delay = now >= change_time ? kAddedDelay : 0us;
    Duration& full_rate_end = full_rate_ends[frame.source];
    full_rate_end = std::max(full_rate_end, now) + from_seconds(kilobits / kFullRateKbit);
    const Duration end = full_rate_end + (is_queue ? added_delay : 0us);
    const Duration start = std::max(std::exchange(transmission_ends[frame.source], end), now);
    // A quarter of a microsecond makes the medium round the transmission time to end - start.
    network.media[0].rate_kbit = kilobits / (to_seconds(end - start) + 0.25e-6);
    network.media[0].delay = kShortDelay + (is_queue ? 0us : added_delay);
    return true;
  };
  network.observe_delivery = [&](ByteView) { history.delivery_times.push_back(network.get_time()); };
  network.start_engines();
  network.run_traffic({{0, 1}}, 23, 20ms, 10s);
  network.run_for(1s);
  history.unverified_count =
      network.get_host(1).get_peer_status(0).classes[to_index(TrafficClass::kCommand)].age_unverified_packets;
  history.has_violations = !network.checker.get_violations().empty();
  return history;
}

TEST(UnverifiedAgeTest, ALongPathAndAQueueAtAVeryLowRateLookAlikeAndAreCounted) {
  for (const Duration change_time : {0s, 5s}) {
    SCOPED_TRACE(change_time.count());
    const History long_path = run_commands(change_time, false);
    const History queue = run_commands(change_time, true);
    EXPECT_TRUE(long_path.frames == queue.frames);
    EXPECT_EQ(long_path.delivery_times, queue.delivery_times);
    EXPECT_FALSE(long_path.has_violations);
    EXPECT_TRUE(queue.has_violations);
    const auto delayed_count =
        std::ranges::count_if(queue.delivery_times, [&](Duration time) { return time > change_time + kAddedDelay; });
    EXPECT_GE(delayed_count, 350);
    EXPECT_EQ(queue.unverified_count, delayed_count);
  }
}

TEST(UnverifiedAgeTest, AFastPathHasNoUnverifiedPacket) {
  const History history = run_commands(1h, false);
  EXPECT_EQ(history.delivery_times.size(), 500);
  EXPECT_EQ(history.unverified_count, 0);
}

}  // namespace
}  // namespace kestrel
