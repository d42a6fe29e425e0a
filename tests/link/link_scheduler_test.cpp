#include "link/link_scheduler.hpp"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

template <typename Output>
concept AcceptsDatagrams =
    requires(Output& output) { output.send_datagram(LinkId{}, Endpoint{}, ByteView{}, TrafficClass::kCommand); };
static_assert(!AcceptsDatagrams<FrameOutput>, "Only LinkScheduler may hand a frame to a device.");

// Each peer sends one frame of its class when the scheduler runs it.
class LinkSchedulerTest : public testing::Test, private FrameOutput {
 protected:
  static constexpr std::size_t kFrameSize = 1000;

  void send_frame(TrafficClass traffic_class) {
    scheduler_.send_frame({{FrameKind::kOriginal, traffic_class}, Endpoint{}, Bytes(kFrameSize), kFrameSize});
  }
  void add_waiter(PeerId peer, TrafficClass traffic_class) {
    classes_[peer] = traffic_class;
    scheduler_.add_waiter(peer, traffic_class);
  }
  void run_timers() {
    while (timers_.get_next_time() != kNever) {
      now_ = std::max(now_, timers_.get_next_time());
      timers_.run_due_timers(now_, SIZE_MAX);
    }
  }

  TimePoint now_{1h};
  TimerQueue timers_;
  std::map<PeerId, TrafficClass> classes_;
  std::vector<PeerId> served_peers_;
  std::vector<TimePoint> send_times_;
  LinkScheduler scheduler_{LinkId{}, {.rate = 10'000}, *this, timers_, now_, [this](PeerId peer) {
                             served_peers_.push_back(peer);
                             send_frame(classes_.at(peer));
                           }};

 private:
  void send_datagram(LinkId /*link*/, const Endpoint& /*destination*/, ByteView /*datagram*/,
                     TrafficClass /*traffic_class*/) override {
    send_times_.push_back(now_);
  }
  bool send_serial_frame(LinkId /*link*/, ByteView /*frame*/) override { return false; }
};

TEST_F(LinkSchedulerTest, ServesClassesByPriorityAndPeersInTurnAtTheConfiguredRate) {
  send_frame(TrafficClass::kBulk);
  add_waiter(PeerId{0}, TrafficClass::kBulk);
  add_waiter(PeerId{1}, TrafficClass::kVoice);
  add_waiter(PeerId{2}, TrafficClass::kVoice);
  add_waiter(PeerId{3}, TrafficClass::kCommand);
  run_timers();
  EXPECT_THAT(served_peers_, testing::ElementsAre(PeerId{3}, PeerId{1}, PeerId{2}, PeerId{0}));
  EXPECT_NEAR(to_seconds(send_times_.back() - send_times_.front()), 0.4, 0.005);
}

TEST_F(LinkSchedulerTest, PositionsKeepTheirShareBesideVoiceThatFillsTheLink) {
  for (int count = 0; count < 1000; ++count) {
    add_waiter(PeerId{0}, TrafficClass::kVoice);
    add_waiter(PeerId{1}, TrafficClass::kPosition);
    now_ = std::max(now_, timers_.get_next_time());
    timers_.run_due_timers(now_, SIZE_MAX);
  }
  const auto position_count = static_cast<double>(std::ranges::count(served_peers_, PeerId{1}));
  EXPECT_NEAR(position_count / static_cast<double>(served_peers_.size()), 0.06, 0.02);
}

TEST_F(LinkSchedulerTest, AReservationHoldsEveryClassButCommands) {
  scheduler_.reserve_for_commands(now_ + 50ms);
  EXPECT_LE(scheduler_.get_ready_time(TrafficClass::kCommand), now_);
  EXPECT_EQ(scheduler_.get_ready_time(TrafficClass::kVoice), now_ + 50ms);
}

}  // namespace
}  // namespace kestrel
