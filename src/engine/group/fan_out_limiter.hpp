// Limits the sum of one class's unicast copies of group packets.
//
// Each member's congestion controller has a minimum rate and sees only its own copy, so nothing else bounds the sum.
// Over the limit, some members get every packet and the others none. See journal/multicast.md.
#pragma once

#include "base/averages.hpp"
#include "engine/connection/connection_state.hpp"
#include "engine/group/group_rate_controller.hpp"

namespace kestrel {

class FanOutLimiter {
 public:
  // Returns how many of `member_count` members may get a copy of a packet of `size` bytes: at least one.
  std::size_t admit_copies(TrafficClass traffic_class, std::size_t size, bool is_urgent, std::size_t member_count,
                           TimePoint now);
  // Call for each member that gets a copy.
  void sample_member(const ConnectionState& member, bool is_shedding);

 private:
  // Returns how many members the rate admits, without regard to bursts. `cost` is that of one copy, in bytes.
  std::size_t apply_rate(TrafficClass traffic_class, double cost, std::size_t member_count, TimePoint now);

  GroupRateController controller_{250'000, 32'000, 5ms};
  std::vector<Duration> queue_delays_;  // Of the members that got the last packet.
  Duration median_delay_{};
  double excess_bytes_ = 0;  // Sent above the rate, as of `excess_time_`.
  TimePoint excess_time_;
  TimePoint keyframe_queue_time_ = kDistantPast;
  double copy_credit_ = 0;              // Below one copy for each packet, the first member gets a part of the packets.
  DecayingSum demand_{200ms};           // For one member.
  std::array<double, 2> peak_rates_{};  // Of its rate, in the current period and the previous one.
  TimePoint period_start_ = kDistantPast;
  bool has_idle_member_ = false;  // One that got the last packet is shedding video.
};

}  // namespace kestrel
