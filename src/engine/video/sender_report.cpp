#include "engine/video/sender_report.hpp"

namespace kestrel {
namespace {

constexpr std::uint8_t kSenderReportType = 200;
constexpr std::size_t kSenderReportSize = 28;
// In each packet of a compound one.
constexpr std::size_t kLengthOffset = 2;
constexpr std::size_t kSsrcOffset = 4;
constexpr std::size_t kTimestampOffset = 16;
constexpr std::size_t kWordSize = 4;

std::uint32_t read_word(ByteView bytes, std::size_t offset) {
  return static_cast<std::uint32_t>(ByteReader(bytes.subspan(offset)).read_integer(kWordSize));
}

// RTCP uses the stream's port or the next one.
std::optional<SpliceAnchor> find_anchor(const SpliceTable& streams, FlowKey key, std::uint32_t ssrc, TimePoint now) {
  for (int attempt = 0; attempt < 2; ++attempt, --key.destination_port) {
    const std::shared_ptr<SplicedStream> stream = streams.find_stream(key, now);
    const std::optional<SpliceAnchor> anchor = stream ? stream->splicer.get_anchor() : std::nullopt;
    if (anchor && anchor->main_ssrc == ssrc) return anchor;
  }
  return std::nullopt;
}

// An encoder can send its first report before the RTP packet from which the offsets follow.
bool precedes_restart(const SpliceTable& streams, FlowKey key, std::uint32_t ssrc, TimePoint now) {
  for (int attempt = 0; attempt < 2; ++attempt, --key.destination_port) {
    const std::shared_ptr<SplicedStream> stream = streams.find_stream(key, now);
    if (stream && stream->main.format != MediaFormat::kOpaque) {
      return !stream->main.is_arriving(now) && !stream->splicer.is_main_ssrc(ssrc);
    }
  }
  return false;
}

}  // namespace

std::optional<Bytes> rewrite_sender_report(const SpliceTable& streams, ByteView packet, const PacketInfo& info,
                                           TimePoint now) {
  if (info.payload.size() < kSenderReportSize || info.payload[1] != kSenderReportType ||
      !is_rtcp_packet(info.payload)) {
    return std::nullopt;
  }
  const std::uint32_t ssrc = read_word(info.payload, kSsrcOffset);
  const std::optional<SpliceAnchor> anchor = find_anchor(streams, info.key, ssrc, now);
  if (!anchor && precedes_restart(streams, info.key, ssrc, now)) return Bytes();
  const std::optional<UdpTemplate> header = anchor ? extract_udp_template(packet, info) : std::nullopt;
  if (!anchor || !header) return std::nullopt;
  Bytes payload = copy_bytes(info.payload);
  const auto write_word = [&](std::size_t offset, std::uint32_t value) {
    ByteWriter(MutableByteView(payload).subspan(offset)).write_integer(value, kWordSize);
  };
  write_word(kTimestampOffset, read_word(payload, kTimestampOffset) + anchor->timestamp_offset);
  for (std::size_t offset = 0; offset + kSsrcOffset + kWordSize <= payload.size();) {
    if (read_word(payload, offset + kSsrcOffset) == anchor->main_ssrc) {
      write_word(offset + kSsrcOffset, anchor->output_ssrc);
    }
    offset += kWordSize * (1 + ByteReader(ByteView(payload).subspan(offset + kLengthOffset)).read_integer(2));
  }
  Bytes result(packet.size());
  result.resize(build_udp_packet(*header, 0, payload, result));
  return result;
}

}  // namespace kestrel
