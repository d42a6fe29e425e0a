// The sending and the receiving application of one bulk stream, as clients of the local API.
#pragma once

#include <deque>
#include <set>
#include <unordered_map>

#include "namespaces/http_client.hpp"
#include "namespaces/real_time_experiment.hpp"

namespace kestrel::lab::namespaces {

class BulkClient {
 public:
  // Called for each response that the API does not allow.
  using ErrorHandler = std::function<void(std::string)>;

  BulkClient(Reactor& reactor, RealTimeExperiment& experiment, const Scenario& scenario, const Stream& stream,
             const std::function<std::filesystem::path(NodeIndex)>& get_control_socket, ErrorHandler error_handler);

  void submit_message(const std::string& idempotency_key, Bytes body);
  // Reads and deletes messages from now on, across restarts of the daemon.
  void start_reading();
  // Whether the sender has reported the message as expired. If not, asks it, so that a later call has the answer.
  bool poll_expiry(const std::string& idempotency_key);

 private:
  struct Reader {
    Reader(Reactor& reactor, NodeIndex reader_node, const std::filesystem::path& socket)
        : node(reader_node), client(reactor, socket) {}

    NodeIndex node;
    HttpClient client;
    std::string undeleted_message_id;
  };

  void request_next_message(Reader& reader);
  void record_confirmation(const std::string& idempotency_key, const HttpResponse& response);
  void request_next_state();
  void handle_message(Reader& reader, const HttpResponse& response);
  void retry_after_failure(Reader& reader, std::string_view method, const HttpResponse& response);
  void report_response(std::string_view method, const std::string& target, const HttpResponse& response);

  Reactor& reactor_;
  RealTimeExperiment& experiment_;
  const Stream& stream_;
  std::string outbox_target_;
  std::string inbox_target_;
  HttpClient sender_;
  std::deque<Reader> readers_;
  HttpClient state_reader_;
  ErrorHandler error_handler_;
  bool uses_certificates_;
  std::unordered_map<std::string, std::string> message_ids_;  // By idempotency key.
  std::set<std::string> queried_ids_;                         // A request is outstanding while this is not empty.
  std::set<std::string> expired_ids_;
};

}  // namespace kestrel::lab::namespaces
