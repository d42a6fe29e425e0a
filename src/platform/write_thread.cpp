#include "platform/write_thread.hpp"

#include "platform/clock.hpp"

namespace kestrel {
namespace {

// A batch ends at this fraction of the queue's limits, so that both threads work at once.
constexpr std::size_t kBatchesPerQueue = 4;

}  // namespace

WriteThread::WriteThread(const std::function<void()>& initialize)
    : thread_([this, initialize] {
        initialize();
        run_loop();
      }) {}

WriteThread::~WriteThread() {
  wait_for_writes();
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  work_condition_.notify_one();
  thread_.join();
}

void WriteThread::set_enabled(bool is_enabled) {
  if (is_enabled == is_enabled_) return;
  wait_for_writes();
  is_enabled_ = is_enabled;
  const std::lock_guard lock(mutex_);
  spare_batches_.clear();
}

void WriteThread::add_entry(const Entry& entry, ByteView bytes) {
  open_batch_.entries.push_back(entry);
  open_batch_.bytes.insert(open_batch_.bytes.end(), bytes.begin(), bytes.end());
  if (open_batch_.entries.size() >= kMaxQueuedWriteCount / kBatchesPerQueue ||
      open_batch_.bytes.size() >= kMaxQueuedSize / kBatchesPerQueue) {
    flush_writes();
  }
}

void WriteThread::flush_writes() {
  if (!is_enabled_) {
    run_writes(open_batch_);
    open_batch_.entries.clear();
    open_batch_.bytes.clear();
    return;
  }
  {
    const TimePoint now = read_clock();
    std::unique_lock lock(mutex_);
    progress_condition_.wait(lock, [&] {
      return queue_.empty() || (queued_write_count_ < kMaxQueuedWriteCount && queued_size_ < kMaxQueuedSize &&
                                now - queue_.front().queue_time < kMaxQueueDelay);
    });
    if (open_batch_.entries.empty()) return;
    open_batch_.queue_time = now;
    queued_write_count_ += open_batch_.entries.size();
    queued_size_ += open_batch_.bytes.size();
    queue_.push_back(std::exchange(open_batch_, {}));
    if (!spare_batches_.empty()) {
      open_batch_ = std::move(spare_batches_.back());
      spare_batches_.pop_back();
    }
  }
  work_condition_.notify_one();
}

void WriteThread::wait_for_writes() {
  flush_writes();
  std::unique_lock lock(mutex_);
  progress_condition_.wait(lock, [&] { return queue_.empty(); });
}

void WriteThread::run_writes(const Batch& batch) {
  ByteReader reader(batch.bytes);
  for (const Entry& entry : batch.entries) entry.invoke(entry.closure.data(), reader.read_bytes(entry.size));
}

void WriteThread::run_loop() {
  std::unique_lock lock(mutex_);
  while (true) {
    work_condition_.wait(lock, [&] { return is_stopping_ || !queue_.empty(); });
    if (queue_.empty()) return;
    Batch& batch = queue_.front();
    lock.unlock();
    run_writes(batch);
    lock.lock();
    queued_write_count_ -= batch.entries.size();
    queued_size_ -= batch.bytes.size();
    batch.entries.clear();
    batch.bytes.clear();
    if (spare_batches_.size() < 2 * kBatchesPerQueue) spare_batches_.push_back(std::move(batch));
    queue_.pop_front();
    progress_condition_.notify_one();
  }
}

}  // namespace kestrel
