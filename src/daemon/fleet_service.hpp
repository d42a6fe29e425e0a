// Runs the FleetMonitor, publishes the summaries, counts the metered bytes and logs the changes of the alerts, on a
// thread of its own so that the samples delay no packet.
#pragma once

#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "api/alert_history.hpp"
#include "api/event_log.hpp"
#include "api/server.hpp"
#include "daemon/usage_file.hpp"
#include "fleet/fleet_monitor.hpp"
#include "fleet/summary_builder.hpp"
#include "platform/event_loop.hpp"

namespace kestrel {

class FleetService final : public FleetBackend {
 public:
  // It must not block. Its callback may run on any thread, and sets the sample's time.
  using SampleRequester = std::function<void(std::function<void(FleetSample)>)>;
  // It must not block.
  using SummaryPublisher = std::function<void(const SummaryUpdate&)>;
  // It must not block. It gets the names of the links whose allowance is spent, when they change.
  using SpentLinksHandler = std::function<void(std::set<std::string>)>;
  using ProblemSource = std::function<std::vector<Problem>()>;

  FleetService(SampleRequester request_sample, SummaryPublisher publish_summary,
               const std::filesystem::path& state_directory)
      : request_sample_(std::move(request_sample)),
        publish_summary_(std::move(publish_summary)),
        event_path_(state_directory / "events.jsonl"),
        usage_file_(state_directory) {}
  ~FleetService() override { stop(); }

  // `list_other_problems` must not block. It and `bulk` are used until stop returns.
  void start(BulkService& bulk, ProblemSource list_other_problems, SpentLinksHandler handle_spent_links);
  void stop();

  std::shared_ptr<const FleetStatus> get_fleet_status() override;
  DaemonStatus get_daemon_status() override;
  void set_dashboard_problem(std::optional<Problem> problem) override;
  EventLog& get_event_log() override { return events_.value(); }
  void set_daemon_status(DaemonStatus status);

 private:
  void run_loop();
  void request_sample();
  void handle_sample(FleetSample sample);
  void update_spent_links(const LinkUsages& usages);

  SampleRequester request_sample_;
  SummaryPublisher publish_summary_;
  BulkService* bulk_ = nullptr;
  ProblemSource list_other_problems_;
  std::filesystem::path event_path_;
  // From start on. Its file must not be created before the store has read its record of a clean stop.
  std::optional<EventLog> events_;
  UsageFile usage_file_;
  SpentLinksHandler handle_spent_links_;
  std::set<std::string> spent_links_;
  EventLoop loop_;
  FleetMonitor monitor_;
  SummaryBuilder summaries_;
  AlertHistory history_;
  TimePoint sample_time_ = kDistantPast;
  bool is_stopping_ = false;
  std::mutex status_mutex_;
  std::shared_ptr<const FleetStatus> status_ = std::make_shared<FleetStatus>();
  DaemonStatus daemon_status_;
  std::optional<Problem> dashboard_problem_;
  std::thread thread_;
};

}  // namespace kestrel
