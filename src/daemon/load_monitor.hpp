// Decides from the data plane's CPU use when to trade a little delay for capacity. See journal/speed.md.
#pragma once

#include "base/averages.hpp"
#include "base/shard.hpp"
#include "congestion/host_capacity_estimator.hpp"
#include "platform/write_thread.hpp"

namespace kestrel {

class LoadMonitor {
 public:
  static constexpr Duration kSampleInterval = 50ms;

  // Shards divide the load and not the number of wake-ups, so each batches at its share of the thresholds.
  explicit LoadMonitor(ShardId shard = {}) : shard_(shard) {}

  // With many peers, each one's state leaves the CPU's cache between its packets, and a longer pass shares those
  // misses.
  void set_peer_count(std::size_t peer_count) {
    pass_interval_ =
        std::clamp(kIntervalPerPeer * static_cast<std::int64_t>(peer_count), kMinPassInterval, kMaxPassInterval);
  }

  [[nodiscard]] bool needs_sample(TimePoint now) const { return now - sample_time_ >= kSampleInterval; }

  // `cpu_time` is the total of the data plane and its write threads. `writes` are those since the previous sample.
  void add_sample(Duration cpu_time, WriteTotals writes, TimePoint now) {
    const double core_count = to_seconds(cpu_time - cpu_time_) / to_seconds(now - sample_time_);
    cpu_time_ = cpu_time;
    sample_time_ = now;
    // Each mode ends well below its start, because it changes the load that it responds to.
    batches_wakeups_ = core_count * static_cast<double>(shard_.count) > (batches_wakeups_ ? 0.15 : 0.3);
    // Offloads have already merged such writes, and copying them to another thread costs more than it frees.
    has_large_writes_ = writes.size > writes.count * kLargeWriteSize;
    uses_write_threads_ = !has_large_writes_ && core_count > (uses_write_threads_ ? 0.6 : 0.8);
  }

  // Returns the least time between the starts of two passes. Events in that time share one wake-up.
  [[nodiscard]] Duration get_min_pass_interval() const {
    if (!batches_wakeups_) return 0us;
    // One fast TCP flow is limited by its round trip.
    return has_large_writes_ ? 250us : pass_interval_;
  }
  // Returns the same if it is long enough to cost a command some of its repeats, and otherwise zero.
  [[nodiscard]] Duration get_long_pass_interval() const {
    return get_min_pass_interval() > kMinPassInterval ? pass_interval_ : 0us;
  }
  // Long passes have a fixed phase, so that a packet that crosses shards waits for only one interval.
  [[nodiscard]] TimePoint get_interval_end(TimePoint poll_time) const {
    const TimePoint end_time = poll_time + get_min_pass_interval();
    if (get_long_pass_interval() == 0us) return end_time;
    const Duration phase = shard_.index == kPrimaryShard ? 0us : kPrimaryLeadTime;
    return end_time - (end_time - phase).time_since_epoch() % pass_interval_;
  }
  // The last pass began to wait at `poll_time`, and ran from `wake_time` until `end_time`. `has_backlog`: it left
  // datagrams in a socket, so there is no need to wait for more.
  [[nodiscard]] TimePoint get_next_pass_time(TimePoint poll_time, TimePoint wake_time, TimePoint end_time,
                                             bool has_backlog) {
    // Linux stops a real-time thread for 50 ms of each second in which it would use over 95% of a CPU, which would
    // make commands late. A saturated data plane takes that time in short pauses instead.
    idle_debt_ = std::max(0us, idle_debt_ - (wake_time - end_time_)) + (end_time - wake_time) / kBusyToIdleRatio;
    idle_debt_ = std::min(idle_debt_, 2 * kMinIdlePause);
    // One long stall says little about the load.
    const Duration duration = std::min(end_time - wake_time, kSampleInterval);
    busy_time_.add_value(to_seconds(duration), end_time);
    const bool has_overrun = get_long_pass_interval() > 0us && duration > kMaxPassInterval;
    if (has_backlog || has_overrun) backlog_time_.add_value(to_seconds(duration), end_time);
    end_time_ = end_time;
    return std::max(has_backlog ? poll_time : get_interval_end(poll_time),
                    idle_debt_ >= kMinIdlePause ? end_time + idle_debt_ : poll_time);
  }
  [[nodiscard]] HostLoad get_host_load(TimePoint now) const {
    return {busy_time_.get_rate(now), backlog_time_.get_rate(now)};
  }
  [[nodiscard]] bool uses_write_threads() const { return uses_write_threads_; }

 private:
  static constexpr std::uint64_t kLargeWriteSize = 8192;
  static constexpr int kBusyToIdleRatio = 15;
  static constexpr Duration kMinIdlePause = 300us;
  static constexpr Duration kIntervalPerPeer = 10us;
  static constexpr Duration kMinPassInterval = 1ms;
  static constexpr Duration kMaxPassInterval = 4ms;
  // In this time the primary shard reads the TUN device and passes on the other shards' packets.
  static constexpr Duration kPrimaryLeadTime = 400us;

  ShardId shard_;
  Duration pass_interval_ = kMinPassInterval;
  TimePoint sample_time_ = kDistantPast;
  Duration cpu_time_{};
  TimePoint end_time_;
  Duration idle_debt_{};
  DecayingSum busy_time_{HostLoad::kTimeConstant};
  DecayingSum backlog_time_{HostLoad::kTimeConstant};
  bool batches_wakeups_ = false;
  bool has_large_writes_ = false;
  bool uses_write_threads_ = false;
};

}  // namespace kestrel
