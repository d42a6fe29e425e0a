// Writes one thread's packets to the host before their deadlines.
#pragma once

#include "platform/tun_device.hpp"
#include "platform/udp_coalescer.hpp"
#include "platform/write_thread.hpp"

namespace kestrel {

class TunWriter {
 public:
  // `device` must outlive this object.
  explicit TunWriter(TunDevice& device);

  // Drops `packet` if `expiry_time` has passed. It may be held until flush_packets, unless it is a small real-time
  // packet or expires soon.
  void write_packet(ByteView packet, TimePoint expiry_time);
  void flush_packets();
  // Writes pass through `thread` from now on. Its writes must have finished before this object is destroyed.
  void set_write_thread(WriteThread& thread) { write_thread_ = &thread; }

 private:
  void submit_packet(const OffloadHeader& header, ByteView packet, TimePoint expiry_time);
  // May run on the write thread.
  void write_to_device(const OffloadHeader& header, ByteView packet, TimePoint expiry_time);

  TunDevice& device_;
  TcpCoalescer tcp_coalescer_;
  UdpCoalescer udp_coalescer_;
  WriteThread* write_thread_ = nullptr;
};

}  // namespace kestrel
