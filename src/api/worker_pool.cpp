#include "api/worker_pool.hpp"

#include <atomic>

namespace kestrel {
namespace {

constexpr std::size_t kMaxThreadCount = 64;

WorkerPool::Job guard_job(HttpExchange& exchange, WorkerPool::Job job) {
  return [job = std::move(job), weak = exchange.weak_from_this()]() -> Task {
    try {
      return job();
    } catch (const std::exception& error) {
      return [weak, response = make_error_response(500, error.what())] {
        if (const auto locked = weak.lock()) locked->send_response(response);
      };
    }
  };
}

}  // namespace

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void WorkerPool::submit_job(HttpExchange& exchange, Job job, std::size_t held_size) {
  Job guarded_job = guard_job(exchange, std::move(job));
  if (held_size == 0) return queue_job(exchange, std::move(guarded_job));
  // Whichever comes first, the job's start or the end of the exchange, takes over the release.
  const auto is_taken = std::make_shared<std::atomic<bool>>(false);
  const auto position = reservations_.emplace(reservations_.end());
  const Task release = [this, position] {
    const auto reservation = std::move(*position);
    reservations_.erase(position);
  };
  const auto pending_job = std::make_shared<Job>([is_taken, release, job = std::move(guarded_job)]() -> Task {
    if (is_taken->exchange(true)) return [] {};
    return [release, task = job()] {
      release();
      task();
    };
  });
  exchange.add_cleanup([is_taken, release] {
    if (!is_taken->exchange(true)) release();
  });
  *position = budget_.reserve_bytes(held_size, [this, weak = exchange.weak_from_this(), pending_job] {
    if (const auto locked = weak.lock()) queue_job(*locked, std::exchange(*pending_job, nullptr));
  });
}

void WorkerPool::queue_job(HttpExchange& exchange, Job job) {
  const auto shared_job = std::make_shared<Job>(std::move(job));
  exchange.add_cleanup([shared_job] {});
  std::unique_lock lock(mutex_);
  jobs_.push_back(shared_job);
  const bool needs_thread = jobs_.size() > idle_thread_count_ && threads_.size() < kMaxThreadCount;
  lock.unlock();
  condition_.notify_one();
  if (!needs_thread) return;
  try {
    threads_.emplace_back([this] { run_jobs(); });
  } catch (const std::system_error&) {
    // The process has reached its task limit. The job waits for a running thread, if there is one.
    if (threads_.empty()) {
      exchange.send_response(make_error_response(503, "cannot start a thread; raise the task limit"));
    }
  }
}

void WorkerPool::run_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    condition_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    --idle_thread_count_;
    if (is_stopping_) return;
    auto job = jobs_.front().lock();
    jobs_.pop_front();
    lock.unlock();
    if (job) task_queue_->post_task((*job)());
    job.reset();
    lock.lock();
  }
}

}  // namespace kestrel
