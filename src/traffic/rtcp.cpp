#include "traffic/rtcp.hpp"

#include "base/strings.hpp"
#include "traffic/rtp.hpp"

namespace kestrel {
namespace {

enum PacketType : std::uint8_t {
  kSenderReport = 200,
  kReceiverReport = 201,
  kSourceDescription = 202,
  kPayloadFeedback = 206,
};

// Reports are about 5 s apart.
constexpr Duration kReportLifetime = 60s;

FlowKey get_addresses(const FlowKey& key) { return {.source = key.source, .destination = key.destination}; }

bool has_packet_type(const PacketInfo& info, PacketType type) {
  return info.key.protocol == kProtocolUdp && !info.is_fragment && is_rtcp_packet(info.payload) &&
         info.payload[1] == type;
}

}  // namespace

void RtcpDirectory::observe_host_packet(const PacketInfo& info, TimePoint now) {
  if (!has_packet_type(info, kSenderReport)) return;
  const FlowKey flow = reverse_flow(info.key);
  sender_reports_.insert_entry(get_addresses(flow), ByteReader(info.payload.subspan(4)).read_integer(4), now) = flow;
}

void RtcpDirectory::observe_peer_packet(const PacketInfo& info, TimePoint now) {
  if (!has_packet_type(info, kReceiverReport)) return;
  constexpr std::size_t kBlockSize = 24;
  ByteReader reader(info.payload.subspan(8));
  for (int count = info.payload[0] & 0x1f; count > 0 && reader.get_remaining_size() >= kBlockSize; --count) {
    const std::uint32_t ssrc = ByteReader(reader.read_bytes(kBlockSize)).read_integer(4);
    receiver_reports_.insert_entry(get_addresses(info.key), ssrc, now) = info.key;
  }
}

std::optional<FlowKey> RtcpDirectory::find_feedback_flow(const FlowKey& rtp_flow, std::uint32_t ssrc, TimePoint now) {
  const FlowKey addresses = get_addresses(reverse_flow(rtp_flow));
  for (FlowCache<FlowKey>* reports : {&receiver_reports_, &sender_reports_}) {
    if (const FlowKey* known = reports->find_entry(addresses, ssrc, now, kReportLifetime)) return *known;
  }
  return std::nullopt;
}

Bytes build_picture_loss_indication(std::uint32_t media_ssrc) {
  constexpr std::uint32_t kSenderSsrc = 0x4b53544c;
  constexpr std::string_view kCanonicalName = "kestrel";
  Bytes packet(40);
  ByteWriter writer(packet);
  const auto write_header = [&](std::uint8_t count_or_format, PacketType type, std::size_t size) {
    writer.write_byte(0x80 | count_or_format);
    writer.write_byte(type);
    writer.write_integer(size / 4 - 1, 2);
    writer.write_integer(kSenderSsrc, 4);
  };
  write_header(0, kReceiverReport, 8);
  write_header(1, kSourceDescription, 20);
  writer.write_byte(1);  // The CNAME item.
  writer.write_byte(kCanonicalName.size());
  writer.write_bytes(to_bytes(kCanonicalName));
  writer.write_integer(0, 3);  // The end of the items, and padding.
  write_header(1, kPayloadFeedback, 12);
  writer.write_integer(media_ssrc, 4);
  return packet;
}

}  // namespace kestrel
