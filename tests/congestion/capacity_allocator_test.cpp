#include "congestion/capacity_allocator.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.hpp"

namespace kestrel {
namespace {

// Senders with their own queues, on links that serve them in turn. Rates are multiples of a unit, which is the first
// parameter in Mbit/s. The second is the jitter in ms.
class CapacityAllocatorTest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  struct Link {
    double rate = 0;
    double credit_bytes = 0;
    std::size_t next_index = 0;
  };

  struct Sender {
    std::size_t link_index = 0;
    double rate = 1;
    Tier tier = Tier::kVideo;
    bool is_running = true;
    double offered_bytes = 0;
    std::deque<TimePoint> send_times;
  };

  // Means over the time of a run.
  struct Result {
    double leased_share = 0;
    double capacity = 0;
    double video_rate = 0;
    double elastic_rate = 0;
    double late_video_rate = 0;
  };

  Result run_network(Duration duration) {
    Result result;
    weight_ = to_seconds(kStep) / to_seconds(duration);
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      for (std::size_t index = 0; index < senders_.size(); ++index) offer_frames(index);
      for (std::size_t index = 0; index < links_.size(); ++index) serve_link(index, result);
      if (const std::optional<Lease> lease = allocator_.get_lease()) {
        result.leased_share += weight_;
        result.capacity += weight_ * lease->capacity / unit_;
      }
    }
    return result;
  }

  void reset_network() {
    allocator_ = {};
    senders_.clear();
    reporting_peer_.reset();
  }

  void expect_allocation(Duration settle_time) {
    run_network(settle_time);
    const Result result = run_network(20s);
    EXPECT_GT(result.leased_share, 0.95);
    EXPECT_NEAR(result.capacity / links_[0].rate, 1, 0.2);
    EXPECT_GT(result.video_rate - result.late_video_rate, 0.7 * links_[0].rate);
  }

  std::vector<Link> links_;
  std::vector<Sender> senders_;
  std::optional<PeerId> reporting_peer_;  // Uses its whole lease toward other nodes.

 private:
  static constexpr Duration kStep = 500us;
  static constexpr Duration kGroupDuration = 1s;
  static constexpr Duration kMaxQueueDelay = 200ms;

  void report_demand(std::size_t index) {
    Sender& sender = senders_[index];
    const auto peer = static_cast<PeerId>(index);
    const Duration phase = (now_.time_since_epoch() + 375ms * static_cast<int>(index)) % kGroupDuration;
    const std::vector<GrantRecord> grants = allocator_.list_grants(peer);
    const GrantRecord grant = allocator_.get_lease() && !grants.empty() ? grants[0] : GrantRecord{.is_admitted = true};
    sender.is_running = (phase == 0us ? grant.is_admitted : sender.is_running) && !grant.must_stop;
    const bool is_queued = !sender.send_times.empty() && now_ - sender.send_times.front() > 100ms;
    allocator_.handle_demand(peer,
                             {.rate = sender.rate * unit_,
                              .path_capacity = links_[sender.link_index].rate * unit_,
                              .time_to_group = kGroupDuration - phase,
                              .group_duration = kGroupDuration,
                              .is_running = sender.is_running,
                              .is_starved = !sender.is_running || is_queued},
                             now_);
  }

  void offer_frames(std::size_t index) {
    Sender& sender = senders_[index];
    if (sender.tier == Tier::kVideo && now_.time_since_epoch() % 25ms == 0us) report_demand(index);
    double rate = sender.is_running ? sender.rate * unit_ : 0;
    if (const std::optional<Lease> lease = allocator_.get_lease(); lease && sender.tier == Tier::kElastic) {
      rate = std::min(rate, lease->elastic_rate);
      if (reporting_peer_ == static_cast<PeerId>(index)) allocator_.handle_usage(*reporting_peer_, rate, now_);
    }
    sender.offered_bytes += rate * to_seconds(kStep);
    while (sender.offered_bytes >= kLargeFrameBytes) {
      sender.offered_bytes -= kLargeFrameBytes;
      sender.send_times.push_back(now_);
    }
    while (!sender.send_times.empty() && now_ - sender.send_times.front() > kMaxQueueDelay) {
      sender.send_times.pop_front();
    }
  }

  void serve_link(std::size_t link_index, Result& result) {
    Link& link = links_[link_index];
    link.credit_bytes = std::min(link.credit_bytes, kLargeFrameBytes) + link.rate * unit_ * to_seconds(kStep);
    for (std::size_t idle_count = 0; link.credit_bytes >= kLargeFrameBytes && idle_count++ < senders_.size();) {
      const std::size_t index = link.next_index++ % senders_.size();
      if (senders_[index].link_index != link_index || senders_[index].send_times.empty()) continue;
      idle_count = 0;
      link.credit_bytes -= kLargeFrameBytes;
      deliver_frame(index, result);
    }
  }

  void deliver_frame(std::size_t index, Result& result) {
    Sender& sender = senders_[index];
    const Duration wait = now_ - sender.send_times.front();
    sender.send_times.pop_front();
    const double rate = weight_ * kLargeFrameBytes / to_seconds(kStep) / unit_;
    (sender.tier == Tier::kVideo ? result.video_rate : result.elastic_rate) += rate;
    if (sender.tier == Tier::kVideo && wait > 150ms) result.late_video_rate += rate;
    if (reporting_peer_ == static_cast<PeerId>(index)) return;
    const Duration jitter = 1ms * std::get<1>(GetParam());
    const Duration queue_delay = wait - scale_duration(jitter, random_.draw_uniform());
    allocator_.add_frame({static_cast<PeerId>(index), sender.tier, kLargeFrameBytes, queue_delay, jitter}, now_);
  }

  double unit_ = 125e3 * std::get<0>(GetParam());
  CapacityAllocator allocator_;
  SeededRandom random_{1};
  TimePoint now_{1h};
  double weight_ = 0;
};

TEST_P(CapacityAllocatorTest, IssuesNoLeaseOnAMediumWithSpareCapacity) {
  links_ = {{12}};
  senders_.resize(8);
  EXPECT_EQ(run_network(10s).leased_share, 0);
}

TEST_P(CapacityAllocatorTest, FollowsASharedMediumWhoseRateHalvesAndReturns) {
  links_ = {{9}};
  senders_.resize(14);
  expect_allocation(3s);
  links_[0].rate /= 2;
  expect_allocation(3s);
  links_[0].rate *= 2;
  expect_allocation(20s);
}

TEST_P(CapacityAllocatorTest, SlowSeparateLinksDoNotLimitTheOthers) {
  links_ = {{0.5}, {0.7}, {3}, {3}, {4}, {4}};
  for (std::size_t index = 0; index < links_.size(); ++index) senders_.push_back({index});
  const Result result = run_network(20s);
  EXPECT_EQ(result.leased_share, 0);
  EXPECT_GT(result.video_rate - result.late_video_rate, 3.95);
}

TEST_P(CapacityAllocatorTest, IssuesNoLeaseForSeparateLinksThatAreAllOverloaded) {
  links_.resize(8, {3});
  for (std::size_t index = 0; index < 5 * links_.size(); ++index) {
    senders_.push_back({index % links_.size(), 1, index < links_.size() ? Tier::kVideo : Tier::kElastic});
  }
  EXPECT_EQ(run_network(3s).leased_share, 0);
}

TEST_P(CapacityAllocatorTest, ElasticSendersGetWhatVideoLeaves) {
  links_ = {{8}};
  senders_.resize(4);
  senders_.resize(12, {.rate = 8, .tier = Tier::kElastic});
  run_network(5s);
  const Result result = run_network(20s);
  EXPECT_GT(result.video_rate - result.late_video_rate, 3.9);
  EXPECT_GT(result.elastic_rate, 2);
}

TEST_P(CapacityAllocatorTest, LeaseThatStarvesUploadsGrows) {
  links_ = {{8}};
  senders_.resize(2, {.rate = 2.5});
  senders_.resize(5, {.rate = 8, .tier = Tier::kElastic});
  run_network(15s);
  const Result result = run_network(5s);
  EXPECT_GT(result.video_rate - result.late_video_rate, 4.9);
  EXPECT_GT(result.elastic_rate, 2);
}

// The capacity grows with time, so both runs measure the same seconds.
TEST_P(CapacityAllocatorTest, CountsElasticTrafficToOtherNodes) {
  const auto run_uploads = [&](std::optional<PeerId> reporting_peer) {
    reset_network();
    links_ = {{8}};
    senders_.resize(2, {.rate = 2.5});
    senders_.resize(5, {.rate = 8, .tier = Tier::kElastic});
    run_network(10s);
    reporting_peer_ = reporting_peer;
    run_network(5s);
    return run_network(5s);
  };
  const double direct_rate = run_uploads(std::nullopt).elastic_rate;
  const Result result = run_uploads(PeerId{4});
  EXPECT_GT(result.video_rate - result.late_video_rate, 4.9);
  EXPECT_NEAR(result.elastic_rate, direct_rate, 0.1 * links_[0].rate);
}

TEST_P(CapacityAllocatorTest, ShortBurstsOfOtherTrafficDisplaceNoStream) {
  links_ = {{12}};
  senders_.resize(6);
  for (int index = 0; index < 10; ++index) {
    run_network(800ms);
    links_[0].rate = 3;
    run_network(150ms);
    links_[0].rate = 12;
  }
  EXPECT_GT(run_network(2s).video_rate, 5.9);
}

TEST_P(CapacityAllocatorTest, EndsTheLeaseWhenVideoStops) {
  links_ = {{4}};
  senders_ = {{.tier = Tier::kElastic}};
  senders_.resize(8);
  EXPECT_GT(run_network(5s).leased_share, 0.5);
  senders_.resize(1);
  run_network(kCapacityLeaseDuration);
  EXPECT_EQ(run_network(1s).leased_share, 0);
}

INSTANTIATE_TEST_SUITE_P(Media, CapacityAllocatorTest,
                         testing::Combine(testing::Values(1, 4, 12), testing::Values(0, 5, 15)));

}  // namespace
}  // namespace kestrel
