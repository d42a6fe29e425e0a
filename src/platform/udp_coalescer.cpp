#include "platform/udp_coalescer.hpp"

#include <algorithm>
#include <utility>

#include "platform/header_fields.hpp"

namespace kestrel {
namespace {

// The addresses and the ports, which are adjacent.
ByteView get_flow_key(ByteView packet, std::size_t ip_header_size) {
  const ByteView addresses = get_addresses(packet, ip_header_size);
  return {addresses.data(), addresses.size() + 4};
}

// The kernel does not verify the checksums of a coalesced packet, so they are verified here.
bool is_valid_datagram(ByteView packet, std::size_t ip_header_size) {
  const ByteView udp = packet.subspan(ip_header_size);
  return udp.size() > kUdpHeaderSize && read_field(udp, kUdpLength) == udp.size() &&
         read_field(udp, kUdpChecksum) != 0 &&
         compute_checksum(udp, compute_pseudo_header_sum(packet, ip_header_size, kProtocolUdp)) == 0;
}

}  // namespace

bool UdpCoalescer::add_packet(ByteView packet, TimePoint expiry_time, bool may_wait) {
  if (!may_wait && open_count_ == 0) return false;
  const std::size_t ip_header_size = get_plain_header_size(packet, kProtocolUdp);
  if (ip_header_size == 0 || packet.size() < ip_header_size + kUdpHeaderSize) {
    // A fragment, or a packet with options, may belong to any flow.
    if (open_count_ > 0 && get_plain_header_size(packet, kProtocolTcp) == 0) flush_packets();
    return false;
  }
  const ByteView key = get_flow_key(packet, ip_header_size);
  const std::size_t key_hash = std::hash<std::string_view>()({reinterpret_cast<const char*>(key.data()), key.size()});
  std::size_t index = 0;
  while (index < open_count_ &&
         (flows_[index].key_hash != key_hash || flows_[index].ip_header_size != ip_header_size ||
          std::memcmp(get_flow_key(flows_[index].packet, ip_header_size).data(), key.data(), key.size()) != 0)) {
    ++index;
  }
  if (!may_wait && index == open_count_) return false;
  const bool is_valid = is_valid_datagram(packet, ip_header_size);
  const ByteView payload = packet.subspan(ip_header_size + kUdpHeaderSize);

  if (index < open_count_) {
    Flow& flow = flows_[index];
    const bool is_next = is_valid && payload.size() <= flow.segment_size &&
                         flow.packet.size() + payload.size() <= kMaxIpPacketSize &&
                         is_next_ip_header(flow.packet, packet, flow.segment_count);
    if (is_next) {
      flow.packet.insert(flow.packet.end(), payload.begin(), payload.end());
      flow.expiry_time = std::min(flow.expiry_time, expiry_time);
      ++flow.segment_count;
    }
    if (!is_next || !may_wait || payload.size() < flow.segment_size || flow.segment_count == kMaxSegmentCount) {
      write_flow(index);
    }
    if (is_next) return true;
  }
  if (!is_valid || !may_wait) return false;
  if (open_count_ == kMaxFlowCount) write_flow(0);
  Flow& flow = flows_[open_count_++];
  flow.packet.assign(packet.begin(), packet.end());
  flow.key_hash = key_hash;
  flow.ip_header_size = ip_header_size;
  flow.segment_size = payload.size();
  flow.segment_count = 1;
  flow.expiry_time = expiry_time;
  return true;
}

void UdpCoalescer::flush_packets() {
  for (Flow& flow : std::span(flows_).first(std::exchange(open_count_, 0))) write_packet(flow);
}

void UdpCoalescer::write_packet(Flow& flow) {
  OffloadHeader header;
  if (flow.segment_count > 1) {
    header = {.flags = OffloadHeader::kNeedsChecksum,
              .segmentation = OffloadHeader::Segmentation::kUdp,
              .header_size = static_cast<std::uint16_t>(flow.ip_header_size + kUdpHeaderSize),
              .segment_size = static_cast<std::uint16_t>(flow.segment_size),
              .checksum_start = static_cast<std::uint16_t>(flow.ip_header_size),
              .checksum_offset = kUdpChecksum.offset};
    finish_ip_header(flow.packet);
    const MutableByteView udp = MutableByteView(flow.packet).subspan(flow.ip_header_size);
    write_field(udp, kUdpLength, udp.size());
    write_field(udp, kUdpChecksum, compute_pseudo_header_sum(flow.packet, flow.ip_header_size, kProtocolUdp));
  }
  writer_(header, flow.packet, flow.expiry_time);
}

void UdpCoalescer::write_flow(std::size_t index) {
  write_packet(flows_[index]);
  std::rotate(flows_.begin() + index, flows_.begin() + index + 1, flows_.begin() + open_count_);
  --open_count_;
}

}  // namespace kestrel
