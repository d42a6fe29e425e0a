#include "daemon/fleet_service.hpp"

#include <sys/prctl.h>

#include "api/snapshot.hpp"
#include "bulk/service.hpp"
#include "platform/clock.hpp"

namespace kestrel {

void FleetService::start(BulkService& bulk, ProblemSource list_other_problems, SpentLinksHandler handle_spent_links) {
  bulk_ = &bulk;
  list_other_problems_ = std::move(list_other_problems);
  handle_spent_links_ = std::move(handle_spent_links);
  usage_file_.start();
  events_.emplace(EventLogSettings{event_path_});
  events_->add_event(EventKind::kDaemon, Topic::kDaemon, "the daemon started");
  thread_ = std::thread(&FleetService::run_loop, this);
}

void FleetService::stop() {
  if (!thread_.joinable()) return;
  loop_.post_task([this] { is_stopping_ = true; });
  thread_.join();
  usage_file_.stop();
  events_->stop_rotation();  // A rotation would void the store's record of a clean stop.
  for (const Event& event : history_.flush_events()) events_->add_event(event);
  events_->add_event(EventKind::kDaemon, Topic::kDaemon, "the daemon stopped");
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
    loop_.post_task([this, sample = std::move(sample)]() mutable { handle_sample(std::move(sample)); });
  });
}

void FleetService::handle_sample(FleetSample sample) {
  sample_time_ = sample.time + get_sample_interval(sample);
  sample.link_usages = usage_file_.add_sample(sample.engine.links, sample.time);
  update_spent_links(sample.link_usages);
  const auto new_status = std::make_shared<FleetStatus>(monitor_.add_sample(sample));
  for (const SummaryUpdate& update : summaries_.add_sample(sample.engine, *new_status, sample.time)) {
    publish_summary_(update);
  }

  Snapshot snapshot(std::move(sample.engine), new_status);
  snapshot.bulk = bulk_->get_status();
  snapshot.daemon = get_daemon_status();
  std::ranges::move(list_other_problems_(), std::back_inserter(snapshot.daemon.problems));
  for (const Event& event : history_.add_sample(list_problems(snapshot), read_clock(), read_event_time())) {
    events_->add_event(event);
  }
  for (const Event& event : history_.describe_past_problems(new_status->past_problems)) events_->add_event(event);
  const auto now = std::chrono::steady_clock::now();
  for (const auto& [key, duration] : history_.list_durations()) new_status->problem_start_times[key] = now - duration;

  std::shared_ptr<const FleetStatus> status = new_status;
  const std::lock_guard lock(status_mutex_);
  status_.swap(status);
}

void FleetService::update_spent_links(const LinkUsages& usages) {
  std::set<std::string> names;
  for (const auto& [name, usage] : usages) {
    if (usage.get_state() == AllowanceState::kSpent) names.insert(name);
  }
  if (std::exchange(spent_links_, names) != names) handle_spent_links_(std::move(names));
}

std::shared_ptr<const FleetStatus> FleetService::get_fleet_status() {
  const std::lock_guard lock(status_mutex_);
  return status_;
}

DaemonStatus FleetService::get_daemon_status() {
  const std::lock_guard lock(status_mutex_);
  DaemonStatus status = daemon_status_;
  if (dashboard_problem_) status.problems.push_back(*dashboard_problem_);
  return status;
}

void FleetService::set_dashboard_problem(std::optional<Problem> problem) {
  const std::lock_guard lock(status_mutex_);
  dashboard_problem_ = std::move(problem);
}

void FleetService::set_daemon_status(DaemonStatus status) {
  const std::lock_guard lock(status_mutex_);
  daemon_status_ = std::move(status);
}

}  // namespace kestrel
