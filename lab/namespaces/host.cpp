#include "namespaces/host.hpp"

#include <csignal>
#include <deque>
#include <fstream>

#include "namespaces/network_namespace.hpp"
#include "platform/route_socket.hpp"

namespace kestrel::lab::namespaces {
namespace {

constexpr Duration kReadinessPollInterval = 10ms;
constexpr std::size_t kQuotedLogLineCount = 8;

std::string read_log_tail(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kQuotedLogLineCount) lines.pop_front();
  }
  std::string text;
  for (const std::string& line : lines) text += "\n    " + line;
  return text;
}

}  // namespace

Host::Host(Reactor& reactor, Reactor& interface_reactor, Reactor& serial_reactor, HostObserver& observer,
           const Topology& topology, NodeIndex node, NodePaths paths, const std::filesystem::path& daemon_program,
           UnplugMode unplug_mode)
    : reactor_(reactor),
      observer_(observer),
      topology_(topology),
      node_(node),
      paths_(std::move(paths)),
      network_namespace_(create_network_namespace()),
      status_client_(reactor, paths_.get_control_socket()) {
  const NodePlan& plan = topology.nodes[node];
  std::filesystem::create_directories(paths_.get_state_directory());
  std::filesystem::create_directories(paths_.output_directory);
  process_.emplace(DaemonSettings{
      .program = daemon_program,
      .config_file = paths_.get_config_file(),
      .log_file = paths_.get_log_file(),
      .clock_skew_file = paths_.directory / "clock-skew",
      .drift_ppm = plan.drift_ppm,
      .wall_clock_error = plan.wall_clock_error,
  });

  for (LinkIndex link = 0; link < plan.links.size(); ++link) {
    auto handler = [this, link](ByteView bytes) { observer_.handle_transmission(node_, link, bytes); };
    if (plan.links[link].is_serial) {
      devices_.push_back(create_serial_port(serial_reactor, paths_.get_serial_device(link), handler));
      continue;
    }
    const InterfaceSettings settings{.name = get_interface_name(plan, link),
                                     .prefix = {plan.links[link].address, kSubnetPrefixLength},
                                     .mtu = topology.scenario.media[plan.links[link].medium].mtu,
                                     .unplug_mode = unplug_mode};
    devices_.push_back(create_interface(interface_reactor, network_namespace_, settings, handler));
  }
  const NamespaceScope scope(network_namespace_);
  for (const IpAddress& address : plan.anycast_addresses) {
    get_or_throw(RouteSocket().change_address(Change::kAdd, static_cast<int>(if_nametoindex("lo")), {address, 32}));
  }
}

void Host::apply_event(const EventSpec& event) {
  switch (event.action) {
    case Action::kKill:
      is_start_due_ = false;
      state_ = ProcessState::kStopped;
      return process_->send_signal(SIGKILL);
    case Action::kStart:
      is_start_due_ = true;
      is_wipe_due_ |= event.wipes_state;
      return start_daemon_if_due();
    case Action::kPause:
      return process_->send_signal(SIGSTOP);
    case Action::kResume:
      return process_->send_signal(SIGCONT);
    case Action::kFocus:
      return request_focus(event);
    default:
      KESTREL_CHECK(event.action == Action::kStepWallClock);
      return process_->step_wall_clock(event.wall_clock_step);
  }
}

// A stopped daemon or a refusal leaves the focus unchanged, which the scenario's metrics show.
void Host::request_focus(const EventSpec& event) {
  HttpRequest request{"DELETE", "/v1/video-focus"};
  if (!event.focus_node_name.empty()) {
    request = {"POST", fmt::format("/v1/peers/{}/video-focus?duration_ms={}", event.focus_node_name,
                                   event.focus_duration / 1ms)};
  }
  const auto client = focus_clients_.emplace(focus_clients_.end(), reactor_, paths_.get_control_socket());
  client->send_request(std::move(request), [this, client](const HttpResponse& /*response*/) {
    reactor_.schedule_callback(0s, [this, client] { focus_clients_.erase(client); });
  });
}

void Host::reload_daemon() {
  is_reload_due_ = state_ == ProcessState::kStarting;
  if (state_ == ProcessState::kReady) process_->send_signal(SIGHUP);
}

void Host::terminate_daemon() {
  is_start_due_ = false;
  // A daemon that is not ready may not handle signals yet.
  process_->send_signal(state_ == ProcessState::kReady ? SIGTERM : SIGKILL);
  process_->send_signal(SIGCONT);
}

void Host::reap_daemon() {
  const std::optional<std::string> crash = process_->reap_process();
  if (process_->is_running()) return;
  state_ = ProcessState::kStopped;
  if (crash) observer_.handle_daemon_crash(node_, *crash + read_log_tail(paths_.get_log_file()));
  start_daemon_if_due();
}

void Host::start_daemon_if_due() {
  if (!is_start_due_ || process_->is_running()) return;
  is_start_due_ = false;
  if (std::exchange(is_wipe_due_, false)) {
    // Deleting large files would delay the links, so the old state stays until the lab ends.
    std::filesystem::rename(paths_.get_state_directory(), paths_.directory / fmt::format("wiped-{}", start_count_));
    std::filesystem::create_directory(paths_.get_state_directory());
  }
  const NamespaceScope scope(network_namespace_);
  process_->start_process(draw_clock_offset(topology_, node_, start_count_++));
  state_ = ProcessState::kStarting;
  if (!is_polling_) poll_readiness();
}

void Host::poll_readiness() {
  is_polling_ = state_ == ProcessState::kStarting;
  if (!is_polling_) return;
  status_client_.send_request({"GET", "/v1/status"}, [this, start = start_count_](const HttpResponse& response) {
    if (response.status == 200 && state_ == ProcessState::kStarting && start == start_count_) {
      state_ = ProcessState::kReady;
      if (is_reload_due_) reload_daemon();
      observer_.handle_daemon_ready(node_);
    }
    reactor_.schedule_callback(kReadinessPollInterval, [this] { poll_readiness(); });
  });
}

}  // namespace kestrel::lab::namespaces
