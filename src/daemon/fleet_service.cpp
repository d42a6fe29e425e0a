#include "daemon/fleet_service.hpp"

#include <sys/prctl.h>

#include "platform/clock.hpp"

namespace kestrel {
namespace {

// A sample costs the data plane a few microseconds for each peer, so a gateway takes them less often.
constexpr Duration kMinSampleInterval = 500ms;
constexpr Duration kSampleIntervalPerPeer = 1ms;

}  // namespace

void FleetService::stop() {
  if (!thread_.joinable()) return;
  loop_.post_task([this] { is_stopping_ = true; });
  thread_.join();
}

void FleetService::run_loop() {
  prctl(PR_SET_NAME, "fleet");
  while (!is_stopping_) {
    if (read_clock() >= sample_time_) request_sample();
    loop_.dispatch_events(sample_time_, read_clock());
  }
}

void FleetService::request_sample() {
  sample_time_ = kNever;
  request_sample_([this](FleetSample sample) {
    sample.time = read_clock();
    loop_.post_task([this, sample = std::move(sample)] { handle_sample(sample); });
  });
}

void FleetService::handle_sample(const FleetSample& sample) {
  const auto peer_count = static_cast<Duration::rep>(sample.engine.peers.size());
  sample_time_ = sample.time + std::max(kMinSampleInterval, peer_count * kSampleIntervalPerPeer);
  auto status = std::make_shared<const FleetStatus>(monitor_.add_sample(sample));
  const std::lock_guard lock(status_mutex_);
  status_.swap(status);
}

std::shared_ptr<const FleetStatus> FleetService::get_fleet_status() {
  const std::lock_guard lock(status_mutex_);
  return status_;
}

DaemonStatus FleetService::get_daemon_status() {
  const std::lock_guard lock(status_mutex_);
  return daemon_status_;
}

void FleetService::set_daemon_status(DaemonStatus status) {
  const std::lock_guard lock(status_mutex_);
  daemon_status_ = std::move(status);
}

}  // namespace kestrel
