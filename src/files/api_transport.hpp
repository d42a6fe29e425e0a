// The transport of a sender outside the daemon, and the routes that serve it.
#pragma once

#include "api/client.hpp"
#include "api/router.hpp"
#include "files/file_channel.hpp"

namespace kestrel {

// Each connection has a transport of its own, which ends with it. `channel` must outlive the server.
void add_file_routes(FileChannel& channel, Router& router, const std::shared_ptr<TaskQueue>& task_queue);

class ApiTransport final : public FileTransport {
 public:
  ApiTransport(ApiClient& client, const std::string& peer);

  BulkResult<> post_request(Bytes payload) override;
  BulkResult<TransportState> take_state() override;
  void set_blocked_carrier(const Key& key) override { blocked_key_ = key; }
  // Returns early if the state has changed since the last take_state, which must follow before a post.
  void wait_for_change(Duration timeout);

 private:
  BulkResult<TransportState> fetch_state(Duration timeout);

  ApiClient& client_;
  std::string target_;
  Key blocked_key_{};
  std::string key_parameter_;  // From the first state, so that a restarted daemon serves only the same peer.
  std::optional<BulkResult<TransportState>> state_;  // Fetched, and not yet taken.
};

}  // namespace kestrel
