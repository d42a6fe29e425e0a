#include "namespaces/real_time_experiment.hpp"

#include "namespaces/system.hpp"

namespace kestrel::lab::namespaces {

void RealTimeExperiment::restart_experiment(LabTime time) {
  experiment_.reset();
  queue_ = std::make_unique<EventQueue>(time);
  experiment_ = std::make_unique<Experiment>(topology_, *queue_, testbed_);
  clock_origin_ = read_system_clock(CLOCK_MONOTONIC) - time;
}

LabTime RealTimeExperiment::read_clock() const { return read_system_clock(CLOCK_MONOTONIC) - clock_origin_; }

LabTime RealTimeExperiment::convert_wall_time(Duration wall_time) const {
  // Preemption between the readings of the two clocks would shift the result, so such a sample is repeated.
  constexpr Duration kMaxSampleTime = 50us;
  while (true) {
    const LabTime start_time = read_clock();
    const Duration age = read_system_clock(CLOCK_REALTIME) - wall_time;
    const LabTime end_time = read_clock();
    if (end_time - start_time <= kMaxSampleTime) return end_time - age;
  }
}

Experiment& RealTimeExperiment::advance_experiment() {
  const LabTime now = read_clock();
  const LabTime due_time = queue_->get_next_time();
  if (is_measured(due_time)) lag_.record_lag(due_time, now);
  queue_->run_until(now);
  return *experiment_;
}

Experiment& RealTimeExperiment::advance_to_packet(Duration system_time) {
  const LabTime time = to_lab_time(system_time);
  queue_->run_until(time);
  if (is_measured(time)) lag_.record_packet(time, read_clock());
  return *experiment_;
}

std::optional<Duration> RealTimeExperiment::get_measured_system_time() const {
  return is_measured(queue_->get_time()) ? std::optional(queue_->get_time() + clock_origin_) : std::nullopt;
}

}  // namespace kestrel::lab::namespaces
