// Joins the datagrams of each UDP flow into one write to the TUN device, which the kernel splits again.
#pragma once

#include "base/time.hpp"
#include "platform/offload.hpp"

namespace kestrel {

// Preserves the order within each flow.
class UdpCoalescer {
 public:
  static constexpr std::size_t kMaxFlowCount = 64;
  static constexpr std::size_t kMaxSegmentCount = 64;

  // `expiry_time` is the earliest of the joined datagrams'.
  using Writer = std::function<void(const OffloadHeader&, ByteView, TimePoint expiry_time)>;

  explicit UdpCoalescer(Writer writer) : writer_(std::move(writer)) {}

  // Returns false if `packet` was not taken. All earlier packets of its flow have then been written. Unless
  // `may_wait`, it is taken only to complete a write that is made at once.
  bool add_packet(ByteView packet, TimePoint expiry_time, bool may_wait);
  void flush_packets();

 private:
  struct Flow {
    Bytes packet;  // The first datagram, and the payloads of the others.
    std::size_t key_hash = 0;
    std::size_t ip_header_size = 0;
    std::size_t segment_size = 0;
    std::size_t segment_count = 0;
    TimePoint expiry_time;
  };

  void write_packet(Flow& flow);
  void write_flow(std::size_t index);  // Also closes it.

  Writer writer_;
  // The first `open_count_` flows hold datagrams, oldest first. The others keep their buffers for reuse.
  std::array<Flow, kMaxFlowCount> flows_;
  std::size_t open_count_ = 0;
};

}  // namespace kestrel
