// Runs the FleetMonitor on a thread of its own, so that its samples delay no packet.
#pragma once

#include <mutex>
#include <thread>

#include "api/server.hpp"
#include "fleet/fleet_monitor.hpp"
#include "platform/event_loop.hpp"

namespace kestrel {

class FleetService final : public FleetBackend {
 public:
  // It must not block. Its callback may run on any thread, and sets the sample's time.
  using SampleRequester = std::function<void(std::function<void(FleetSample)>)>;

  explicit FleetService(SampleRequester request_sample) : request_sample_(std::move(request_sample)) {}
  ~FleetService() override { stop(); }

  void start() { thread_ = std::thread(&FleetService::run_loop, this); }
  void stop();

  std::shared_ptr<const FleetStatus> get_fleet_status() override;
  DaemonStatus get_daemon_status() override;
  void set_daemon_status(DaemonStatus status);

 private:
  void run_loop();
  void request_sample();
  void handle_sample(const FleetSample& sample);

  SampleRequester request_sample_;
  EventLoop loop_;
  FleetMonitor monitor_;
  TimePoint sample_time_ = kDistantPast;
  bool is_stopping_ = false;
  std::mutex status_mutex_;
  std::shared_ptr<const FleetStatus> status_ = std::make_shared<FleetStatus>();
  DaemonStatus daemon_status_;
  std::thread thread_;
};

}  // namespace kestrel
