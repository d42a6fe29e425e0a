#include "namespaces/fleet.hpp"

#include <sys/signalfd.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <numeric>

#include "lab/cpu_count.hpp"
#include "lab/statistics.hpp"
#include "namespaces/network_namespace.hpp"
#include "namespaces/sandbox.hpp"

namespace kestrel::lab::namespaces {
namespace {

constexpr std::size_t kMaxStartingCount = 16;
constexpr Duration kStartTimeout = 60s;
constexpr std::size_t kMaxSmallFleetSize = 16;
constexpr std::size_t kCpusPerIoThread = 3;
constexpr std::size_t kMaxIoThreadCount = 8;
constexpr Duration kStopTimeout = 60s;
constexpr Duration kMaxPollTimeout = 100ms;
constexpr std::size_t kMaxIncidentCount = 5;  // Of each kind.

void add_quantile_metrics(Metrics& metrics, std::string_view name, const std::vector<double>& values) {
  metrics[fmt::format("daemon.max_{}", name)] = compute_quantile(values, 1);
  metrics[fmt::format("daemon.p90_{}", name)] = compute_quantile(values, 0.9);
}

}  // namespace

Fleet::Fleet(const Topology& topology, const FleetOptions& options, const std::filesystem::path& work_directory)
    : topology_(topology),
      has_traffic_(options.has_traffic),
      extra_config_(options.extra_config),
      dashboard_node_(options.dashboard_node),
      experiment_(topology, *this),
      signals_(open_signal_descriptor(SFD_NONBLOCK)),
      node_sockets_(topology.nodes.size()) {
  reactor_.watch_descriptor(signals_, EPOLLIN, [this] { handle_signals(); });
  // A small fleet is better served without the extra wake-ups.
  const bool is_small = topology.nodes.size() <= kMaxSmallFleetSize;
  create_workers(options.io_thread_count.value_or(
      is_small ? 0 : std::min(count_allowed_cpus() / kCpusPerIoThread, kMaxIoThreadCount)));
  const std::filesystem::path& output_directory =
      options.output_directory.empty() ? work_directory : options.output_directory;
  for (NodeIndex node = 0; node < topology.nodes.size(); ++node) {
    const std::string& name = topology.scenario.nodes[node].name;
    const NodePaths paths{work_directory / name, output_directory / name};
    HostObserver& observer = *this;
    hosts_.push_back(std::make_unique<Host>(reactor_, node_workers_[node]->get_reactor(),
                                            workers_.back()->get_reactor(), observer, topology, node, paths,
                                            options.bin_directory / "kestreld", options.unplug_mode));
    if (node == dashboard_node_) dashboard_.emplace(reactor_, hosts_.back()->get_namespace(), options.dashboard_port);
    write_config(node, topology.scenario.joining_nodes);
  }
  if (!has_traffic_) return;
  for (const Stream& stream : topology.streams) add_stream_endpoints(stream);
}

void Fleet::write_config(NodeIndex node, const NodeList& unlisted_nodes) const {
  write_node_config(topology_, node, hosts_[node]->get_paths(),
                    node == dashboard_node_ ? get_dashboard_endpoint() : std::nullopt, extra_config_, unlisted_nodes);
}

// A node's traffic grows with its peers, so each node, by descending peer count, goes to the worker that has the
// fewest.
void Fleet::create_workers(std::size_t thread_count) {
  std::vector<std::size_t> peer_counts(std::clamp<std::size_t>(thread_count, 1, topology_.nodes.size()));
  while (workers_.size() <= peer_counts.size()) {
    workers_.push_back(std::make_unique<IoWorker>(reactor_, thread_count > 0));
  }
  NodeList nodes(topology_.nodes.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::ranges::stable_sort(nodes, std::greater(), [&](NodeIndex node) { return topology_.nodes[node].peers.size(); });
  node_workers_.resize(nodes.size());
  for (const NodeIndex node : nodes) {
    const auto peer_count = std::ranges::min_element(peer_counts);
    *peer_count += topology_.nodes[node].peers.size();
    node_workers_[node] = workers_[peer_count - peer_counts.begin()].get();
  }
}

// A read from a terminal waits for a kernel thread of normal priority, which on busy CPUs can take most of a second.
// The serial ports therefore have their own worker.
IoWorker& Fleet::get_link_worker(NodeIndex node, LinkIndex link) {
  return topology_.nodes[node].links[link].is_serial ? *workers_.back() : *node_workers_[node];
}

void Fleet::stop_workers() {
  for (const auto& worker : workers_) worker->stop_thread();
}

void Fleet::add_stream_endpoints(const Stream& stream) {
  StreamEndpoints& endpoints = streams_.emplace_back();
  const Host& source = *hosts_[stream.source];
  const Host& destination = *hosts_[stream.destinations.front()];
  if (stream.traffic_class == TrafficClass::kBulk) {
    endpoints.bulk = std::make_unique<BulkClient>(
        reactor_, experiment_, topology_.scenario, stream,
        [this](NodeIndex node) { return hosts_[node]->get_paths().get_control_socket(); },
        [this](const std::string& description) {
          // The clients still poll while stop_fleet waits, and a daemon that is stopping answers 503.
          if (!has_stopped_) record_incident(api_error_count_, description);
        });
    return;
  }
  if (stream.traffic_class == TrafficClass::kDefault) {
    endpoints.tcp =
        std::make_unique<TcpStream>(reactor_, experiment_, stream, source.get_namespace(), destination.get_namespace());
    return;
  }
  if (topology_.scenario.flows[stream.flow_index].min_rate_kbit > 0) {
    endpoints.rate_client = std::make_unique<HttpClient>(reactor_, source.get_paths().get_control_socket());
  }
  for (const NodeIndex node : stream.destinations) {
    const NamespaceScope scope(hosts_[node]->get_namespace());
    node_sockets_[node].receivers.push_back(
        std::make_unique<UdpReceiver>(*workers_[stream.index % (workers_.size() - 1)],
                                      node_workers_[stream.source]->get_send_queue(), experiment_, stream, node));
  }
  const NamespaceScope scope(source.get_namespace());
  endpoints.udp_sender = std::make_unique<UdpSender>(stream);
  if (topology_.scenario.flows[stream.flow_index].answers_keyframe_requests) {
    endpoints.udp_sender->watch_feedback(*node_workers_[stream.source], experiment_);
  }
  node_sockets_[stream.source].senders.push_back(endpoints.udp_sender.get());
}

void Fleet::start_fleet() {
  // The start of traffic is unknown until every daemon is ready, so a provisional experiment runs the links.
  experiment_.restart_experiment(-24h);
  for (const auto& worker : workers_) worker->start_thread();
  std::size_t start_count = 0;
  for (NodeIndex node = 0; node < hosts_.size() && !is_interrupted_; ++node) {
    if (std::ranges::binary_search(topology_.scenario.joining_nodes, node)) continue;
    hosts_[node]->apply_event({.action = Action::kStart});
    ++start_count;
    wait_for_daemons(start_count - std::min(start_count, kMaxStartingCount));
  }
  wait_for_daemons(start_count);
  if (!has_traffic_ || is_interrupted_) return;

  const Scenario& scenario = topology_.scenario;
  experiment_.restart_experiment(-scenario.settle);
  experiment_.advance_experiment().start_scenario();
  for (const StreamEndpoints& stream : streams_) {
    if (stream.bulk) stream.bulk->start_reading();
  }
  reactor_.schedule_callback(-read_clock(), [this] { initial_cpu_times_ = read_cpu_times(); });
  reactor_.schedule_callback(scenario.duration - read_clock(), [this] {
    const std::vector<Duration> times = read_cpu_times();
    for (std::size_t index = 0; index < times.size(); ++index) {
      cpu_cores_.push_back(to_seconds(times[index] - initial_cpu_times_[index]) / to_seconds(read_clock()));
    }
  });
}

void Fleet::wait_for_daemons(std::size_t ready_count) {
  run_until([&] { return ready_count_ >= ready_count || crash_count_ > 0; }, kStartTimeout);
  if (crash_count_ > 0) throw std::runtime_error(incidents_.front());
  if (ready_count_ < ready_count && !is_interrupted_) {
    throw std::runtime_error(fmt::format("only {} of {} daemons answered GET /v1/status within {} s", ready_count_,
                                         hosts_.size(), kStartTimeout / 1s));
  }
}

bool Fleet::run_until(const std::function<bool()>& condition, Duration timeout) {
  const LabTime end_time = read_clock() + timeout;
  while (!is_interrupted_ && read_clock() < end_time) {
    experiment_.advance_experiment();
    for (const auto& worker : workers_) worker->check_thread();
    if (condition()) return true;
    reactor_.poll_events(std::min(experiment_.get_next_timeout(), kMaxPollTimeout));
  }
  return false;
}

Report Fleet::stop_fleet() {
  Report report = experiment_.advance_experiment().build_report();
  has_stopped_ = true;
  for (const auto& host : hosts_) host->terminate_daemon();
  const auto is_running = [](const auto& host) { return host->get_process().is_running(); };
  is_interrupted_ = false;
  run_until([&] { return std::ranges::none_of(hosts_, is_running); }, kStopTimeout);
  for (NodeIndex node = 0; node < hosts_.size(); ++node) {
    if (is_running(hosts_[node]) && !is_interrupted_) handle_daemon_crash(node, "did not exit after SIGTERM");
  }
  stop_workers();
  add_host_metrics(report);
  add_lag_metrics(report);
  return report;
}

void Fleet::add_host_metrics(Report& report) {
  std::vector<double> rss_mib;
  std::uint64_t checksum_error_count = 0;
  for (const auto& host : hosts_) {
    rss_mib.push_back(static_cast<double>(host->get_process().read_max_rss_bytes()) / (1 << 20));
    const NamespaceScope scope(host->get_namespace());
    checksum_error_count += read_checksum_error_count();
  }
  Metrics& metrics = report.metrics;
  add_quantile_metrics(metrics, "rss_mib", rss_mib);
  if (!cpu_cores_.empty()) {
    add_quantile_metrics(metrics, "cpu_cores", {cpu_cores_.begin(), cpu_cores_.end() - 1});
    metrics["lab.cpu_cores"] = cpu_cores_.back();
  }
  metrics["daemon.crash_count"] = static_cast<double>(crash_count_);
  metrics["host.checksum_error_count"] = static_cast<double>(checksum_error_count);
  if (std::ranges::any_of(streams_, [](const StreamEndpoints& stream) { return stream.bulk != nullptr; })) {
    metrics["bulk.api_error_count"] = static_cast<double>(api_error_count_);
  }
  report.incidents.insert(report.incidents.begin(), incidents_.begin(), incidents_.end());
}

void Fleet::add_lag_metrics(Report& report) {
  LagStatistics lag = experiment_.get_lag_statistics();
  for (const auto& worker : workers_) lag.merge_statistics(worker->get_lag_statistics());
  Metrics& metrics = report.metrics;
  for (const MediumSpec& medium : topology_.scenario.media) {
    metrics["lab.packet_hz"] += metrics.at(medium.name + ".packet_hz");
  }
  metrics["lab.p999_lag_ms"] = lag.packet_lags.get_quantile_ms(0.999);
  metrics["lab.max_lag_ms"] = to_milliseconds(lag.max_lag);
  metrics["lab.stall_count"] = static_cast<double>(lag.stall_count);
  if (lag.stall_count == 0) return;
  report.incidents.insert(
      report.incidents.begin(),
      fmt::format("The emulator ran over {} ms late {} times, for {} ms in total. That adds link delay: a missed ratio "
                  "or delay bound is inconclusive. Use more CPUs, or the simulator.",
                  kStallThreshold / 1ms, lag.stall_count, lag.stall_time / 1ms));
}

std::optional<Endpoint> Fleet::get_dashboard_endpoint() const {
  return dashboard_ ? std::optional(dashboard_->get_endpoint()) : std::nullopt;
}

std::vector<Duration> Fleet::read_cpu_times() const {
  std::vector<Duration> times;
  times.reserve(hosts_.size() + 1);
  for (const auto& host : hosts_) times.push_back(host->get_process().read_cpu_time());
  times.push_back(read_system_clock(CLOCK_THREAD_CPUTIME_ID));
  for (const auto& worker : workers_) times.back() += worker->get_cpu_time();
  return times;
}

void Fleet::handle_signals() {
  signalfd_siginfo information{};
  if (read(signals_.get_number(), &information, sizeof(information)) < 0) return;
  if (information.ssi_signo != SIGCHLD) {
    is_interrupted_ = true;
    return;
  }
  // Pending signals merge, so any daemon may have exited.
  for (const auto& host : hosts_) host->reap_daemon();
}

void Fleet::record_incident(std::size_t& counter, const std::string& description) {
  if (++counter <= kMaxIncidentCount) incidents_.push_back(description);
}

void Fleet::deliver_link_bytes(NodeIndex node, LinkIndex link, ByteView bytes) {
  IoWorker& worker = get_link_worker(node, link);
  worker.get_worker_queue().submit_task(bytes, [&worker, &device = hosts_[node]->get_device(link),
                                                due_time = experiment_.get_measured_system_time()](ByteView copy) {
    device.write_bytes(copy);
    if (due_time) worker.get_lag_statistics().record_packet(*due_time, read_system_clock(CLOCK_MONOTONIC));
  });
}

void Fleet::set_link_plugged(NodeIndex node, LinkIndex link, bool is_plugged) {
  get_link_worker(node, link)
      .get_worker_queue()
      .submit_task(
          {}, [&device = hosts_[node]->get_device(link), is_plugged](ByteView) { device.set_plugged(is_plugged); });
}

void Fleet::set_port_stalled(NodeIndex node, LinkIndex link, bool is_stalled) {
  get_link_worker(node, link)
      .get_worker_queue()
      .submit_task(
          {}, [&device = hosts_[node]->get_device(link), is_stalled](ByteView) { device.set_stalled(is_stalled); });
}

void Fleet::apply_host_event(NodeIndex node, const EventSpec& event) {
  if (!has_stopped_) hosts_[node]->apply_event(event);
}

void Fleet::set_unlisted_nodes(NodeIndex node, const NodeList& unlisted_nodes) {
  if (has_stopped_) return;
  write_config(node, unlisted_nodes);
  hosts_[node]->reload_daemon();
}

void Fleet::apply_policy(NodeIndex node, ByteView policy) {
  if (has_stopped_) return;
  write_policy_file(hosts_[node]->get_paths(), policy);
  hosts_[node]->reload_daemon();
}

// The send is reported before it happens, so that no arrival can overtake the report.
void Fleet::send_udp_payload(const Stream& stream, ByteView payload, FramePosition position) {
  IoWorker& worker = *node_workers_[stream.source];
  worker.get_worker_queue().submit_task(payload, [this, &worker, &stream, position](ByteView copy) {
    const Duration send_time = read_system_clock(CLOCK_MONOTONIC);
    worker.get_send_queue().submit_task(copy, [this, &stream, position, send_time](ByteView sent) {
      experiment_.get_experiment().handle_udp_send(stream, sent, position, experiment_.to_lab_time(send_time));
    });
    worker.get_send_queue().flush_tasks();
    streams_[stream.index].udp_sender->send_payload(copy);
  });
}

void Fleet::request_usable_video_rate(const Stream& stream) {
  StreamEndpoints& endpoints = streams_[stream.index];
  if (std::exchange(endpoints.is_rate_requested, true)) return;
  endpoints.rate_client->send_request({"GET", "/v1/peers/" + topology_.scenario.nodes[stream.destinations[0]].name},
                                      [this, &stream, &endpoints](const HttpResponse& response) {
                                        endpoints.is_rate_requested = false;
                                        if (response.status != 200) return;
                                        const double rate_kbit =
                                            nlohmann::json::parse(response.body).at("usable_video_rate_kbit");
                                        experiment_.advance_experiment().handle_usable_video_rate(stream, rate_kbit);
                                      });
}

void Fleet::submit_bulk_message(const Stream& stream, const std::string& idempotency_key, Bytes body) {
  streams_[stream.index].bulk->submit_message(idempotency_key, std::move(body));
}

bool Fleet::is_bulk_message_expired(const Stream& stream, const std::string& idempotency_key) {
  return streams_[stream.index].bulk->poll_expiry(idempotency_key);
}

void Fleet::set_tcp_running(const Stream& stream, bool is_running) {
  streams_[stream.index].tcp->set_running(is_running);
}

void Fleet::handle_transmission(NodeIndex node, LinkIndex link, ByteView bytes) {
  IoWorker& worker = get_link_worker(node, link);
  worker.get_main_queue().submit_task(
      bytes, [this, node, link, read_time = read_system_clock(CLOCK_MONOTONIC)](ByteView copy) {
        experiment_.advance_to_packet(read_time).send_link_bytes(node, link, Bytes(copy.begin(), copy.end()));
      });
}

void Fleet::handle_daemon_ready(NodeIndex node) {
  ++ready_count_;
  const NamespaceScope scope(hosts_[node]->get_namespace());
  for (UdpSender* sender : node_sockets_[node].senders) sender->select_multicast_interface();
  for (const auto& receiver : node_sockets_[node].receivers) receiver->join_multicast_group();
}

void Fleet::handle_daemon_crash(NodeIndex node, const std::string& description) {
  record_incident(crash_count_, fmt::format("kestreld on {} {}", topology_.scenario.nodes[node].name, description));
}

}  // namespace kestrel::lab::namespaces
