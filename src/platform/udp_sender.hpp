// Sends the datagrams of one UDP port, so that a command never waits in the host behind a lower class.
#pragma once

#include "base/file_descriptor.hpp"
#include "platform/drop_counter.hpp"
#include "platform/send_limiter.hpp"
#include "platform/write_thread.hpp"

namespace kestrel {

class UdpSender {
 public:
  using AddressLookup = std::function<std::optional<IpAddress>(const Endpoint& destination)>;

  // Both sockets are bound to the port, and must outlive this object.
  UdpSender(const FileDescriptor& main_socket, const FileDescriptor& command_socket, AddressLookup find_local_address,
            bool marks_dscp);

  // Sends pass through `thread` from now on. Its writes must have finished before this object is destroyed.
  void set_write_thread(WriteThread& thread) { write_thread_ = &thread; }
  void set_drop_counter(DropCounter& counter) { drops_ = &counter; }

  // Holds `datagram` until flush_datagrams, or for longer if the interface is busy and it is not a command.
  void send_datagram(const Endpoint& destination, ByteView datagram, TrafficClass traffic_class) {
    batcher_.add_datagram(destination, datagram, traffic_class);
  }
  // Must also be called at get_next_timeout.
  void flush_datagrams(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return limiter_.get_next_timeout(); }

  // Returns the error number of the last datagram that the kernel refused since the previous call, or 0.
  int take_error_number() { return error_number_.exchange(0); }

 private:
  struct Header {
    Endpoint destination;
    std::optional<IpAddress> local_address;
    TrafficClass traffic_class;
    std::uint16_t segment_size;
  };

  void submit_batch(const DatagramBatch& batch, ByteView datagrams);
  static bool uses_main_socket(const Header& header);
  void count_drops(HostDrop reason, std::size_t count);
  // These may run on the write thread. The second returns 0 or an error number.
  void send_batch(const Header& header, ByteView datagrams);
  int send_message(const Header& header, ByteView datagrams);
  const FileDescriptor& select_socket(const Header& header);
  [[nodiscard]] int get_type_of_service(TrafficClass traffic_class) const;

  const FileDescriptor& main_socket_;
  const FileDescriptor& command_socket_;
  AddressLookup find_local_address_;
  bool marks_dscp_;
  bool supports_segmentation_ = true;
  int main_socket_priority_ = 0;
  int command_socket_priority_ = 0;
  WriteThread* write_thread_ = nullptr;
  DropCounter* drops_ = nullptr;
  std::atomic<int> error_number_ = 0;
  std::atomic<std::size_t> pending_size_ = 0;  // For the main socket, in the write thread's queue.
  SendBatcher batcher_;
  SendLimiter limiter_;
};

}  // namespace kestrel
