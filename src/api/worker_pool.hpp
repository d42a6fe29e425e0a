// Threads for the bulk operations that wait for the disk.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "api/http_server.hpp"
#include "api/memory_budget.hpp"

namespace kestrel {

// Starts a thread only when all are busy. No job waits for a client or a peer, so the thread count limits only the
// number of operations in one commit.
class WorkerPool {
 public:
  // Runs on a worker, and returns the task to run on the server's thread.
  using Job = std::function<Task()>;

  explicit WorkerPool(std::shared_ptr<TaskQueue> task_queue) : task_queue_(std::move(task_queue)) {}
  ~WorkerPool();

  // If `exchange` is destroyed before a worker is free, so is `job`. It holds `held_size` bytes, which count against
  // the pool's budget until it ends, even if its client has gone.
  void submit_job(HttpExchange& exchange, Job job, std::size_t held_size = 0);

 private:
  // Two budgets of BodyStorage, which is all that clients can hold at once.
  static constexpr std::size_t kBudgetBytes = std::size_t{16} << 20;

  void queue_job(HttpExchange& exchange, Job job);
  void run_jobs();

  std::shared_ptr<TaskQueue> task_queue_;
  // Both are for the server's thread. No reservation may be destroyed on a worker.
  MemoryBudget budget_{kBudgetBytes};
  std::list<std::shared_ptr<MemoryBudget::Reservation>> reservations_;
  std::vector<std::thread> threads_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::weak_ptr<Job>> jobs_;
  std::size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace kestrel
