// The packets that the host sends on one interface, with the kernel's timestamps, read from shared memory.
#pragma once

#include <linux/filter.h>

#include <memory>

#include "base/bytes.hpp"
#include "base/file_descriptor.hpp"
#include "platform/ingress_clock.hpp"

struct tpacket2_hdr;  // NOLINT(readability-identifier-naming)

namespace kestrel {

class TransmitTap final : public TimestampQueue {
 public:
  enum class Content : std::uint8_t { kTimestamps, kPackets };

  struct Totals {
    std::uint64_t offered_count = 0;  // Accepted by the filter.
    std::uint64_t dropped_count = 0;  // Of those, for lack of space.
  };

  // Holds more than `queue_length` entries. A tap of timestamps sees every packet, and a tap of packets sees none until
  // set_filter. Requires CAP_NET_RAW.
  static Result<std::unique_ptr<TransmitTap>> open_tap(int interface_index, std::size_t queue_length, Content content);
  ~TransmitTap() override;

  Result<> set_filter(std::span<const sock_filter> program);

  [[nodiscard]] std::optional<Duration> get_oldest_timestamp() const override;
  void remove_oldest_timestamp() override;
  // Copies the OffloadHeader and the packet of the oldest entry, and returns their size, which is 0 if the packet was
  // dropped. Must be called once before each removal from a tap of packets.
  std::size_t read_oldest_packet(MutableByteView buffer);

  // True if the tap holds more than `index` entries. `index` is at most its queue_length.
  [[nodiscard]] bool has_entry(std::size_t index) const;

  Totals read_totals();
  // Returns the interface's txqueuelen.
  [[nodiscard]] std::optional<std::size_t> read_interface_queue_length() const;

 private:
  TransmitTap(FileDescriptor socket, int interface_index, void* ring, std::size_t frame_size, std::size_t frame_count);
  // The oldest entry has `index` 0.
  [[nodiscard]] tpacket2_hdr& get_frame(std::size_t index) const;

  FileDescriptor socket_;
  int interface_index_;
  void* ring_;
  std::size_t frame_size_;
  std::size_t frame_count_;
  std::size_t oldest_index_ = 0;
  Totals totals_;
};

}  // namespace kestrel
