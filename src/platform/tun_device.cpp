#include "platform/tun_device.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include "platform/route_socket.hpp"

namespace kestrel {
namespace {

// Limits the age of the ingress clock's last sample, on which it falls back after a step of the wall clock.
constexpr Duration kIdleSampleInterval = 1s;

constexpr unsigned kTcpOffloads = TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6;
constexpr unsigned kUdpOffloads = 0x20 | 0x40;  // TUN_F_USO4 and TUN_F_USO6, which Linux 6.2 added.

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
  // A persistent device keeps the header size that its previous user set.
  const int header_size = sizeof(OffloadHeader);
  if (ioctl(descriptor.get_number(), TUNSETVNETHDRSZ, &header_size) < 0) {
    return make_system_error("cannot set the offload header size of {}", name);
  }
  if (ioctl(descriptor.get_number(), TUNSETOFFLOAD, kTcpOffloads | kUdpOffloads) < 0 &&
      ioctl(descriptor.get_number(), TUNSETOFFLOAD, kTcpOffloads) < 0) {
    return make_system_error("cannot enable offloads on {}", name);
  }

  // The tap is attached before the device is up, so that every packet has a timestamp.
  const auto interface_index = static_cast<int>(if_nametoindex(name.c_str()));
  auto tap = TransmitTap::open_tap(interface_index, kQueueLength);
  if (!tap) return tl::unexpected(tap.error());
  std::unique_ptr<TunDevice> device(new TunDevice(std::move(descriptor), interface_index, std::move(*tap)));

  // A packet that waited in a queueing discipline would be stamped only when it left it.
  RouteSocket route_socket;
  route_socket.disable_link_local_address(interface_index);
  const Result<> result = route_socket.remove_queueing_discipline(interface_index).and_then([&] {
    return route_socket.set_interface_up(interface_index, mtu, kQueueLength);
  });
  if (!result) return make_error("{}: {}", name, result.error().message);
  return device;
}

TunDevice::TunDevice(FileDescriptor descriptor, int interface_index, std::unique_ptr<TransmitTap> tap)
    : descriptor_(std::move(descriptor)),
      interface_index_(interface_index),
      tap_(std::move(tap)),
      ingress_clock_(*tap_, sample_clocks()),
      read_buffer_(sizeof(OffloadHeader) + kMaxIpPacketSize + 64),
      coalescer_([this](const OffloadHeader& header, ByteView packet) { submit_packet(header, packet, kNever); }) {}

Result<> TunDevice::read_packets(bool is_readable, const PacketHandler& handle_packet) {
  const ClockSample sample = sample_clocks();
  ingress_clock_.begin_batch(sample);
  TimePoint ingress_time;
  TimePoint now;
  const auto handle_segment = [&](ByteView packet) { handle_packet(packet, ingress_time, now); };

  for (std::size_t packet_count = 0; packet_count < kBatchPacketCount;) {
    const bool may_have_packet = std::exchange(is_readable, false) || ingress_clock_.has_timestamps();
    const ssize_t size = may_have_packet ? read(get_descriptor(), read_buffer_.data(), read_buffer_.size()) : 0;
    if (size < 0 && errno == EBADFD) return make_error("the TUN device was deleted");
    if (size <= static_cast<ssize_t>(sizeof(OffloadHeader))) {
      // The idle timeout moves only once per interval, because each move re-arms the timer.
      if (sample.end_time >= idle_timeout_) idle_timeout_ = sample.end_time + kIdleSampleInterval;
      next_timeout_ = std::min(ingress_clock_.handle_empty_queue(), idle_timeout_);
      return {};
    }
    now = read_clock();
    ingress_time = ingress_clock_.take_ingress_time(now);
    OffloadHeader header;
    std::memcpy(&header, read_buffer_.data(), sizeof header);
    const MutableByteView packet = MutableByteView(read_buffer_).first(size).subspan(sizeof header);
    packet_count += std::max<std::size_t>(1, split_offloaded_packet(header, packet, std::cref(handle_segment)));
  }
  next_timeout_ = now + IngressClock::kMaxEnqueueDelay;
  return {};
}

void TunDevice::write_packet(ByteView packet, TimePoint expiry_time) {
  if (expiry_time >= kNever && coalescer_.add_packet(packet)) return;
  coalescer_.flush_packets();
  submit_packet({}, packet, expiry_time);
}

void TunDevice::submit_packet(const OffloadHeader& header, ByteView packet, TimePoint expiry_time) {
  const auto write = [this, header, expiry_time](ByteView bytes) { write_to_device(header, bytes, expiry_time); };
  write_thread_ != nullptr ? write_thread_->submit_write(packet, write) : write(packet);
}

void TunDevice::write_to_device(const OffloadHeader& header, ByteView packet, TimePoint expiry_time) {
  const std::array<iovec, 2> parts = {{{const_cast<OffloadHeader*>(&header), sizeof header},
                                       {const_cast<std::uint8_t*>(packet.data()), packet.size()}}};
  if (expiry_time < kNever && read_clock() > expiry_time) {
    ++expired_packet_count_;
    return;
  }
  // The write fails only if the packet is malformed or the device is down, and the packet is then dropped.
  std::ignore = writev(get_descriptor(), parts.data(), parts.size());
}

}  // namespace kestrel
