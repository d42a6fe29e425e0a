// The routes that the bulk store answers.
#pragma once

#include <map>

#include "api/memory_budget.hpp"
#include "api/router.hpp"
#include "api/worker_pool.hpp"
#include "bulk/service.hpp"

namespace kestrel {

class EventLog;

HttpResponse make_bulk_error_response(const BulkError& error);

// Serves long polls without a thread for each: a poll reads once, and again when its stream receives a message.
class InboxReader {
 public:
  InboxReader(BulkService& bulk, WorkerPool& pool, std::shared_ptr<TaskQueue> task_queue)
      : bulk_(bulk), pool_(pool), task_queue_(std::move(task_queue)) {}

  void start_poll(const std::shared_ptr<HttpExchange>& exchange, const StreamAddress& address, Duration timeout,
                  InboxAccess access);
  void handle_readable_stream(const StreamAddress& address);

 private:
  struct Poll;

  void start_read(const std::shared_ptr<Poll>& poll);
  void finish_read(const std::shared_ptr<Poll>& poll, BulkResult<std::optional<InboxMessage>> result);
  void schedule_budget_check();
  void close_unstored_responses();

  BulkService& bulk_;
  WorkerPool& pool_;
  std::shared_ptr<TaskQueue> task_queue_;
  bool is_budget_check_scheduled_ = false;
  std::multimap<StreamAddress, std::shared_ptr<Poll>> polls_;
  MemoryBudget budget_{2 * kMaxMessageBytes};
  // A message's size is unknown until it is read, so each read reserves a decaying maximum of the recent sizes.
  // The store refuses to read more than that, and the read is then repeated with the largest reservation.
  std::size_t expected_size_ = kMaxMessageBytes;
};

// For the server's thread. It must outlive the exchanges.
class BulkRoutes {
 public:
  // If `bulk` is null, every route answers 503.
  BulkRoutes(BulkService* bulk, EventLog& events, std::shared_ptr<TaskQueue> task_queue);

  void add_routes(Router& router);
  void handle_readable_stream(const StreamAddress& address) { inbox_reader_->handle_readable_stream(address); }

 private:
  // Calls the service on a worker.
  using Operation = std::function<BulkResult<HttpResponse>(BulkService&)>;

  void add_operation(Router& router, std::string method, std::string_view pattern,
                     Operation (*prepare_operation)(const RouteRequest&), BodyUse body_use = BodyUse::kRefused);
  void check_service() const;

  BulkService* bulk_;
  EventLog& events_;
  WorkerPool pool_;
  std::optional<InboxReader> inbox_reader_;
};

}  // namespace kestrel
