// Performs one producer's writes in order: on the producer's thread, or while enabled on a thread of its own. The
// kernel delivers a packet inside the call that writes it, which is most of a busy gateway's work. See
// journal/speed.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace kestrel {

struct WriteTotals {
  std::uint64_t count = 0;
  std::uint64_t size = 0;
};

class WriteThread {
 public:
  // The producer waits while the thread has more than this to write, which bounds the added delay.
  static constexpr std::size_t kMaxQueuedWriteCount = 256;
  static constexpr std::size_t kMaxQueuedSize = 1 << 20;
  // It also waits for a write this old, because a producer of equal real-time priority may be holding the thread's CPU.
  static constexpr Duration kMaxQueueDelay = 2ms;

  // The thread calls `initialize` first.
  explicit WriteThread(const std::function<void()>& initialize);
  ~WriteThread();

  // Disabling waits for the pending writes.
  void set_enabled(bool is_enabled);

  // Calls `write` with `bytes` or a copy of them. It must not block. The call may be held until flush_writes.
  template <typename Write>
  void submit_write(ByteView bytes, const Write& write) {
    static_assert(std::is_trivially_copyable_v<Write> && sizeof(Write) <= sizeof(Entry::closure));
    ++totals_.count;
    totals_.size += bytes.size();
    if (!is_enabled_ && bytes.size() > kMaxHeldSize) {
      flush_writes();
      return write(bytes);
    }
    Entry entry{.invoke = [](const void* closure, ByteView copy) { (*static_cast<const Write*>(closure))(copy); },
                .size = bytes.size()};
    new (entry.closure.data()) Write(write);
    add_entry(entry, bytes);
  }

  void flush_writes();
  void wait_for_writes();

  // Returns the writes that were submitted since the previous call.
  WriteTotals take_totals() { return std::exchange(totals_, {}); }
  [[nodiscard]] std::thread::native_handle_type get_native_handle() { return thread_.native_handle(); }

 private:
  // Without the thread, smaller writes are held too. Consecutive system calls find the kernel's code in the cache, and
  // share the wake-up of the CPU that forwards their packets.
  static constexpr std::size_t kMaxHeldSize = 2048;

  // Unlike std::function, it holds its closure without an allocation.
  struct Entry {
    void (*invoke)(const void* closure, ByteView bytes);
    std::size_t size;
    alignas(std::uint64_t) std::array<std::byte, 64> closure;
  };

  struct Batch {
    std::vector<Entry> entries;
    Bytes bytes;
    TimePoint queue_time;
  };

  void add_entry(const Entry& entry, ByteView bytes);
  static void run_writes(const Batch& batch);
  void run_loop();

  bool is_enabled_ = false;
  WriteTotals totals_;
  Batch open_batch_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable work_condition_;
  std::condition_variable progress_condition_;
  std::deque<Batch> queue_;  // The thread is writing the first.
  std::vector<Batch> spare_batches_;
  std::size_t queued_write_count_ = 0;
  std::size_t queued_size_ = 0;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace kestrel
