// Version 0.1 sent files as bulk messages. A command's requests that a store still holds are delivered and applied,
// and get no reply.
#pragma once

#include <future>

#include "bulk/service.hpp"
#include "files/receiver.hpp"
#include "files/worker.hpp"

namespace kestrel {

// Version 0.1 used the streams with these prefixes and the numbers below the count. Number 0 was the outbox
// directory's.
inline constexpr std::string_view kOldRequestStreamPrefix = "kestrel.files.";
inline constexpr std::string_view kOldReplyStreamPrefix = "kestrel.file-replies.";
inline constexpr unsigned kOldStreamCount = 17;

struct StoredRequest {
  std::string peer;
  Bytes payload;
};

// A current command gives a file the same id, so none appears twice. Ignores a payload that is not a request.
void apply_stored_request(FileReceiver& receiver, StoredRequest request);

// Empties those streams on a thread of its own, as soon as the store allows it.
class StoreMigration {
 public:
  // Arranges a call of apply_stored_request. The result is ready after it.
  using RequestHandler = std::function<std::future<void>(StoredRequest)>;

  StoreMigration(BulkService& bulk, RequestHandler handle_request);

  // Must be called as the bulk service's inbox listener is.
  void handle_readable_stream(const StreamAddress& address);

 private:
  TimePoint run_step(const std::stop_token& stop_token);
  // Returns false while the stream has messages to send.
  BulkResult<bool> migrate_stream(const BulkStreamStatus& status, const std::stop_token& stop_token);
  BulkResult<> apply_requests(const StreamAddress& address, const std::stop_token& stop_token);

  BulkService& bulk_;
  RequestHandler handle_request_;
  EventLoop loop_;
  bool is_finished_ = false;
  std::jthread thread_;
};

}  // namespace kestrel
