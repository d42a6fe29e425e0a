// Measures at the receiver how long a train of pings that left together takes to arrive. See DelayEnvelope.
//
// Acknowledgements cannot show that, because each reports the arrival of only the newest frame.
#pragma once

#include <optional>
#include <vector>

#include "base/time.hpp"

namespace kestrel {

class TrainSpanMeter {
 public:
  struct Ping {
    std::uint64_t packet_number = 0;
    TimePoint timestamp = kDistantPast;  // The same for all frames of a train.
    TimePoint receive_time = kDistantPast;
    std::size_t wire_size = 0;
  };

  // Call for each frame with a ping and no data.
  void add_ping(const Ping& ping);
  // Returns by how much the spans of the current measurement exceed their transfer time, which is a lower bound on the
  // path's jitter. Returns nothing unless a train has just arrived.
  [[nodiscard]] std::optional<Duration> get_spread(TimePoint now) const;
  // Returns the jitter that the recent measurements show, or 0.
  [[nodiscard]] Duration estimate_jitter(TimePoint now) const;

 private:
  struct Train {
    Ping last_ping;
    Duration span{};
    double byte_count = 0;  // After the first ping that arrived, lost ones included.
    int ping_count = 1;
  };

  [[nodiscard]] Duration compute_spread() const;

  Train current_;
  TimePoint train_time_ = kDistantPast;
  Duration spread_{};
  Duration previous_spread_{};  // Of the previous measurement, if that is recent.
  std::vector<Train> trains_;   // Of one measurement.
};

}  // namespace kestrel
