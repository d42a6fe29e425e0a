// Passes calls, each with a copy of some bytes, from one reactor's thread to another's, in order and in batches.
#pragma once

#include <mutex>

#include "base/bytes.hpp"
#include "namespaces/reactor.hpp"

namespace kestrel::lab::namespaces {

class TaskQueue {
 public:
  // If the two are the same reactor, each task runs at once. Neither may be polling during this call.
  TaskQueue(Reactor& producer, Reactor& consumer);
  TaskQueue(const TaskQueue&) = delete;
  TaskQueue& operator=(const TaskQueue&) = delete;

  // Calls `task(bytes)` on the consumer's thread, no later than after the producer's next poll.
  template <typename Task>
  void submit_task(ByteView bytes, const Task& task) {
    static_assert(std::is_trivially_copyable_v<Task> && sizeof(Task) <= sizeof(Entry::closure));
    if (is_direct_) return task(bytes);
    Entry& entry = open_batch_.entries.emplace_back();
    entry.invoke = [](const void* closure, ByteView copy) { (*static_cast<const Task*>(closure))(copy); };
    entry.size = bytes.size();
    new (entry.closure.data()) Task(task);
    open_batch_.bytes.insert(open_batch_.bytes.end(), bytes.begin(), bytes.end());
    if (open_batch_.entries.size() == kMaxBatchSize) flush_tasks();
  }

  // For the producer: passes the submitted tasks on now.
  void flush_tasks();
  // For the consumer: runs the tasks that were passed on. None of this queue's tasks may call it.
  void run_tasks();

 private:
  // A burst is passed on in parts, so that both threads work on it at once.
  static constexpr std::size_t kMaxBatchSize = 64;

  // Unlike std::function, it holds its closure without an allocation.
  struct Entry {
    void (*invoke)(const void* closure, ByteView bytes);
    std::size_t size;
    alignas(std::uint64_t) std::array<std::byte, 64> closure;
  };
  struct Batch {
    std::vector<Entry> entries;
    Bytes bytes;
  };

  bool is_direct_;
  FileDescriptor event_;
  Batch open_batch_;
  std::vector<Batch> running_batches_;

  std::mutex mutex_;  // Guards the members below.
  std::vector<Batch> waiting_batches_;
  std::vector<Batch> spare_batches_;
};

}  // namespace kestrel::lab::namespaces
