#include "platform/offload.hpp"

#include <algorithm>

#include "platform/header_fields.hpp"

namespace kestrel {
namespace {

using Segmentation = OffloadHeader::Segmentation;

constexpr std::size_t kMaxHeaderSize = 512;
constexpr std::size_t kMinTcpHeaderSize = 20;

constexpr std::uint32_t kTcpFin = 0x01;
constexpr std::uint32_t kTcpPush = 0x08;
constexpr std::uint32_t kTcpAck = 0x10;
constexpr std::uint32_t kTcpWindowReduced = 0x80;

std::size_t get_tcp_header_size(ByteView tcp) { return (read_field(tcp, kTcpDataOffset) >> 4) * 4; }

// The checksum field holds the sum of the pseudo-header, to which `correction` is added.
void finish_transport_checksum(MutableByteView transport, std::size_t checksum_offset, std::uint32_t correction) {
  const std::uint16_t checksum = compute_checksum(transport, correction);
  write_field(transport, {checksum_offset, 2}, checksum == 0 ? 0xffff : checksum);
}

}  // namespace

std::size_t split_offloaded_packet(const OffloadHeader& header, MutableByteView packet,
                                   const std::function<void(ByteView)>& handle_packet) {
  const std::size_t transport_offset = header.checksum_start;
  if (header.segmentation == Segmentation::kNone) {
    if ((header.flags & OffloadHeader::kNeedsChecksum) != 0) {
      if (transport_offset + header.checksum_offset + 2 > packet.size()) return 0;
      finish_transport_checksum(packet.subspan(transport_offset), header.checksum_offset, 0);
    }
    handle_packet(packet);
    return 1;
  }

  const bool is_udp = header.segmentation == Segmentation::kUdp;
  const std::size_t min_transport_size = is_udp ? kUdpHeaderSize : kMinTcpHeaderSize;
  if (header.segment_size == 0 || transport_offset + min_transport_size > packet.size() ||
      header.checksum_offset + 2U > min_transport_size ||
      transport_offset < (is_ipv6(packet) ? kIpv6HeaderSize : std::max(kIpv4HeaderSize, (packet[0] & 0xfUL) * 4))) {
    return 0;
  }
  const std::size_t header_size =
      transport_offset + (is_udp ? kUdpHeaderSize : get_tcp_header_size(packet.subspan(transport_offset)));
  if (header_size < transport_offset + min_transport_size || header_size > std::min(packet.size(), kMaxHeaderSize)) {
    return 0;
  }

  std::array<std::uint8_t, kMaxHeaderSize> first_header;
  std::memcpy(first_header.data(), packet.data(), header_size);
  const std::size_t payload_size = packet.size() - header_size;
  const auto negated_transport_size = static_cast<std::uint16_t>(~(packet.size() - transport_offset));

  std::size_t segment_count = 0;
  for (std::size_t offset = 0; offset < payload_size; offset += header.segment_size, ++segment_count) {
    // Each header overwrites the end of the previous segment, so no payload is copied.
    const std::size_t size = std::min<std::size_t>(header.segment_size, payload_size - offset);
    const MutableByteView segment = packet.subspan(offset, header_size + size);
    const MutableByteView transport = segment.subspan(transport_offset);
    std::memcpy(segment.data(), first_header.data(), header_size);
    if (!is_ipv6(segment)) {
      write_field(segment, kIpv4Identification, read_field(segment, kIpv4Identification) + segment_count);
    }
    finish_ip_header(segment);
    if (is_udp) {
      write_field(transport, kUdpLength, transport.size());
    } else {
      write_field(transport, kTcpSequence, read_field(transport, kTcpSequence) + offset);
      if (offset > 0) transport[kTcpFlags.offset] &= ~kTcpWindowReduced;
      if (offset + size < payload_size) transport[kTcpFlags.offset] &= ~(kTcpFin | kTcpPush);
    }
    finish_transport_checksum(transport, header.checksum_offset, negated_transport_size + transport.size());
    handle_packet(segment);
  }
  return segment_count;
}

TcpCoalescer::TcpCoalescer(Writer writer) : writer_(std::move(writer)) { pending_.reserve(kMaxIpPacketSize); }

bool TcpCoalescer::add_packet(ByteView packet) {
  const Layout layout = parse_segment(packet);
  if (layout.payload_offset == 0 || !is_next_segment(packet, layout)) flush_packets();
  if (layout.payload_offset == 0) return false;

  const ByteView payload = packet.subspan(layout.payload_offset);
  if (pending_.empty()) {
    pending_.assign(packet.begin(), packet.end());
    layout_ = layout;
    segment_size_ = payload.size();
  } else {
    pending_.insert(pending_.end(), payload.begin(), payload.end());
  }
  ++segment_count_;
  const std::size_t flags_offset = layout.tcp_offset + kTcpFlags.offset;
  pending_[flags_offset] = packet[flags_offset];
  if ((packet[flags_offset] & kTcpPush) != 0 || payload.size() < segment_size_) flush_packets();
  return true;
}

void TcpCoalescer::flush_packets() {
  if (pending_.empty()) return;
  OffloadHeader header;
  if (segment_count_ > 1) {
    header = {.flags = OffloadHeader::kNeedsChecksum,
              .segmentation = is_ipv6(pending_) ? Segmentation::kTcpIpv6 : Segmentation::kTcpIpv4,
              .header_size = static_cast<std::uint16_t>(layout_.payload_offset),
              .segment_size = static_cast<std::uint16_t>(segment_size_),
              .checksum_start = static_cast<std::uint16_t>(layout_.tcp_offset),
              .checksum_offset = kTcpChecksum.offset};
    finish_ip_header(pending_);
    write_field(MutableByteView(pending_).subspan(layout_.tcp_offset), kTcpChecksum,
                compute_pseudo_header_sum(pending_, layout_.tcp_offset, kProtocolTcp));
  }
  writer_(header, pending_);
  pending_.clear();
  segment_count_ = 0;
}

// The kernel does not verify the checksums of a coalesced packet, so they are verified here.
TcpCoalescer::Layout TcpCoalescer::parse_segment(ByteView packet) {
  const std::size_t tcp_offset = get_plain_header_size(packet, kProtocolTcp);
  if (tcp_offset == 0 || packet.size() <= tcp_offset + kMinTcpHeaderSize) return {};
  const ByteView tcp = packet.subspan(tcp_offset);
  const std::size_t tcp_header_size = get_tcp_header_size(tcp);
  if (tcp_header_size < kMinTcpHeaderSize || tcp_header_size >= tcp.size() ||
      (read_field(tcp, kTcpFlags) & ~kTcpPush) != kTcpAck ||
      compute_checksum(tcp, compute_pseudo_header_sum(packet, tcp_offset, kProtocolTcp)) != 0) {
    return {};
  }
  return {.tcp_offset = tcp_offset, .payload_offset = tcp_offset + tcp_header_size};
}

bool TcpCoalescer::is_next_segment(ByteView packet, const Layout& layout) const {
  const std::size_t payload_size = packet.size() - layout.payload_offset;
  if (pending_.empty() || layout.tcp_offset != layout_.tcp_offset || layout.payload_offset != layout_.payload_offset ||
      payload_size > segment_size_ || pending_.size() + payload_size > kMaxIpPacketSize) {
    return false;
  }
  const auto is_equal = [&](std::size_t begin, std::size_t end) {
    return std::memcmp(&pending_[begin], &packet[begin], end - begin) == 0;
  };
  // Everything but the lengths, checksums, IPv4 identification, sequence number and flags must be equal.
  const std::size_t tcp = layout.tcp_offset;
  if (!is_next_ip_header(pending_, packet, segment_count_) || !is_equal(tcp, tcp + 4) || !is_equal(tcp + 8, tcp + 13) ||
      !is_equal(tcp + 14, tcp + 16) || !is_equal(tcp + 18, layout.payload_offset)) {
    return false;
  }
  const std::uint32_t sequence_distance =
      read_field(packet.subspan(tcp), kTcpSequence) - read_field(ByteView(pending_).subspan(tcp), kTcpSequence);
  return sequence_distance == pending_.size() - layout.payload_offset;
}

}  // namespace kestrel
