// Advances an experiment by the real clock, and measures how late its events run.
#pragma once

#include "lab/experiment.hpp"
#include "namespaces/lag_statistics.hpp"

namespace kestrel::lab::namespaces {

class RealTimeExperiment {
 public:
  RealTimeExperiment(const Topology& topology, Testbed& testbed) : topology_(topology), testbed_(testbed) {}

  // Replaces the experiment by a new one whose clock reads `time`. Must precede every other call.
  void restart_experiment(LabTime time);

  [[nodiscard]] LabTime read_clock() const;
  // Converts a recent reading of CLOCK_REALTIME, such as a kernel receive timestamp.
  [[nodiscard]] LabTime convert_wall_time(Duration wall_time) const;
  // Converts a reading of CLOCK_MONOTONIC.
  [[nodiscard]] LabTime to_lab_time(Duration system_time) const { return system_time - clock_origin_; }
  // The time of the running event by CLOCK_MONOTONIC, if it lies in the traffic period.
  [[nodiscard]] std::optional<Duration> get_measured_system_time() const;
  [[nodiscard]] Duration get_next_timeout() const { return queue_->get_next_time() - read_clock(); }

  // Runs the events that are due, and returns the experiment, ready for an input.
  Experiment& advance_experiment();
  // The same for a packet that another thread read at `system_time`. Later events do not run yet, so that the wait
  // between the threads adds no delay.
  Experiment& advance_to_packet(Duration system_time);
  // For an input that carries its own time.
  Experiment& get_experiment() { return *experiment_; }

  // Covers the traffic period.
  [[nodiscard]] const LagStatistics& get_lag_statistics() const { return lag_; }

 private:
  [[nodiscard]] bool is_measured(LabTime time) const { return time >= 0s && time < topology_.scenario.duration; }

  const Topology& topology_;
  Testbed& testbed_;
  Duration clock_origin_{};
  std::unique_ptr<EventQueue> queue_;
  std::unique_ptr<Experiment> experiment_;
  LagStatistics lag_;
};

}  // namespace kestrel::lab::namespaces
