// The HTTP API on the control socket, and the read-only dashboard on a TCP port. docs/api.md lists the routes.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/address.hpp"
#include "base/host_drops.hpp"
#include "base/result.hpp"
#include "bulk/message.hpp"
#include "engine/engine.hpp"
#include "fleet/status.hpp"

namespace kestrel {

class BulkService;
class EventLog;
class Router;
class TaskQueue;
struct Problem;

struct PingRequest {
  std::uint64_t request_id = 0;  // For Engine::send_ping.
  std::string peer_name;
  TrafficClass traffic_class = TrafficClass::kCommand;
  std::string link_name;  // Empty: the class's policy chooses the links.
};

enum class PingOutcome : std::uint8_t { kSent, kUnknownPeer, kUnknownLink, kUnreachable };

// What the server needs from the daemon. The methods are called on the server's thread and must not block. Each
// callback is called at most once, from any thread, and is safe to call or destroy after the server is destroyed.
class NodeBackend {
 public:
  virtual ~NodeBackend() = default;

  // The status includes every peer. The server has at most one such request outstanding.
  virtual void request_status(std::function<void(EngineStatus)> callback) = 0;

  // The result is empty if there is no peer named `peer_name`.
  virtual void request_peer_status(std::string peer_name, std::function<void(std::optional<PeerStatus>)> callback) = 0;

  // Reports whether Engine::send_ping sent the request. The reply goes to ApiServer::handle_ping_reply, and the server
  // keeps the timeout.
  virtual void request_ping(PingRequest request, std::function<void(PingOutcome)> callback) = 0;

  [[nodiscard]] virtual HostDropCounts get_host_drops() const { return {}; }
};

class FleetBackend {
 public:
  virtual ~FleetBackend() = default;

  // All are called on the server's thread and must not block. The first never returns null.
  virtual std::shared_ptr<const FleetStatus> get_fleet_status() = 0;
  virtual DaemonStatus get_daemon_status() = 0;
  // The problem becomes part of the daemon's status.
  virtual void set_dashboard_problem(std::optional<Problem> problem) = 0;
  virtual EventLog& get_event_log() = 0;
};

struct ApiSettings {
  std::filesystem::path control_socket;
  std::optional<Endpoint> dashboard;
  // The server installs the bulk service's only inbox listener, and forwards each call to this one if it is set.
  std::function<void(const StreamAddress&)> inbox_listener;
  // Takes the bodies that do not fit in memory.
  std::filesystem::path temporary_directory = "/var/tmp";
  // If set, adds routes to the control socket, ahead of the server's own. Their handlers run on the queue's thread.
  std::function<void(Router&, const std::shared_ptr<TaskQueue>&)> add_routes;
  // If set, returns further problems for the status. It must not block.
  std::function<std::vector<Problem>()> list_problems;
  // If both are set, a request for a name that `has_peer` does not know waits until `look_up_peer` calls its argument,
  // from any thread. Neither may block.
  std::function<bool(const std::string& name)> has_peer;
  std::function<void(const std::string& name, std::function<void()>)> look_up_peer;
};

// Its threads inherit the signal mask and the scheduling policy of the caller of start.
class ApiServer {
 public:
  // Creates the socket with mode 0600, and its directory if that is missing. Replaces a stale socket file, and fails if
  // another process listens on it. `backend`, `fleet` and `bulk` must outlive the server. If `bulk` is null, the bulk
  // routes answer 503. Raises the soft RLIMIT_NOFILE of the process to its hard limit.
  static Result<std::unique_ptr<ApiServer>> start(const ApiSettings& settings, NodeBackend& backend,
                                                  FleetBackend& fleet, BulkService* bulk);

  // Closes all connections and removes the socket file. Waits for the bulk operations in progress, so call
  // BulkService::stop first if a stalled disk must not delay it.
  virtual ~ApiServer() = default;

  // May be called from any thread, and does not block.
  virtual void handle_ping_reply(const PingReply& reply) = 0;
};

}  // namespace kestrel
