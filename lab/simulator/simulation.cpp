#include "simulator/simulation.hpp"

#include "simulator/bulk_clients.hpp"
#include "simulator/engine_monitor.hpp"
#include "simulator/status_sampler.hpp"
#include "simulator/status_trace.hpp"
#include "simulator/tcp_connection.hpp"

namespace kestrel::lab {
namespace {

constexpr Duration kStackLatency = 20us;

struct StatusSelector {
  NodeIndex node = 0;
  std::string peer_name;  // Empty for every peer.
};

Result<StatusSelector> parse_status_selector(const std::string& text, const Scenario& scenario) {
  const std::size_t colon = text.find(':');
  const std::string peer_name = colon == std::string::npos ? "" : text.substr(colon + 1);
  const auto node = std::ranges::find(scenario.nodes, text.substr(0, colon), &NodeSpec::name);
  if (node == scenario.nodes.end() ||
      (!peer_name.empty() && std::ranges::count(scenario.nodes, peer_name, &NodeSpec::name) == 0)) {
    return make_error("--status {}: expected NODE or NODE:PEER, with names such as {}", text, scenario.nodes[0].name);
  }
  return StatusSelector{static_cast<NodeIndex>(node - scenario.nodes.begin()), peer_name};
}

class Simulation final : private Testbed, private HostOutput {
 public:
  Simulation(const Topology& topology, bool prints_events)
      : topology_(topology),
        prints_events_(prints_events),
        queue_(-topology.scenario.settle),
        experiment_(topology, queue_, *this),
        bulk_clients_(topology, queue_, hosts_, experiment_),
        monitor_(topology, queue_, hosts_, experiment_),
        status_sampler_(topology, queue_, hosts_, experiment_),
        identifications_(topology.streams.size()) {
    for (NodeIndex node = 0; node < topology.nodes.size(); ++node) {
      hosts_.emplace_back(topology, node, queue_, static_cast<HostOutput&>(*this));
    }
  }

  void schedule_status_trace(const StatusSelector& selector, LabTime time, Duration interval) {
    queue_.schedule_event(time, [=, this] {
      print_status(selector);
      if (time < topology_.scenario.duration) schedule_status_trace(selector, time + interval, interval);
    });
  }

  Report run_scenario() {
    monitor_.start_sampling();
    status_sampler_.start_sampling();
    experiment_.start_scenario();
    for (NodeIndex node = 0; node < hosts_.size(); ++node) {
      if (!std::ranges::binary_search(topology_.scenario.joining_nodes, node)) hosts_[node].start_daemon(false);
    }
    while (!experiment_.is_finished()) queue_.run_until(queue_.get_next_time());
    Report report = experiment_.build_report();
    monitor_.add_metrics(report.metrics);
    status_sampler_.add_results(report);
    report.metrics["host.checksum_error_count"] = static_cast<double>(invalid_packet_count_);
    report.metrics["bulk.api_error_count"] = static_cast<double>(bulk_clients_.get_error_count());
    report.unmeasured_prefixes = {"daemon."};
    return report;
  }

 private:
  void deliver_link_bytes(NodeIndex node, LinkIndex link, ByteView bytes) override {
    hosts_[node].receive_link_bytes(link, bytes);
  }

  void set_link_plugged(NodeIndex node, LinkIndex link, bool is_plugged) override {
    hosts_[node].set_link_plugged(link, is_plugged);
  }

  void set_port_stalled(NodeIndex node, LinkIndex link, bool is_stalled) override {
    hosts_[node].set_port_stalled(link, is_stalled);
  }

  void apply_host_event(NodeIndex node, const EventSpec& event) override {
    SimulatedHost& host = hosts_[node];
    switch (event.action) {
      case Action::kKill:
        monitor_.save_counters(node);
        return host.kill_daemon();
      case Action::kStart:
        host.start_daemon(event.wipes_state);
        return bulk_clients_.schedule_all_reads(node);
      case Action::kPause:
        return host.pause_daemon();
      case Action::kResume:
        host.resume_daemon();
        return bulk_clients_.schedule_all_reads(node);
      case Action::kFocus:
        return host.set_video_focus(event.focus_node_name, event.focus_duration);
      default:
        return host.step_wall_clock(event.wall_clock_step);
    }
  }

  void set_unlisted_nodes(NodeIndex node, const NodeList& unlisted_nodes) override {
    hosts_[node].set_unlisted_nodes(unlisted_nodes);
  }

  void apply_policy(NodeIndex node, ByteView policy) override { hosts_[node].apply_policy(policy); }

  void send_udp_payload(const Stream& stream, ByteView payload, FramePosition position) override {
    experiment_.handle_udp_send(stream, payload, position, queue_.get_time());
    Bytes packet =
        make_udp_packet(stream.source_endpoint, stream.destination_endpoint, payload, identifications_[stream.index]++);
    write_transport_checksum(packet);
    hosts_[stream.source].send_host_packet(std::move(packet));
  }

  void request_usable_video_rate(const Stream& stream) override {
    const SimulatedHost& host = hosts_[stream.source];
    if (!host.is_running()) return;
    const Engine& engine = *host.get_engine();
    const std::optional<PeerId> peer = engine.find_peer(topology_.scenario.nodes[stream.destinations[0]].name);
    if (!peer) return;
    experiment_.handle_usable_video_rate(stream,
                                         engine.get_peer_status(*peer, host.read_clock())->usable_video_rate_kbit);
  }

  void submit_bulk_message(const Stream& stream, const std::string& idempotency_key, Bytes body) override {
    bulk_clients_.submit_message(stream, idempotency_key, std::move(body));
  }

  bool is_bulk_message_expired(const Stream& stream, const std::string& idempotency_key) override {
    return bulk_clients_.is_message_expired(stream, idempotency_key);
  }

  void set_tcp_running(const Stream& stream, bool is_running) override {
    const std::optional<MediumIndex> medium = topology_.scenario.flows[stream.flow_index].bypass_medium;
    const auto make_sender = [&](NodeIndex node) -> std::function<void(Bytes)> {
      if (!medium) return [this, node](Bytes packet) { hosts_[node].send_host_packet(std::move(packet)); };
      const LinkIndex link = *topology_.find_link(node, *medium, node);
      return [this, node, link](Bytes packet) { transmit_bytes(node, link, std::move(packet)); };
    };
    TcpConnection::Callbacks callbacks{make_sender(stream.source), make_sender(stream.destinations[0]),
                                       [this, &stream](std::size_t count, bool is_corrupt) {
                                         experiment_.handle_tcp_bytes(stream, count, is_corrupt);
                                       }};
    const std::size_t mtu = medium ? topology_.scenario.media[*medium].mtu : kDefaultTunMtu;
    tcp_connections_
        .try_emplace(stream.index, stream.source_endpoint, stream.destination_endpoint, mtu, queue_,
                     std::move(callbacks))
        .first->second.set_running(is_running);
  }

  void transmit_bytes(NodeIndex node, LinkIndex link, Bytes bytes) override {
    experiment_.send_link_bytes(node, link, std::move(bytes));
  }

  // Every packet in a simulation belongs to a stream, so any other packet has been altered.
  void receive_packet(NodeIndex node, ByteView bytes) override {
    const std::optional<Ipv4View> packet = parse_ipv4_packet(bytes);
    const Stream* stream = packet ? topology_.find_stream(packet->destination.port) : nullptr;
    const bool is_intact = stream != nullptr && has_valid_checksums(bytes);
    if (is_intact && packet->protocol == kProtocolTcp && tcp_connections_.contains(stream->index)) {
      queue_.schedule_event(queue_.get_time() + kStackLatency,
                            [this, stream, copy = Bytes(bytes.begin(), bytes.end())] {
                              tcp_connections_.at(stream->index).handle_packet(*parse_ipv4_packet(copy));
                            });
    } else if (is_intact && packet->protocol == kProtocolUdp && is_real_time(stream->traffic_class) &&
               packet->destination == stream->destination_endpoint) {
      const std::optional<Duration> age = experiment_.handle_udp_payload(
          *stream, node, packet->source, packet->segment.subspan(kUdpHeaderBytes), queue_.get_time());
      if (age) status_sampler_.check_age(*stream, node, *age);
    } else if (is_intact && packet->destination == stream->source_endpoint &&
               topology_.scenario.flows[stream->flow_index].answers_keyframe_requests) {
      experiment_.handle_encoder_feedback(*stream, packet->segment.subspan(kUdpHeaderBytes));
    } else {
      ++invalid_packet_count_;
    }
  }

  void handle_inbox_readable(NodeIndex node, const StreamAddress& address) override {
    bulk_clients_.schedule_read(node, address);
  }

  void log_event(NodeIndex node, std::string_view message) override {
    if (prints_events_) fmt::print("{}: {}\n", format_prefix(node), message);
  }

  [[nodiscard]] std::string format_prefix(NodeIndex node) const {
    return fmt::format("{:8.3f} {}", to_seconds(queue_.get_time()), topology_.scenario.nodes[node].name);
  }

  void print_status(const StatusSelector& selector) const {
    const SimulatedHost& host = hosts_[selector.node];
    if (host.get_engine() == nullptr) return;
    for (const PeerId peer : host.get_engine()->list_peers()) {
      const PeerStatus status = *host.get_engine()->get_peer_status(peer, host.read_clock());
      if (!selector.peer_name.empty() && selector.peer_name != status.name) continue;
      fmt::print("{}", format_peer_trace(format_prefix(selector.node) + '>' + status.name, status));
    }
  }

  const Topology& topology_;
  bool prints_events_;
  EventQueue queue_;
  std::deque<SimulatedHost> hosts_;
  Experiment experiment_;
  BulkClients bulk_clients_;
  EngineMonitor monitor_;
  StatusSampler status_sampler_;
  std::vector<std::uint16_t> identifications_;  // By stream: the next IP identification.
  std::map<StreamIndex, TcpConnection> tcp_connections_;
  std::uint64_t invalid_packet_count_ = 0;
};

}  // namespace

Result<Report> simulate_scenario(const Scenario& scenario, const TraceOptions& options) {
  tuning = scenario.tuning.value_or(Tuning{});
  const Topology topology = build_topology(scenario);
  Simulation simulation(topology, options.prints_events);
  for (const std::string& text : options.status_selectors) {
    const Result<StatusSelector> selector = parse_status_selector(text, scenario);
    if (!selector) return tl::unexpected(selector.error());
    simulation.schedule_status_trace(*selector, -scenario.settle,
                                     Duration{std::llround(options.status_interval_ms * 1000)});
  }
  return simulation.run_scenario();
}

}  // namespace kestrel::lab
