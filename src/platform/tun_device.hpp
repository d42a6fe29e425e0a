// The TUN device: packets from the host with their ingress times.
#pragma once

#include <deque>
#include <set>
#include <string>

#include "platform/command_filter.hpp"
#include "platform/drop_counter.hpp"
#include "platform/offload.hpp"
#include "platform/transmit_tap.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {

// The device has one queue, which a flood fills. So commands are read from a packet socket, which sees them before that
// queue, and their copies in the queue are discarded. See journal/kernel-queues.md.
class TunDevice {
 public:
  // In packets: twelve simultaneous keyframes of 400 kB.
  static constexpr std::size_t kQueueLength = 4096;
  // A batch ends at the first read that reaches this number of packets.
  static constexpr std::size_t kBatchPacketCount = 512;

  using PacketHandler = std::function<void(ByteView packet, TimePoint ingress_time, TimePoint now)>;

  // Creates the device or attaches to it, and sets it up. The device, its addresses and its routes outlive the process.
  // While nothing is attached it drops every packet, which would otherwise follow the default route unencrypted.
  static Result<std::unique_ptr<TunDevice>> open_device(const std::string& name, std::size_t mtu);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_number(); }
  [[nodiscard]] int get_interface_index() const { return interface_index_; }

  // Selects the packets that bypass the device's queue. The change repeats and reorders no packet, but one that the
  // filter no longer selects may be dropped during it.
  Result<> set_command_filter(CommandFilter filter);

  // Reads a bounded batch. Called when the descriptor is readable, and at get_next_timeout. Fails if the device has
  // been deleted.
  Result<> read_packets(bool is_readable, const PacketHandler& handle_packet);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

  [[nodiscard]] bool has_udp_offloads() const { return has_udp_offloads_; }
  [[nodiscard]] DropCounter& get_drop_counter() { return drops_; }

 private:
  struct HeldCommand {
    [[nodiscard]] ByteView get_packet() const { return ByteView(bytes).subspan(sizeof(OffloadHeader)); }

    Bytes bytes;             // An OffloadHeader and the packet.
    TimePoint ingress_time;  // A lower bound.
    TimePoint read_time;     // An upper bound of the same.
    FlowKey flow;
    bool is_first_fragment = false;
  };

  TunDevice(FileDescriptor descriptor, int interface_index, std::unique_ptr<TransmitTap> timestamp_tap,
            std::unique_ptr<TransmitTap> command_tap, const ClockSample& sample);
  // Reads a batch from the device's queue, and returns true if that is then empty.
  Result<bool> read_queue(bool is_readable, const PacketHandler& handle_packet);
  void read_command_tap();
  // Removes the first `count` of held_commands_, and passes those that command_filter_ selects. The device's queue
  // supplies the others. Returns the number of packets.
  std::size_t pass_held_commands(std::size_t count, const PacketHandler& handle_packet);
  std::size_t pass_command(HeldCommand& command, const PacketHandler& handle_packet);
  // Passes the commands that wait behind more than a batch, unless they would overtake fragments of their flow.
  void bypass_queue(const PacketHandler& handle_packet);
  // Requires that the device's queue holds no packet from before filter_change_time_.
  void finish_filter_change() { command_filter_ = *std::exchange(next_filter_, std::nullopt); }
  void count_queue_drops();

  FileDescriptor descriptor_;
  int interface_index_;
  std::unique_ptr<TransmitTap> timestamp_tap_;
  std::unique_ptr<TransmitTap> command_tap_;
  IngressClock ingress_clock_;
  IngressClock command_clock_;
  CommandFilter command_filter_;
  // The kernel's filter since `filter_change_time_`, while earlier packets may still be queued.
  std::optional<CommandFilter> next_filter_;
  TimePoint filter_change_time_;
  // Read from the tap. Each waits for its copy in the device's queue, because the tap can miss earlier packets of its
  // flow: fragments without ports, and those from before a change of the filter.
  std::deque<HeldCommand> held_commands_;
  // The last command of each was a first fragment, so the others may still be in the device's queue.
  std::set<FlowKey> fragmented_flows_;
  TimePoint queue_ingress_time_ = kDistantPast;  // Of the last packet that was read from the device's queue.
  std::uint64_t queue_packet_count_ = 0;         // Read from the device's queue, without the copies of commands.
  TimePoint drop_count_time_ = kDistantPast;
  TimePoint next_timeout_ = kDistantPast;
  TimePoint idle_timeout_ = kDistantPast;
  Bytes read_buffer_;
  Bytes command_buffer_;
  bool has_udp_offloads_ = false;
  DropCounter drops_;
};

}  // namespace kestrel
