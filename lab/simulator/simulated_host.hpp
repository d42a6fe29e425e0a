// One node: its clocks, disk, TUN device, sockets and serial ports, and the engine and bulk core that run on them.
#pragma once

#include <memory>

#include "bulk/core.hpp"
#include "engine/engine.hpp"
#include "fleet/fleet_monitor.hpp"
#include "fleet/summary_builder.hpp"
#include "lab/ipv4.hpp"
#include "lab/random.hpp"
#include "lab/topology.hpp"
#include "simulator/host_clock.hpp"
#include "simulator/timer.hpp"
#include "storage/memory_volume.hpp"

namespace kestrel::lab {

// No method may call the host.
class HostOutput {
 public:
  virtual ~HostOutput() = default;

  virtual void transmit_bytes(NodeIndex node, LinkIndex link, Bytes bytes) = 0;
  // An IP packet reached the host's own stack.
  virtual void receive_packet(NodeIndex node, ByteView packet) = 0;
  virtual void handle_inbox_readable(NodeIndex node, const StreamAddress& address) = 0;
  virtual void log_event(NodeIndex node, std::string_view message) = 0;
};

class SimulatedHost final : private EngineOutput {
 public:
  SimulatedHost(const Topology& topology, NodeIndex node, EventQueue& queue, HostOutput& output);

  // Each start is a new boot, with a new monotonic clock.
  void start_daemon(bool wipes_state);
  void kill_daemon();
  void pause_daemon();
  void resume_daemon();
  // Changes which peers the configuration leaves out. A stopped daemon reads it when it starts or resumes.
  void set_unlisted_nodes(const NodeList& unlisted_nodes);
  // The daemon stores it now, and reads it when it next runs.
  void apply_policy(ByteView policy);
  // Has no effect unless the daemon is running.
  void set_video_focus(const std::string& node_name, Duration duration);
  void step_wall_clock(Duration step) { wall_clock_error_ += step; }

  // An application sends an IP packet through the TUN device.
  void send_host_packet(Bytes packet);
  void receive_link_bytes(LinkIndex link, ByteView bytes);
  void set_link_plugged(LinkIndex link, bool is_plugged);
  void set_port_stalled(LinkIndex link, bool is_stalled);

  // Calls `operation` and returns true, unless the daemon is stopped.
  bool run_bulk_operation(const std::function<void(BulkCore&, TimePoint)>& operation);

  [[nodiscard]] bool is_running() const { return engine_ && !is_paused_; }
  // Null while the daemon is killed.
  [[nodiscard]] const Engine* get_engine() const { return engine_.get(); }
  [[nodiscard]] TimePoint read_clock() const { return clock_.to_host_time(queue_.get_time()); }
  // How often the engine has been run, in all of the daemon's lives.
  [[nodiscard]] std::uint64_t get_wakeup_count() const { return wakeup_count_; }

 private:
  // A kernel buffer that fills while the daemon is paused.
  struct InputBuffer {
    std::vector<std::pair<TimePoint, Bytes>> entries;
    std::size_t byte_count = 0;
  };
  struct Link {
    LinkId id{};
    bool is_plugged = true;
    bool is_reported_up = false;  // What the engine was last told.
    bool is_stalled = false;
    Bytes unsent_bytes;  // Written to a stalled port.
    InputBuffer input;
  };

  void send_datagram(LinkId link, const Endpoint& destination, ByteView datagram, TrafficClass traffic_class) override;
  void send_alternate_datagram(LinkId link, const Endpoint& destination, ByteView datagram,
                               TrafficClass traffic_class) override;
  void send_from_port(LinkId link, std::uint16_t port, const Endpoint& destination, ByteView datagram,
                      std::uint8_t dscp);
  bool send_serial_frame(LinkId link, ByteView frame) override;
  void deliver_packet(ByteView packet, TimePoint expiry_time) override;
  std::optional<Duration> read_wall_clock_offset() override;
  void log_event(std::string_view message) override { output_.log_event(node_, message); }
  void handle_policy(ByteView policy, std::string_view /*peer_name*/) override { apply_policy(policy); }
  void handle_policy_confirmation() override { policy_standing_ = PolicyStanding::kStored; }
  void handle_video_focus(const VideoFocus& focus) override {
    saved_focus_ = encode_focus_message({focus}, read_clock());
  }
  void post_registry_change(RegistryChange&& change) override { registry_changes_.push_back(std::move(change)); }

  void start_bulk_core();
  void keep_bulk_connections(TimePoint now);
  void publish_summaries(TimePoint now);
  [[nodiscard]] EngineSettings make_settings() const;
  void publish_peers();
  void reload_settings();
  void report_link_state(LinkIndex link);
  void pass_link_bytes(LinkIndex link, ByteView bytes, TimePoint receive_time);
  void process_timeouts();

  const Topology& topology_;
  NodeIndex node_;
  const NodePlan& plan_;
  EventQueue& queue_;
  HostOutput& output_;
  HostClock clock_;
  Duration wall_clock_error_;
  Random random_;
  Timer timer_;
  std::uint32_t start_count_ = 0;
  std::uint64_t wakeup_count_ = 0;
  NodeList unlisted_nodes_;
  bool is_reload_due_ = false;
  bool is_paused_ = false;
  TimePoint pause_time_;
  std::vector<Link> links_;
  std::map<LinkId, LinkIndex> link_indexes_;
  std::vector<Bytes> tun_packets_;
  std::vector<PeerId> readable_channels_;
  TimePoint backlog_report_time_;
  MemoryVolume volume_;
  std::vector<LearnedEndpoint> saved_endpoints_;
  RegistryChange saved_peers_;
  std::vector<Bytes> saved_policies_;
  Bytes saved_focus_;
  PolicyStanding policy_standing_ = PolicyStanding::kUnknown;
  std::vector<RegistryChange> registry_changes_;
  TimePoint endpoint_save_time_;
  FleetMonitor fleet_monitor_;
  SummaryBuilder summary_builder_;
  TimePoint sample_time_;
  std::unique_ptr<BulkCore> bulk_core_;
  std::unique_ptr<Engine> engine_;
};

}  // namespace kestrel::lab
