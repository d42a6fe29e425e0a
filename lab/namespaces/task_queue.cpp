#include "namespaces/task_queue.hpp"

#include <sys/eventfd.h>

namespace kestrel::lab::namespaces {

TaskQueue::TaskQueue(Reactor& producer, Reactor& consumer) : is_direct_(&producer == &consumer) {
  if (is_direct_) return;
  event_ = own_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
  // Each write is a new edge, so the counter need not be read.
  consumer.watch_descriptor(event_, EPOLLIN | EPOLLET, [this] { run_tasks(); });
  producer.add_flush_handler([this] { flush_tasks(); });
}

void TaskQueue::flush_tasks() {
  if (open_batch_.entries.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    waiting_batches_.push_back(std::exchange(open_batch_, {}));
    if (!spare_batches_.empty()) {
      open_batch_ = std::move(spare_batches_.back());
      spare_batches_.pop_back();
    }
    if (waiting_batches_.size() > 1) return;
  }
  check_system_call(eventfd_write(event_.get_number(), 1), "eventfd_write");
}

void TaskQueue::run_tasks() {
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(running_batches_, std::back_inserter(spare_batches_));
    running_batches_.clear();
    running_batches_.swap(waiting_batches_);
  }
  for (Batch& batch : running_batches_) {
    ByteReader reader(batch.bytes);
    for (const Entry& entry : batch.entries) entry.invoke(entry.closure.data(), reader.read_bytes(entry.size));
    batch.entries.clear();
    batch.bytes.clear();
  }
}

}  // namespace kestrel::lab::namespaces
