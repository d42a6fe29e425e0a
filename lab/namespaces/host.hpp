// One node: a network namespace with its link devices, its disk and its daemon.
#pragma once

#include <list>

#include "namespaces/daemon_process.hpp"
#include "namespaces/http_client.hpp"
#include "namespaces/link_device.hpp"
#include "namespaces/node_config.hpp"

namespace kestrel::lab::namespaces {

class HostObserver {
 public:
  virtual ~HostObserver() = default;

  // Unlike the other methods, it is called on the thread of the link's device.
  virtual void handle_transmission(NodeIndex node, LinkIndex link, ByteView bytes) = 0;
  // The daemon answered on its control socket for the first time since it started.
  virtual void handle_daemon_ready(NodeIndex node) = 0;
  virtual void handle_daemon_crash(NodeIndex node, const std::string& description) = 0;
};

enum class ProcessState : std::uint8_t { kStopped, kStarting, kReady };

class Host {
 public:
  // Creates the namespace, the directories and the devices. The caller writes the configuration.
  Host(Reactor& reactor, Reactor& interface_reactor, Reactor& serial_reactor, HostObserver& observer,
       const Topology& topology, NodeIndex node, NodePaths paths, const std::filesystem::path& daemon_program,
       UnplugMode unplug_mode);

  // Requires an action from kKill to kStepWallClock.
  void apply_event(const EventSpec& event);
  // Sends SIGHUP, once the daemon handles signals.
  void reload_daemon();
  // Sends SIGTERM.
  void terminate_daemon();
  // To be called after SIGCHLD.
  void reap_daemon();

  [[nodiscard]] ProcessState get_state() const { return state_; }
  [[nodiscard]] const FileDescriptor& get_namespace() const { return network_namespace_; }
  [[nodiscard]] const NodePaths& get_paths() const { return paths_; }
  LinkDevice& get_device(LinkIndex link) { return *devices_[link]; }
  DaemonProcess& get_process() { return *process_; }

 private:
  void start_daemon_if_due();
  void poll_readiness();
  void request_focus(const EventSpec& event);

  Reactor& reactor_;
  HostObserver& observer_;
  const Topology& topology_;
  NodeIndex node_;
  NodePaths paths_;
  FileDescriptor network_namespace_;
  std::vector<std::unique_ptr<LinkDevice>> devices_;
  std::optional<DaemonProcess> process_;
  HttpClient status_client_;
  std::list<HttpClient> focus_clients_;  // One for each request.
  ProcessState state_ = ProcessState::kStopped;
  // A start waits until the previous process has released its devices.
  bool is_start_due_ = false;
  bool is_wipe_due_ = false;
  bool is_reload_due_ = false;
  bool is_polling_ = false;
  std::uint32_t start_count_ = 0;
};

}  // namespace kestrel::lab::namespaces
