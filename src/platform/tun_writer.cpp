#include "platform/tun_writer.hpp"

#include <sys/uio.h>

#include "platform/late_write.hpp"

namespace kestrel {
namespace {

// Video may wait for the end of the data plane's pass. Commands and voice are smaller, and are written at once.
constexpr std::size_t kMinHeldRealTimeSize = 512;
constexpr Duration kMinHeldTimeToExpiry = 10ms;

}  // namespace

TunWriter::TunWriter(TunDevice& device)
    : device_(device),
      tcp_coalescer_([this](const OffloadHeader& header, ByteView packet) { submit_packet(header, packet, kNever); }),
      udp_coalescer_(std::bind_front(&TunWriter::submit_packet, this)) {}

void TunWriter::write_packet(ByteView packet, TimePoint expiry_time) {
  const bool is_real_time = expiry_time < kNever;
  if (!is_real_time && tcp_coalescer_.add_packet(packet)) return;
  tcp_coalescer_.flush_packets();
  const bool may_wait =
      device_.has_udp_offloads() &&
      (!is_real_time || (packet.size() >= kMinHeldRealTimeSize && expiry_time > read_clock() + kMinHeldTimeToExpiry));
  if (!udp_coalescer_.add_packet(packet, expiry_time, may_wait)) submit_packet({}, packet, expiry_time);
}

void TunWriter::flush_packets() {
  udp_coalescer_.flush_packets();
  tcp_coalescer_.flush_packets();
}

void TunWriter::submit_packet(const OffloadHeader& header, ByteView packet, TimePoint expiry_time) {
  const auto write = [this, header, expiry_time](ByteView bytes) { write_to_device(header, bytes, expiry_time); };
  write_thread_ != nullptr ? write_thread_->submit_write(packet, write) : write(packet);
}

void TunWriter::write_to_device(const OffloadHeader& header, ByteView packet, TimePoint expiry_time) {
  const std::array<iovec, 2> parts = {{{const_cast<OffloadHeader*>(&header), sizeof header},
                                       {const_cast<std::uint8_t*>(packet.data()), packet.size()}}};
  const auto count_packets = [&] {
    return header.segment_size > 0 ? (packet.size() - header.header_size - 1) / header.segment_size + 1 : 1;
  };
  const auto count_drops = [&](HostDrop reason) { device_.get_drop_counter().add_drops(reason, count_packets()); };
  if (expiry_time < kNever && read_clock() > expiry_time) return count_drops(HostDrop::kExpiredBeforeWrite);
  // The write fails only if the packet is malformed or the device is down.
  if (writev(device_.get_descriptor(), parts.data(), parts.size()) < 0) return count_drops(HostDrop::kDeliveryError);
  if (is_write_late(expiry_time)) device_.get_drop_counter().add_late_writes(count_packets());
}

}  // namespace kestrel
