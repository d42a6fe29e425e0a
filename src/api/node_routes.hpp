// The routes that the engine answers: status, metrics, events, ping and the video rate.
#pragma once

#include <list>
#include <unordered_map>

#include "api/router.hpp"
#include "api/server.hpp"

namespace kestrel {

// For the server's thread. It must outlive the exchanges.
class NodeRoutes {
 public:
  NodeRoutes(NodeBackend& backend, FleetBackend& fleet, BulkService* bulk, std::shared_ptr<TaskQueue> task_queue)
      : backend_(backend), fleet_(fleet), bulk_(bulk), task_queue_(std::move(task_queue)) {}

  // The routes that change nothing and send nothing.
  void add_status_routes(Router& router);
  void add_peer_routes(Router& router);
  void set_problem_source(std::function<std::vector<Problem>()> source) { list_problems_ = std::move(source); }

  void handle_ping_reply(const PingReply& reply);

 private:
  using WeakExchange = std::weak_ptr<HttpExchange>;
  using WaitList = std::list<WeakExchange>;

  void wait_for_snapshot(const RouteRequest& request, WaitList& wait_list);
  void request_status();
  void handle_status(EngineStatus status);
  // Answers `exchange` with an error, or calls `on_status`.
  void fetch_peer_status(const std::shared_ptr<HttpExchange>& exchange, const std::string& peer_name,
                         std::function<void(const std::shared_ptr<HttpExchange>&, const PeerStatus&)> on_status);
  void send_video_rate(const std::shared_ptr<HttpExchange>& exchange, const std::string& peer_name, Duration interval);
  void start_ping(const RouteRequest& request);
  void send_ping(const std::shared_ptr<HttpExchange>& exchange, const PingRequest& ping, Duration timeout);

  // Returns a callback for any thread that calls `handler` on the server's thread.
  template <typename Handler>
  auto bind_to_server_thread(Handler handler) {
    return [task_queue = task_queue_, handler = std::move(handler)](auto result) {
      task_queue->post_task([handler, result = std::move(result)]() mutable { handler(std::move(result)); });
    };
  }

  NodeBackend& backend_;
  FleetBackend& fleet_;
  BulkService* bulk_;
  std::function<std::vector<Problem>()> list_problems_;
  std::shared_ptr<TaskQueue> task_queue_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  // Concurrent requests share one snapshot, so clients cannot multiply the engine's work.
  bool is_status_requested_ = false;
  WaitList status_requests_;
  WaitList metrics_requests_;
  std::uint64_t last_ping_id_ = 0;
  std::unordered_map<std::uint64_t, WeakExchange> pings_;
};

}  // namespace kestrel
