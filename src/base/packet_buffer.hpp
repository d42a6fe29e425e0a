// An owned byte string whose storage comes from a per-thread pool, so that the data path does not call malloc.
#pragma once

#include <memory>
#include <memory_resource>
#include <utility>

#include "base/bytes.hpp"
#include "base/check.hpp"

namespace kestrel {

// Must be destroyed on the thread that created it.
class PacketBuffer {
 public:
  PacketBuffer() = default;
  // The content is uninitialized.
  explicit PacketBuffer(std::size_t size)
      : data_(nullptr, Deleter{static_cast<std::uint32_t>(size), pooled_bytes < kMaxPooledBytes}) {
    const bool is_pooled = data_.get_deleter().is_pooled;
    has_overflowed |= !is_pooled;
    pooled_bytes += is_pooled ? size : 0;
    data_.reset(static_cast<std::uint8_t*>(is_pooled ? get_pool().allocate(size, 1) : ::operator new(size)));
  }

  // Returns true once after a backlog of this thread has exceeded the pool and ended.
  static bool take_backlog_end() { return pooled_bytes < kMaxPooledBytes / 2 && std::exchange(has_overflowed, false); }

  [[nodiscard]] std::size_t size() const { return data_ ? data_.get_deleter().size : 0; }
  [[nodiscard]] MutableByteView get_bytes() { return {data_.get(), size()}; }
  [[nodiscard]] ByteView get_bytes() const { return {data_.get(), size()}; }

 private:
  // The pool never shrinks, so a backlog goes to the heap, which can return it to the system.
  static constexpr std::size_t kMaxPooledBytes = std::size_t{4} << 20;
  static inline thread_local std::size_t pooled_bytes = 0;
  static inline thread_local bool has_overflowed = false;

  struct Deleter {
    std::uint32_t size;
    bool is_pooled;
    void operator()(std::uint8_t* data) const {
      if (!is_pooled) return ::operator delete(data);
      KESTREL_CHECK(pooled_bytes >= size);  // Otherwise another thread created the buffer.
      pooled_bytes -= size;
      get_pool().deallocate(data, size, 1);
    }
  };

  static std::pmr::memory_resource& get_pool() {
#ifdef KESTREL_NO_PACKET_POOL  // AddressSanitizer cannot see the bounds and lifetimes of blocks inside a pool.
    return *std::pmr::new_delete_resource();
#else
    static constexpr std::pmr::pool_options kOptions{.max_blocks_per_chunk = 256, .largest_required_pool_block = 2048};
    thread_local std::pmr::unsynchronized_pool_resource pool(kOptions);
    return pool;
#endif
  }

  std::unique_ptr<std::uint8_t, Deleter> data_;
};

}  // namespace kestrel
