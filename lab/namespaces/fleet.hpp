// A scenario's nodes as real daemons in network namespaces. One thread runs the links, the traffic and the checkers,
// and in a large fleet further threads move the packets.
#pragma once

#include "namespaces/bulk_client.hpp"
#include "namespaces/host.hpp"
#include "namespaces/port_forwarder.hpp"
#include "namespaces/tcp_stream.hpp"
#include "namespaces/udp_stream.hpp"

namespace kestrel::lab::namespaces {

struct FleetOptions {
  std::filesystem::path bin_directory;     // Holds kestreld.
  std::filesystem::path output_directory;  // Empty: configurations and logs are not kept.
  std::string extra_config;                // Appended to every node's configuration.
  std::optional<NodeIndex> dashboard_node;
  std::uint16_t dashboard_port = 0;
  UnplugMode unplug_mode = UnplugMode::kDelete;
  bool has_traffic = true;
  std::optional<std::size_t> io_thread_count;  // Default: by the number of nodes and of CPUs.
};

class Fleet final : private Testbed, private HostObserver {
 public:
  // Must run inside run_in_sandbox. `topology` must outlive the fleet.
  Fleet(const Topology& topology, const FleetOptions& options, const std::filesystem::path& work_directory);
  ~Fleet() override { stop_workers(); }

  // Returns when every daemon is ready, or at an interruption. With traffic, the scenario starts then.
  void start_fleet();
  // Runs the fleet until `condition` holds. Returns false after `timeout`, or at SIGINT or SIGTERM.
  bool run_until(const std::function<bool()>& condition, Duration timeout = kEndOfTime);
  // Terminates the daemons and returns the results.
  Report stop_fleet();

  [[nodiscard]] bool is_interrupted() const { return is_interrupted_; }
  [[nodiscard]] std::optional<Endpoint> get_dashboard_endpoint() const;
  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  [[nodiscard]] const Host& get_host(NodeIndex node) const { return *hosts_[node]; }
  Reactor& get_reactor() { return reactor_; }
  RealTimeExperiment& get_experiment() { return experiment_; }

 private:
  // The members that the stream's class needs are set.
  struct StreamEndpoints {
    std::unique_ptr<UdpSender> udp_sender;
    std::unique_ptr<HttpClient> rate_client;  // For an adaptive encoder.
    bool is_rate_requested = false;
    std::unique_ptr<TcpStream> tcp;
    std::unique_ptr<BulkClient> bulk;
  };

  struct NodeSockets {
    std::vector<UdpSender*> senders;
    std::vector<std::unique_ptr<UdpReceiver>> receivers;
  };

  void deliver_link_bytes(NodeIndex node, LinkIndex link, ByteView bytes) override;
  void set_link_plugged(NodeIndex node, LinkIndex link, bool is_plugged) override;
  void set_port_stalled(NodeIndex node, LinkIndex link, bool is_stalled) override;
  void apply_host_event(NodeIndex node, const EventSpec& event) override;
  void set_unlisted_nodes(NodeIndex node, const NodeList& unlisted_nodes) override;
  void apply_policy(NodeIndex node, ByteView policy) override;
  void send_udp_payload(const Stream& stream, ByteView payload, FramePosition position) override;
  void request_usable_video_rate(const Stream& stream) override;
  void submit_bulk_message(const Stream& stream, const std::string& idempotency_key, Bytes body) override;
  bool is_bulk_message_expired(const Stream& stream, const std::string& idempotency_key) override;
  void set_tcp_running(const Stream& stream, bool is_running) override;

  void handle_transmission(NodeIndex node, LinkIndex link, ByteView bytes) override;
  void handle_daemon_ready(NodeIndex node) override;
  void handle_daemon_crash(NodeIndex node, const std::string& description) override;

  [[nodiscard]] LabTime read_clock() const { return experiment_.read_clock(); }
  void create_workers(std::size_t thread_count);
  void stop_workers();
  void write_config(NodeIndex node, const NodeList& unlisted_nodes) const;
  IoWorker& get_link_worker(NodeIndex node, LinkIndex link);
  void add_stream_endpoints(const Stream& stream);
  void wait_for_daemons(std::size_t ready_count);
  void handle_signals();
  void record_incident(std::size_t& counter, const std::string& description);
  // The last element is the lab's own.
  [[nodiscard]] std::vector<Duration> read_cpu_times() const;
  void add_host_metrics(Report& report);
  void add_lag_metrics(Report& report);

  const Topology& topology_;
  bool has_traffic_;
  std::string extra_config_;
  std::optional<NodeIndex> dashboard_node_;
  Reactor reactor_;
  RealTimeExperiment experiment_;
  FileDescriptor signals_;
  std::vector<std::unique_ptr<IoWorker>> workers_;  // The last one has every serial port, and nothing else.
  std::vector<IoWorker*> node_workers_;             // By node.
  std::vector<std::unique_ptr<Host>> hosts_;
  std::vector<StreamEndpoints> streams_;
  std::vector<NodeSockets> node_sockets_;
  std::optional<PortForwarder> dashboard_;

  bool is_interrupted_ = false;
  bool has_stopped_ = false;
  std::size_t ready_count_ = 0;
  std::size_t crash_count_ = 0;
  std::size_t api_error_count_ = 0;
  std::vector<std::string> incidents_;
  std::vector<Duration> initial_cpu_times_;
  std::vector<double> cpu_cores_;  // Over the traffic period. Empty until it ends.
};

}  // namespace kestrel::lab::namespaces
