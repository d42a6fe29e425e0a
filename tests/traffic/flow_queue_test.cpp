#include "traffic/flow_queue.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <memory>

#include "base/random.hpp"

namespace kestrel {
namespace {

constexpr PacketTraits kStick{};
constexpr PacketTraits kTransfer{.is_deferrable = true};
constexpr PacketTraits kHeartbeat{.is_urgent = true, .is_deferrable = true};
constexpr PacketTraits kAlert{.is_urgent = true, .is_deferrable = true, .is_unordered = true};

PacketTraits make_state(std::uint64_t key) { return {.supersession_key = key}; }
PacketTraits make_track(std::uint64_t key) { return {.supersession_key = key, .is_unordered = true}; }

struct TestPacket {
  std::size_t index = 0;
  std::size_t size = 0;
  PacketTraits traits;
  TimePoint arrival_time;
  TimePoint send_time;
};

// Drains a queue at a constant rate, in steps of 1 ms.
class TestLink {
 public:
  TestLink(double bytes_per_second, Duration slack) : rate_(bytes_per_second), slack_(slack) {}

  void offer_packet(const PacketTraits& traits, std::size_t size) {
    queue.push_packet({offered_count++, size, traits, now, {}}, traits, now, now + (traits.is_deferrable ? 2s : slack_),
                      count_drop);
  }

  // Calls `generate` with the elapsed milliseconds before each step.
  void run_steps(Duration duration, auto&& generate) {
    for (int step = 0; step < duration / 1ms; ++step, now += 1ms) {
      generate(step);
      for (credit_ = std::min(0.0, credit_) + rate_ / 1000; credit_ > 0 && queue.select_packet(now, count_drop);) {
        sent.push_back(queue.pop_packet(now));
        sent.back().send_time = now;
        credit_ -= static_cast<double>(sent.back().size);
      }
    }
  }

  [[nodiscard]] std::vector<TestPacket> list_sent(const PacketTraits& traits) const {
    std::vector<TestPacket> result;
    std::ranges::copy_if(sent, std::back_inserter(result), [&](const auto& packet) { return packet.traits == traits; });
    return result;
  }

  [[nodiscard]] Duration get_max_gap(const PacketTraits& traits) const {
    Duration gap{};
    TimePoint previous_time;
    for (const TestPacket& packet : list_sent(traits)) {
      gap = std::max(gap, packet.send_time - std::exchange(previous_time, packet.send_time));
    }
    return std::max(gap, now - previous_time);
  }

  [[nodiscard]] double get_utilization() const {
    double size = 0;
    for (const TestPacket& packet : sent) size += static_cast<double>(packet.size);
    return size / rate_ / to_seconds(now.time_since_epoch());
  }

  FlowQueue<TestPacket> queue;
  TimePoint now;
  std::vector<TestPacket> sent;
  std::size_t offered_count = 0;
  std::size_t drop_count = 0;
  std::function<void(TestPacket&, QueueDrop)> count_drop = [this](TestPacket&, QueueDrop) { ++drop_count; };

 private:
  double rate_;
  Duration slack_;
  double credit_ = 0;
};

TEST(FlowQueueTest, SendsEveryPacketOfOneKeyWhileTheLinkHasCapacity) {
  TestLink link(2900, 500ms);
  link.run_steps(10s, [&](int step) {
    for (int i = 0; i < (step % 250 == 0 ? 20 : 0); ++i) link.offer_packet(make_state(1), 28);
  });
  EXPECT_EQ(link.sent.size(), link.offered_count);
}

TEST(FlowQueueTest, KeepsHeartbeatsAndStateFlowingInOrderDuringALogDownload) {
  for (const double rate : {2000, 2900, 8000, 50'000}) {
    for (const Duration slack : {200ms, 480ms, 1900ms}) {
      SCOPED_TRACE(testing::Message() << "rate=" << rate << " slack_ms=" << slack / 1ms);
      TestLink link(rate, slack);
      link.run_steps(30s, [&](int step) {
        link.offer_packet(kTransfer, 109);
        if (step % 1000 == 0) link.offer_packet(kHeartbeat, 21);
        for (int key = 1; key <= 15; ++key) {
          if (step % 250 == key * 16) link.offer_packet(make_state(key), 40);
        }
      });
      EXPECT_TRUE(std::ranges::is_sorted(link.sent, {}, &TestPacket::index));
      EXPECT_EQ(link.list_sent(kHeartbeat).size(), 30U);
      EXPECT_LT(link.get_max_gap(kHeartbeat), 2s);
      for (int key = 1; key <= 15; ++key) EXPECT_LT(link.get_max_gap(make_state(key)), 3s) << "key=" << key;
      for (const TestPacket& packet : link.sent) ASSERT_LT(packet.send_time - packet.arrival_time, 1s);
      EXPECT_GT(static_cast<double>(link.list_sent(kTransfer).size()) * 109, 0.5 * rate * 30);
      EXPECT_GT(link.get_utilization(), 0.99);
    }
  }
}

TEST(FlowQueueTest, ThinsNoStateBelowOneASecond) {
  for (const int period_ms : {300, 501, 667, 900, 990, 1000}) {
    TestLink link(2900, 480ms);
    link.run_steps(60s, [&](int step) {
      if (step % 7 == 0) link.offer_packet(make_state(1), 40);
      if (step % period_ms == 0) link.offer_packet(make_state(2), 40);
    });
    EXPECT_GE(link.list_sent(make_state(2)).size(), 59U) << "period_ms=" << period_ms;
  }
}

TEST(FlowQueueTest, ManyKeysAtOneASecondDoNotStarveATransfer) {
  // The state fits the link by itself, but not with the transfer.
  for (const int key_count : {130, 135, 140, 145}) {
    TestLink link(8000, 1900ms);
    link.run_steps(60s, [&](int step) {
      if (step % 1000 < 6 * key_count && step % 1000 % 6 == 0) link.offer_packet(make_state(1 + step % 1000), 55);
      if (step % 40 == 0) link.offer_packet(kTransfer, 37);
    });
    EXPECT_GE(link.list_sent(kTransfer).size(), 1500U / 2) << "key_count=" << key_count;
  }
}

TEST(FlowQueueTest, ShedsATransferInLongRunsAndKeepsItsLastPacket) {
  for (const double rate : {1500, 2000, 2900}) {
    TestLink link(rate, 1900ms);
    std::vector<std::size_t> transfer_indexes;
    link.run_steps(13s, [&](int step) {
      for (int key = 1; key <= 15; ++key) {
        if (step % 500 == key * 16) link.offer_packet(make_state(key), 40);
      }
      if (step % 25 != 0 || step >= 10'000) return;
      transfer_indexes.push_back(link.offered_count);
      link.offer_packet(kTransfer, 109);
    });
    const std::vector<TestPacket> sent = link.list_sent(kTransfer);
    std::size_t gap_count = 0;
    for (std::size_t i = 1; i < sent.size(); ++i) {
      gap_count += *std::ranges::upper_bound(transfer_indexes, sent[i - 1].index) != sent[i].index;
    }
    EXPECT_GT(transfer_indexes.size() - sent.size(), 15 * gap_count) << "rate=" << rate;
    EXPECT_EQ(sent.back().index, transfer_indexes.back()) << "rate=" << rate;
  }
}

TEST(FlowQueueTest, ThinsStateRatherThanShedATransferThatFits) {
  for (const double rate : {2600, 2900, 3300, 3900}) {
    for (const Duration slack : {480ms, 1900ms}) {
      TestLink link(rate, slack);
      link.run_steps(31s, [&](int step) {
        if (step % 20 == 0 && step < 30'000) link.offer_packet(kTransfer, 37);
        for (int key = 1; key <= 15; ++key) {
          if (step % 250 == key * 16) link.offer_packet(make_state(key), 40);
        }
      });
      EXPECT_EQ(link.list_sent(kTransfer).size(), 1500U) << "rate=" << rate << " slack_ms=" << slack / 1ms;
    }
  }
}

TEST(FlowQueueTest, ShedsNoStateWhereItIsASmallShareOfAnOverloadedLink) {
  TestLink link(50'000, 480ms);
  link.run_steps(10s, [&](int step) {
    link.offer_packet(kTransfer, 109);
    if (step % 20 == 0 && step < 9000) link.offer_packet(make_state(1), 40);
  });
  // State is thinned only at the start, until that has proved not to save the transfer.
  const auto is_after_start = [](const TestPacket& packet) { return packet.arrival_time >= TimePoint(1s); };
  EXPECT_EQ(std::ranges::count_if(link.list_sent(make_state(1)), is_after_start), 400);
}

TEST(FlowQueueTest, StarvesNoKeyWhenStateAloneOverloadsTheLink) {
  for (const int period_ms : {20, 100, 250}) {
    TestLink link(1600, 1900ms);
    link.run_steps(30s, [&](int step) {
      for (int key = 1; key <= (step % period_ms == 0 ? 20 : 0); ++key) link.offer_packet(make_state(key), 40);
    });
    for (int key = 1; key <= 20; ++key) EXPECT_LT(link.get_max_gap(make_state(key)), 2s) << "key=" << key;
    EXPECT_GT(link.get_utilization(), 0.95) << "period_ms=" << period_ms;
  }
}

TEST(FlowQueueTest, ShedsATransferOnlyToKeepSticksOnTime) {
  for (const bool has_sticks : {false, true}) {
    TestLink link(8000, 50ms);
    link.run_steps(10s, [&](int step) {
      for (int i = 0; i < (step % 1000 == 0 ? 10 : 0); ++i) link.offer_packet(kTransfer, 90);
      if (has_sticks && step % 20 == 1) link.offer_packet(kStick, 23);
    });
    EXPECT_EQ(link.list_sent(kStick).size(), has_sticks ? 500U : 0U);
    EXPECT_EQ(link.list_sent(kTransfer).size() == 100, !has_sticks);
  }
}

TEST(FlowQueueTest, SendsAnAlertBeforeTracksAndLetsTracksTakeTurns) {
  TestLink link(8000, 1000ms);
  link.run_steps(30s, [&](int step) {
    for (int key = 1; key <= (step % 5000 == 0 ? 30 : 0); ++key) link.offer_packet(make_track(key), 720);
    if (step % 5000 == 20) link.offer_packet(kAlert, 480);
  });
  ASSERT_EQ(link.list_sent(kAlert).size(), 6U);
  for (const TestPacket& alert : link.list_sent(kAlert)) EXPECT_LE(alert.send_time - alert.arrival_time, 90ms);
  for (int key = 1; key <= 30; ++key) EXPECT_GE(link.list_sent(make_track(key)).size(), 2U) << "key=" << key;
}

TEST(FlowQueueTest, ReplacesAQueuedTrackWithoutLosingItsTurn) {
  TestLink link(1e6, 500ms);
  for (const int key : {1, 2, 1}) link.offer_packet(make_track(key), 100);
  link.offer_packet({}, 100);
  link.run_steps(2ms, [](int) {});
  ASSERT_EQ(link.sent.size(), 3U);
  EXPECT_EQ(link.sent[0].index, 2U);
  EXPECT_EQ(link.sent[1].index, 1U);
  EXPECT_EQ(link.sent[2].index, 3U);
}

TEST(FlowQueueTest, DropsAnUrgentPacketLastToFreeMemory) {
  FlowQueue<std::unique_ptr<int>> queue;
  std::vector<int> dropped;
  const auto record_drop = [&](std::unique_ptr<int>& packet, QueueDrop) { dropped.push_back(*packet); };
  for (int i = 0; i < 3; ++i) {
    queue.push_packet(std::make_unique<int>(i), i == 0 ? kHeartbeat : kTransfer, {}, kNever, record_drop);
  }
  EXPECT_TRUE(queue.has_urgent_packet());
  EXPECT_DOUBLE_EQ(queue.get_fill_ratio(TimePoint(250ms)), 0.5);
  while (!queue.empty()) queue.drop_packet(record_drop);
  EXPECT_EQ(dropped, (std::vector{1, 2, 0}));
  EXPECT_FALSE(queue.has_urgent_packet());
}

TEST(FlowQueueTest, AccountsForEveryPacketAndKeepsOrderUnderRandomTraffic) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    SeededRandom random(seed);
    TestLink link(1000 + static_cast<double>(random.draw_integer() % 100'000), 10ms * (random.draw_integer() % 100));
    const std::uint64_t key_count = std::uint64_t{1} << random.draw_integer() % 16;
    link.run_steps(5s, [&](int) {
      const std::uint64_t bits = random.draw_integer();
      link.offer_packet(
          {bits & 1 ? 1 + (bits >> 8) % key_count : 0, bits % 16 == 2, (bits & 16) != 0, (bits & 32) != 0}, 100);
      if (bits % 61 == 0) link.queue.drop_packet(link.count_drop);
    });
    ASSERT_EQ(link.sent.size() + link.drop_count + link.queue.size(), link.offered_count) << "seed=" << seed;
    std::erase_if(link.sent, [](const TestPacket& packet) { return packet.traits.is_unordered; });
    ASSERT_TRUE(std::ranges::is_sorted(link.sent, {}, &TestPacket::index)) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace kestrel
