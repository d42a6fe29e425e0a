// Logs the packets that the host's queues and sockets dropped.
#pragma once

#include "base/host_drops.hpp"
#include "base/time.hpp"

namespace kestrel {

// While drops continue, the interval between reports doubles from 10 s to about 10 minutes.
class DropLogger {
 public:
  // Logs each count that rose since the last report. Returns false, having logged nothing, if no report is due.
  bool log_drops(const HostDropCounts& counts, TimePoint now);

 private:
  HostDropCounts logged_counts_{};
  TimePoint next_log_time_ = kDistantPast;
  Duration interval_{};
};

}  // namespace kestrel
