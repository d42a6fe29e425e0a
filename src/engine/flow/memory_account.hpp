// The bytes that one peer's flows hold in one direction, as a part of the node's total.
#pragma once

#include "base/identifiers.hpp"

namespace kestrel {

class MemoryAccount {
 public:
  static constexpr std::size_t kMaxNodeElasticBytes = std::size_t{128} << 20;
  static constexpr std::size_t kMaxNodeVideoBytes = 2 * kMaxNodeElasticBytes;
  // A peer may hold this much whatever the others hold.
  static constexpr std::size_t kGuaranteedBytes = std::size_t{256} << 10;

  // `node_bytes` is the sum of one shard, which gets an equal part of the limits.
  explicit MemoryAccount(std::size_t& node_bytes, std::size_t shard_count = 1)
      : node_bytes_(node_bytes), shard_count_(shard_count) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount() { node_bytes_ -= bytes_; }

  [[nodiscard]] std::size_t get_bytes() const { return bytes_; }

  void add_bytes(std::size_t size) {
    bytes_ += size;
    node_bytes_ += size;
  }

  void remove_bytes(std::size_t size) { add_bytes(-size); }

  // The node's limit does not apply to the classes above video, so no other peer can take their memory.
  [[nodiscard]] bool is_full(TrafficClass traffic_class, std::size_t max_peer_bytes) const {
    const std::size_t max_node_bytes = is_real_time(traffic_class) ? kMaxNodeVideoBytes : kMaxNodeElasticBytes;
    return bytes_ > max_peer_bytes || (traffic_class >= TrafficClass::kVideo && bytes_ > kGuaranteedBytes &&
                                       node_bytes_ * shard_count_ > max_node_bytes);
  }

 private:
  std::size_t& node_bytes_;
  std::size_t shard_count_;
  std::size_t bytes_ = 0;
};

}  // namespace kestrel
