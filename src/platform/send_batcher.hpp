// Groups outgoing datagrams into batches for UDP_SEGMENT.
#pragma once

#include <functional>
#include <vector>

#include "base/address.hpp"
#include "base/identifiers.hpp"

namespace kestrel {

// Every datagram has `segment_size` bytes, except that the last may be shorter.
struct DatagramBatch {
  Endpoint destination;
  TrafficClass traffic_class = TrafficClass::kDefault;
  std::size_t segment_size = 0;
  Bytes datagrams;

  [[nodiscard]] std::size_t count_datagrams(std::size_t size) const { return (size + segment_size - 1) / segment_size; }
};

// Preserves the order of the datagrams to each destination.
class SendBatcher {
 public:
  static constexpr std::size_t kMaxSegmentCount = 64;  // The kernel's UDP_MAX_SEGMENTS.
  static constexpr std::size_t kMaxBatchSize = 65507;  // The largest UDP payload over IPv4.
  static constexpr std::size_t kMaxOpenBatchCount = 8;

  using Sender = std::function<void(const DatagramBatch& batch)>;

  explicit SendBatcher(Sender sender) : sender_(std::move(sender)) {}

  void add_datagram(const Endpoint& destination, ByteView datagram, TrafficClass traffic_class);
  void flush_batches();

 private:
  [[nodiscard]] std::size_t find_open_batch(const Endpoint& destination) const;
  void send_batch(std::size_t index);

  Sender sender_;
  // The first `open_count_` batches are open, oldest first. The others keep their buffers for reuse.
  std::array<DatagramBatch, kMaxOpenBatchCount> batches_;
  std::size_t open_count_ = 0;
};

}  // namespace kestrel
