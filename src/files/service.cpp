#include "files/service.hpp"

#include "api/json.hpp"
#include "files/api_transport.hpp"

namespace kestrel {
namespace {

// A running command connects to a restarted daemon within this time.
constexpr Duration kReconnectionTime = 2s;

Json encode_optional_reason(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json encode_file_status(OutboxStatus outbox, std::map<std::string, std::size_t> command_counts, bool is_starting) {
  for (const auto& [peer, count] : command_counts) {
    if (std::ranges::find(outbox.peers, peer, &PeerOutboxStatus::peer) == outbox.peers.end()) {
      outbox.peers.push_back({peer});
    }
  }
  Json peers = Json::array();
  for (const PeerOutboxStatus& peer : outbox.peers) {
    Json problems = Json::array();
    for (const OutboxProblem& problem : peer.problems) {
      problems.push_back({{"name", problem.name}, {"reason", problem.reason}});
    }
    peers.push_back({{"name", peer.peer},
                     {"command_count", command_counts[peer.peer]},
                     {"outbox_count", peer.file_count},
                     {"wait_reason", encode_optional_reason(peer.wait_reason)},
                     {"problem_count", peer.problem_count},
                     {"problems", std::move(problems)}});
  }
  return {{"starting", is_starting},
          {"outbox_error", encode_optional_reason(outbox.error)},
          {"unknown_names", outbox.unknown_names},
          {"peers", std::move(peers)}};
}

}  // namespace

void FileService::add_routes(Router& router, const std::shared_ptr<TaskQueue>& task_queue) {
  add_file_routes(channel_, router, task_queue);
  router.add_route("GET", "/v1/files", [this, task_queue](const RouteRequest& request) {
    outbox_worker_.request_status([this, task_queue,
                                   exchange = std::weak_ptr(request.exchange)](const OutboxStatus& outbox) {
      const bool is_starting = read_clock() < start_time_ + kReconnectionTime;
      task_queue->post_task([exchange, status = encode_file_status(outbox, channel_.count_commands(), is_starting)] {
        send_response(exchange, make_json_response(200, status));
      });
    });
  });
}

}  // namespace kestrel
