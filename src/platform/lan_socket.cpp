#include "platform/lan_socket.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include "platform/late_write.hpp"
#include "platform/packet_filter.hpp"
#include "platform/socket_options.hpp"
#include "traffic/checksum.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {
namespace {

constexpr int kBatchPacketCount = 64;
constexpr std::size_t kMaxPacketSize = 2000;
// An announcement has the first experimental EtherType, and goes to a locally administered group.
constexpr MacAddress kAnnouncementAddress = {0x03, 'k', 'e', 's', 't', 'r'};
constexpr std::string_view kAnnouncement = "kestrel lan";
constexpr std::uint32_t kVlanIdMask = 0xfff;

constexpr sock_filter make_metadata_load(int field) {
  return make_statement(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + field);
}

// Accepts the multicast IP packets and announcements of the interface's own VLAN. The socket also gets the frames of
// every other VLAN on the cable, with the tag moved to their metadata. A tag with VLAN ID 0 carries only a priority.
constexpr std::array kFrameFilter = {kLoadPacketType,
                                     make_jump(BPF_JEQ, PACKET_MULTICAST, 0, 9),
                                     make_metadata_load(SKF_AD_VLAN_TAG_PRESENT),
                                     make_jump(BPF_JEQ, 0, 2, 0),
                                     make_metadata_load(SKF_AD_VLAN_TAG),
                                     make_jump(BPF_JSET, kVlanIdMask, 5, 0),
                                     make_metadata_load(SKF_AD_PROTOCOL),
                                     make_jump(BPF_JEQ, ETH_P_IP, 2, 0),
                                     make_jump(BPF_JEQ, ETH_P_IPV6, 1, 0),
                                     make_jump(BPF_JEQ, ETH_P_802_EX1, 0, 1),
                                     make_statement(BPF_RET, kMaxPacketSize),
                                     make_statement(BPF_RET, 0)};

MacAddress get_mac_address(const sockaddr_ll& address) {
  MacAddress result;
  std::copy_n(address.sll_addr, result.size(), result.begin());
  return result;
}

// Ethernet pads a short packet.
MutableByteView remove_padding(MutableByteView packet) {
  ByteReader reader(packet);
  const bool is_ipv6 = reader.read_byte() >> 4 == 6;
  reader.read_bytes(is_ipv6 ? 3 : 1);
  return packet.first(std::min(packet.size(), reader.read_integer(2) + (is_ipv6 ? kIpv6HeaderSize : 0)));
}

// A virtual interface leaves only the pseudo-header's sum in the checksum field.
void complete_udp_checksum(MutableByteView packet, const PacketInfo& info) {
  const MutableByteView segment = packet.last(kUdpHeaderSize + info.payload.size());
  const std::uint16_t checksum = compute_checksum(segment);
  ByteWriter(segment.subspan(6)).write_integer(checksum != 0 ? checksum : UINT16_MAX, 2);
}

}  // namespace

Result<std::unique_ptr<LanSocket>> LanSocket::open_socket(int interface_index, std::vector<IpAddress> groups) {
  std::unique_ptr<LanSocket> lan(new LanSocket(interface_index, std::move(groups)));
  lan->descriptor_ = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = interface_index};
  if (!lan->descriptor_.is_open() || !attach_program(lan->descriptor_, kFrameFilter) ||
      !lan->descriptor_.set_socket_option(SOL_PACKET, PACKET_AUXDATA, 1) ||
      !lan->descriptor_.set_socket_option(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) ||
      !lan->descriptor_.set_socket_option(SOL_SOCKET, SO_TIMESTAMPNS, 1) ||
      bind(lan->descriptor_.get_number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) {
    return make_system_error("cannot open a packet socket");
  }
  packet_mreq membership{.mr_ifindex = interface_index, .mr_type = PACKET_MR_MULTICAST, .mr_alen = ETH_ALEN};
  std::ranges::copy(kAnnouncementAddress, membership.mr_address);
  lan->descriptor_.set_socket_option(SOL_PACKET, PACKET_ADD_MEMBERSHIP, membership);  // Fails if it is not Ethernet.
  lan->timer_ = FileDescriptor(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC));
  lan->epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  for (const FileDescriptor* descriptor : {&lan->descriptor_, &lan->timer_}) {
    epoll_event event{.events = EPOLLIN};
    if (epoll_ctl(lan->get_descriptor(), EPOLL_CTL_ADD, descriptor->get_number(), &event) < 0) {
      return make_system_error("cannot watch the packet socket and its timer");
    }
  }
  const std::lock_guard lock(lan->mutex_);
  lan->send_announcement(read_clock());
  lan->arm_timer(read_clock());
  for (const IpAddress& group : lan->groups_) {
    const FileDescriptor& member =
        lan->memberships_.emplace_back(socket(group.is_ipv6 ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (!member.is_open() || !join_multicast_group(member, interface_index, group)) {
      return make_system_error("cannot join the multicast group {}", format_address(group));
    }
  }
  return lan;
}

void LanSocket::send_announcement(TimePoint now) {
  announcement_time_ = now + LanArbiter::kAnnouncementInterval;
  arbiter_.remove_old_entries(now);
  sockaddr_ll address{};
  socklen_t size = sizeof address;
  getsockname(descriptor_.get_number(), reinterpret_cast<sockaddr*>(&address), &size);
  if (address.sll_halen != ETH_ALEN) return;
  arbiter_.set_own_address(get_mac_address(address));
  address.sll_protocol = htons(ETH_P_802_EX1);
  std::ranges::copy(kAnnouncementAddress, address.sll_addr);
  sendto(descriptor_.get_number(), kAnnouncement.data(), kAnnouncement.size(), 0,
         reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

// Arming also ends the readability of a timer that has expired.
void LanSocket::arm_timer(TimePoint now) {
  const TimePoint time = std::min(announcement_time_, arbiter_.get_next_timeout());
  if (std::exchange(timer_time_, time) == time) return;
  const Duration interval = std::max<Duration>(time - now, 1us);
  const itimerspec setting{.it_value = {.tv_sec = interval / 1s, .tv_nsec = (interval % 1s).count() * 1000}};
  timerfd_settime(timer_.get_number(), 0, &setting, nullptr);
}

std::size_t LanSocket::receive_packets(const PacketHandler& handle_packet) {
  read_frames(handle_packet);
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock();
  if (now >= announcement_time_) send_announcement(now);
  std::size_t late_count = 0;
  for (const LanArbiter::HeldPacket& packet : arbiter_.take_due_packets(now)) {
    write_packet(packet.bytes);
    if (is_write_late(packet.expiry_time)) ++late_count;
  }
  arm_timer(now);
  return late_count;
}

void LanSocket::read_frames(const PacketHandler& handle_packet) {
  for (int count = 0; count < kBatchPacketCount; ++count) {
    std::array<std::uint8_t, kMaxPacketSize> buffer;
    alignas(cmsghdr) std::array<std::uint8_t, 128> control;
    iovec vector{buffer.data(), buffer.size()};
    sockaddr_ll source{};
    msghdr header{.msg_name = &source,
                  .msg_namelen = sizeof source,
                  .msg_iov = &vector,
                  .msg_iovlen = 1,
                  .msg_control = control.data(),
                  .msg_controllen = control.size()};
    const ClockSample start_sample = sample_clocks();
    const ssize_t size = recvmsg(descriptor_.get_number(), &header, 0);
    if (size < 0) {
      if (errno == EAGAIN) wall_clock_ = WallClockRange(start_sample);
      return;
    }
    const ClockSample sample = sample_clocks();
    wall_clock_.add_sample(sample);
    if (source.sll_protocol == htons(ETH_P_802_EX1)) {
      const std::string_view text(reinterpret_cast<const char*>(buffer.data()), size);
      const std::lock_guard lock(mutex_);
      // A node that has just started learns of this one at once.
      if (text.starts_with(kAnnouncement) && arbiter_.add_node(get_mac_address(source), sample.end_time)) {
        announcement_time_ = sample.end_time;
      }
      continue;
    }
    const MutableByteView packet = remove_padding(MutableByteView(buffer).first(size));
    const std::optional<PacketInfo> info = parse_ip_packet(packet);
    if (!info || info->key.protocol != kProtocolUdp || std::ranges::count(groups_, info->key.destination) == 0) {
      continue;
    }

    {
      const std::lock_guard lock(mutex_);
      arbiter_.observe_packet(*info, sample.end_time);
      if (arbiter_.is_node(get_mac_address(source))) continue;
    }

    TimePoint ingress_time = kDistantPast;
    for (cmsghdr* message = CMSG_FIRSTHDR(&header); message != nullptr; message = CMSG_NXTHDR(&header, message)) {
      if (message->cmsg_level == SOL_SOCKET && message->cmsg_type == SCM_TIMESTAMPNS) {
        ingress_time = wall_clock_.get_earliest_time(to_duration(read_control_value<timespec>(message)));
      } else if (message->cmsg_level == SOL_PACKET && message->cmsg_type == PACKET_AUXDATA && !info->is_fragment &&
                 (read_control_value<tpacket_auxdata>(message).tp_status & TP_STATUS_CSUMNOTREADY) != 0) {
        complete_udp_checksum(packet, *info);
      }
    }
    handle_packet(packet, ingress_time, sample.end_time);
  }
}

std::size_t LanSocket::send_packet(ByteView packet, TimePoint expiry_time) {
  const std::optional<PacketInfo> info = parse_ip_packet(packet);
  if (!info || std::ranges::count(groups_, info->key.destination) == 0) return 0;
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock();
  std::size_t late_count = 0;
  if (now <= expiry_time && arbiter_.admit_packet(packet, expiry_time, now)) {
    write_packet(packet);
    if (is_write_late(expiry_time)) ++late_count;
  }
  arm_timer(now);
  return late_count;
}

void LanSocket::write_packet(ByteView packet) const {
  const IpAddress group = parse_ip_packet(packet)->key.destination;
  sockaddr_ll address{.sll_family = AF_PACKET,
                      .sll_protocol = htons(group.is_ipv6 ? ETH_P_IPV6 : ETH_P_IP),
                      .sll_ifindex = interface_index_,
                      .sll_halen = ETH_ALEN};
  // The MAC addresses of RFC 2464 and RFC 1112.
  const std::uint64_t low_bits = ByteReader(group.get_bytes().last(4)).read_integer(4);
  ByteWriter(address.sll_addr)
      .write_integer(group.is_ipv6 ? 0x3333'0000'0000 | low_bits : 0x0100'5e00'0000 | (low_bits & 0x7f'ffff), ETH_ALEN);
  sendto(descriptor_.get_number(), packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&address),
         sizeof address);
}

}  // namespace kestrel
