#include "platform/tun_device.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "platform/route_socket.hpp"

namespace kestrel {
namespace {

// Limits the age of the ingress clock's last sample, on which it falls back after a step of the wall clock.
constexpr Duration kIdleSampleInterval = 1s;
constexpr Duration kDropCountInterval = 250ms;
constexpr std::size_t kCommandQueueLength = 2048;  // 40 ms of commands to 1,000 peers at 50 Hz.
constexpr std::size_t kReadBufferSize = sizeof(OffloadHeader) + kMaxIpPacketSize + 64;

constexpr unsigned kTcpOffloads = TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6;
constexpr unsigned kUdpOffloads = 0x20 | 0x40;  // TUN_F_USO4 and TUN_F_USO6, which Linux 6.2 added.

// `bytes` holds an OffloadHeader and a packet. Returns the number of packets, but at least 1.
std::size_t pass_packets(MutableByteView bytes, TimePoint ingress_time, TimePoint now,
                         const TunDevice::PacketHandler& handle_packet) {
  OffloadHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  const auto handle_segment = [&](ByteView packet) { handle_packet(packet, ingress_time, now); };
  return std::max<std::size_t>(1,
                               split_offloaded_packet(header, bytes.subspan(sizeof header), std::cref(handle_segment)));
}

}  // namespace

Result<std::unique_ptr<TunDevice>> TunDevice::open_device(const std::string& name, std::size_t mtu) {
  FileDescriptor descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!descriptor.is_open()) return make_system_error("cannot open /dev/net/tun");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  if (ioctl(descriptor.get_number(), TUNSETIFF, &request) < 0) {
    return make_system_error("cannot create the TUN device {} (it must be unused, and CAP_NET_ADMIN is required)",
                             name);
  }
  // Any user could attach to a device without an owner.
  if (ioctl(descriptor.get_number(), TUNSETOWNER, geteuid()) < 0 ||
      ioctl(descriptor.get_number(), TUNSETPERSIST, 1) < 0) {
    return make_system_error("cannot make {} persistent", name);
  }
  // A persistent device keeps the header size that its previous user set.
  const int header_size = sizeof(OffloadHeader);
  if (ioctl(descriptor.get_number(), TUNSETVNETHDRSZ, &header_size) < 0) {
    return make_system_error("cannot set the offload header size of {}", name);
  }
  const bool has_udp_offloads = ioctl(descriptor.get_number(), TUNSETOFFLOAD, kTcpOffloads | kUdpOffloads) == 0;
  if (!has_udp_offloads && ioctl(descriptor.get_number(), TUNSETOFFLOAD, kTcpOffloads) < 0) {
    return make_system_error("cannot enable offloads on {}", name);
  }

  const auto interface_index = static_cast<int>(if_nametoindex(name.c_str()));
  const ClockSample sample = sample_clocks();
  auto timestamp_tap = TransmitTap::open_tap(interface_index, kQueueLength, TransmitTap::Content::kTimestamps);
  if (!timestamp_tap) return tl::unexpected(timestamp_tap.error());
  auto command_tap = TransmitTap::open_tap(interface_index, kCommandQueueLength, TransmitTap::Content::kPackets);
  if (!command_tap) return tl::unexpected(command_tap.error());
  std::unique_ptr<TunDevice> device(new TunDevice(std::move(descriptor), interface_index, std::move(*timestamp_tap),
                                                  std::move(*command_tap), sample));
  device->has_udp_offloads_ = has_udp_offloads;
  // A device that was already up may hold packets that entered before the tap, and so have no timestamp.
  for (; device->queue_packet_count_ < kQueueLength; ++device->queue_packet_count_) {
    if (read(device->get_descriptor(), device->read_buffer_.data(), device->read_buffer_.size()) < 0) break;
  }

  // A packet that waited in a queueing discipline would be stamped only when it left it.
  RouteSocket route_socket;
  route_socket.disable_link_local_address(interface_index);
  const Result<> result = route_socket.remove_queueing_discipline(interface_index).and_then([&] {
    return route_socket.set_interface_up(interface_index, mtu, kQueueLength);
  });
  if (!result) return make_error("{}: {}", name, result.error().message);
  return device;
}

TunDevice::TunDevice(FileDescriptor descriptor, int interface_index, std::unique_ptr<TransmitTap> timestamp_tap,
                     std::unique_ptr<TransmitTap> command_tap, const ClockSample& sample)
    : descriptor_(std::move(descriptor)),
      interface_index_(interface_index),
      timestamp_tap_(std::move(timestamp_tap)),
      command_tap_(std::move(command_tap)),
      ingress_clock_(*timestamp_tap_, sample),
      command_clock_(*command_tap_, sample),
      read_buffer_(kReadBufferSize),
      command_buffer_(kReadBufferSize) {}

Result<> TunDevice::set_command_filter(CommandFilter filter) {
  if (std::ranges::equal(std::as_bytes(filter.get_program()),
                         std::as_bytes((next_filter_ ? *next_filter_ : command_filter_).get_program()))) {
    return {};
  }
  return command_tap_->set_filter(filter.get_program()).map([&] {
    next_filter_ = std::move(filter);
    filter_change_time_ = read_clock();
  });
}

Result<> TunDevice::read_packets(bool is_readable, const PacketHandler& handle_packet) {
  const ClockSample sample = sample_clocks();
  ingress_clock_.begin_batch(sample);
  command_clock_.begin_batch(sample);
  next_timeout_ = sample.end_time + IngressClock::kMaxEnqueueDelay;
  // The ring of timestamps may have been full since the previous batch began. That loses no timestamp of a queued
  // packet unless txqueuelen has been raised.
  if (timestamp_tap_->has_entry(kQueueLength - kBatchPacketCount) &&
      timestamp_tap_->read_interface_queue_length().value_or(SIZE_MAX) > kQueueLength) {
    ingress_clock_.handle_lost_timestamps();
  }

  if (timestamp_tap_->has_entry(kBatchPacketCount)) bypass_queue(handle_packet);
  const Result<bool> is_empty = read_queue(is_readable, handle_packet);
  if (!is_empty) return tl::unexpected(is_empty.error());
  if (*is_empty) {
    // The idle timeout moves only once per interval, because each move re-arms the timer.
    if (sample.end_time >= idle_timeout_) idle_timeout_ = sample.end_time + kIdleSampleInterval;
    next_timeout_ = std::min(ingress_clock_.handle_empty_queue(), idle_timeout_);
    // A packet that met the previous filter may reach the queue until then.
    const TimePoint change_end = filter_change_time_ + IngressClock::kMaxEnqueueDelay;
    if (next_filter_ && sample.start_time >= change_end) finish_filter_change();
    if (next_filter_) {
      next_timeout_ = std::min(next_timeout_, change_end);
    } else {
      pass_held_commands(held_commands_.size(), handle_packet);
      fragmented_flows_.clear();
    }
  } else {
    bypass_queue(handle_packet);
  }
  if (command_clock_.may_have_packets()) next_timeout_ = sample.end_time;
  if (sample.end_time - drop_count_time_ >= kDropCountInterval) {
    drop_count_time_ = sample.end_time;
    count_queue_drops();
  }
  return {};
}

Result<bool> TunDevice::read_queue(bool is_readable, const PacketHandler& handle_packet) {
  read_command_tap();
  for (std::size_t packet_count = 0; packet_count < kBatchPacketCount;) {
    const bool may_have_packet = std::exchange(is_readable, false) || ingress_clock_.may_have_packets();
    const ssize_t size = may_have_packet ? read(get_descriptor(), read_buffer_.data(), read_buffer_.size()) : 0;
    if (size < 0 && errno == EBADFD) return make_error("the TUN device was deleted");
    if (size <= static_cast<ssize_t>(sizeof(OffloadHeader))) return true;
    // The tap sees a packet before the queue, so held_commands_ now has any entry for this one.
    read_command_tap();
    const TimePoint now = read_clock();
    const TimePoint ingress_time = ingress_clock_.take_ingress_time(now);
    queue_ingress_time_ = ingress_time;
    if (next_filter_ && ingress_time > filter_change_time_) finish_filter_change();
    const MutableByteView bytes = MutableByteView(read_buffer_).first(size);
    const ByteView packet = bytes.subspan(sizeof(OffloadHeader));
    const bool is_selected = command_filter_.accepts_packet(packet);
    const auto is_same = [&](const HeldCommand& command) { return std::ranges::equal(command.get_packet(), packet); };
    const auto held =
        is_selected || next_filter_ ? std::ranges::find_if(held_commands_, is_same) : held_commands_.end();
    if (held != held_commands_.end()) {
      packet_count += pass_held_commands(held - held_commands_.begin() + 1, handle_packet);
    } else if (is_selected) {
      ++packet_count;
    } else {
      ++queue_packet_count_;
    }
    if (!is_selected) packet_count += pass_packets(bytes, ingress_time, now, handle_packet);
  }
  return false;
}

void TunDevice::read_command_tap() {
  for (std::size_t count = 0; command_clock_.may_have_packets(); ++count) {
    // That is more than the tap held when the call began.
    if (count == 2 * kCommandQueueLength) return;
    const ByteView bytes = ByteView(command_buffer_).first(command_tap_->read_oldest_packet(command_buffer_));
    const TimePoint now = read_clock();
    const TimePoint ingress_time = command_clock_.take_ingress_time(now);
    if (bytes.empty()) continue;
    const PacketInfo info = parse_ip_packet(bytes.subspan(sizeof(OffloadHeader))).value_or(PacketInfo{});
    held_commands_.push_back({{bytes.begin(), bytes.end()}, ingress_time, now, info.key, info.is_first_fragment});
  }
  command_clock_.handle_empty_timestamps();
}

std::size_t TunDevice::pass_held_commands(std::size_t count, const PacketHandler& handle_packet) {
  std::size_t packet_count = 0;
  for (; count > 0; --count, held_commands_.pop_front()) {
    packet_count += pass_command(held_commands_.front(), handle_packet);
  }
  return packet_count;
}

std::size_t TunDevice::pass_command(HeldCommand& command, const PacketHandler& handle_packet) {
  if (!command_filter_.accepts_packet(command.get_packet())) return 0;
  fragmented_flows_.erase(command.flow);
  if (command.is_first_fragment) fragmented_flows_.insert(command.flow);
  return pass_packets(command.bytes, command.ingress_time, read_clock(), handle_packet);
}

// During a change of the filter, a command could overtake earlier ones of its flow that the tap has not seen.
void TunDevice::bypass_queue(const PacketHandler& handle_packet) {
  if (next_filter_) return;
  read_command_tap();
  for (HeldCommand& command : std::exchange(held_commands_, {})) {
    if (fragmented_flows_.contains(command.flow) && command.read_time >= queue_ingress_time_) {
      held_commands_.push_back(std::move(command));
    } else {
      pass_command(command, handle_packet);
    }
  }
}

// The device's queue dropped what the tap saw, the daemon did not read, and the queue cannot still hold.
void TunDevice::count_queue_drops() {
  const std::uint64_t offered_count = timestamp_tap_->read_totals().offered_count;
  const std::size_t max_queued_count =
      ingress_clock_.may_have_packets() ? timestamp_tap_->read_interface_queue_length().value_or(kQueueLength) + 1 : 0;
  const TransmitTap::Totals commands = command_tap_->read_totals();
  const std::uint64_t known_count =
      commands.offered_count + queue_packet_count_ + max_queued_count + drops_.get_count(HostDrop::kTunQueue);
  if (offered_count > known_count) drops_.add_drops(HostDrop::kTunQueue, offered_count - known_count);
  drops_.add_drops(HostDrop::kCommandQueue, commands.dropped_count - drops_.get_count(HostDrop::kCommandQueue));
}

}  // namespace kestrel
