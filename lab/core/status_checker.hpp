// Compares what each sender's status says about its commands with what arrived.
#pragma once

#include "lab/recorder.hpp"
#include "lab/topology.hpp"

namespace kestrel::lab {

inline constexpr Duration kStatusSampleInterval = 500ms;

enum class CommandStatus : std::uint8_t { kHolding, kSuspect, kFailing, kDisconnected };

enum class CommandOutcome : std::uint8_t {
  kMissed,
  kDelivered,
  kDeliveredFast,  // By deadline_ms, while a link was fast and both daemons ran, so that the sender can know it.
};

class StatusChecker {
 public:
  using NodePair = std::pair<NodeIndex, NodeIndex>;

  StatusChecker(const Topology& topology, Recorder& recorder) : topology_(topology), recorder_(recorder) {}

  void record_outcome(NodePair pair, LabTime send_time, CommandOutcome outcome);
  // `time` is a multiple of kStatusSampleInterval in the traffic period.
  void record_status(NodePair pair, LabTime time, CommandStatus status);
  // Requires every outcome. Adds nothing if no status was recorded.
  void add_metrics(Metrics& metrics);

 private:
  // The commands that were sent in one sample interval, and the status at its end.
  struct Interval {
    std::array<std::uint32_t, 3> counts{};  // By CommandOutcome.
    std::optional<CommandStatus> status;
  };

  void check_pair(NodePair pair, const std::vector<Interval>& intervals, Metrics& metrics);
  Interval& get_interval(NodePair pair, LabTime time);

  const Topology& topology_;
  Recorder& recorder_;
  std::map<NodePair, std::vector<Interval>> intervals_;
};

}  // namespace kestrel::lab
