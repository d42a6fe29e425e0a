// Version 0.1 sent files as bulk messages. Nothing reads those that its store still holds, and no sender has had them
// confirmed, so their source files are sent again.
#pragma once

#include "bulk/service.hpp"
#include "files/worker.hpp"

namespace kestrel {

// Deletes those messages on a thread of its own, as soon as the store allows it.
class StoreMigration {
 public:
  explicit StoreMigration(BulkService& bulk);

  // Must be called as the bulk service's inbox listener is, because a peer can send one before it has deleted it.
  void handle_readable_stream(const StreamAddress& address);

 private:
  TimePoint run_step();
  BulkResult<> purge_file_streams();

  BulkService& bulk_;
  EventLoop loop_;
  bool is_finished_ = false;
  std::jthread thread_;
};

}  // namespace kestrel
