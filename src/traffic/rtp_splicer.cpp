#include "traffic/rtp_splicer.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "traffic/checksum.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kRtpHeaderSize = 12;
constexpr std::int32_t kVideoClockHz = 90'000;
// A player that converts timestamps to milliseconds must still see each frame after the one before.
constexpr std::int32_t kMinTimestampStep = kVideoClockHz / 1000;
// A new connection resets the offsets. Receivers take that jump for loss only if it is below half of the sequence
// space, so the output skips numbers once it lags the main stream by this many.
constexpr int kMaxSequenceLag = 16'384;
// Below MAX_DROPOUT of RFC 3550, from which a receiver discards the packet after a gap.
constexpr int kSequenceSkip = 2900;

// Overwrites bytes at an even `offset` of a datagram, and updates its checksum as in RFC 1624.
void replace_udp_bytes(MutableByteView packet, std::size_t payload_offset, std::size_t offset, ByteView bytes) {
  const MutableByteView target = packet.subspan(offset, bytes.size());
  if (payload_offset > 0) {
    const MutableByteView field = packet.subspan(payload_offset - 2, 2);
    if (const auto checksum = static_cast<std::uint16_t>(ByteReader(field).read_integer(2)); checksum != 0) {
      const std::uint16_t updated = compute_checksum(bytes, (checksum ^ 0xffffU) + compute_checksum(target));
      ByteWriter(field).write_integer(updated == 0 ? 0xffff : updated, 2);
    }
  }
  copy_bytes(bytes, target);
}

}  // namespace

void replace_udp_ports(MutableByteView packet, std::size_t payload_offset, std::uint16_t source_port,
                       std::uint16_t destination_port) {
  std::array<std::uint8_t, 4> ports{};
  ByteWriter(ports).write_integer(std::uint32_t{source_port} << 16 | destination_port, ports.size());
  replace_udp_bytes(packet, payload_offset, payload_offset - kUdpHeaderSize, ports);
}

void RtpSplicer::observe_main_packet(const RtpPacket& rtp, TimePoint time) {
  // The encoder has restarted, so its numbers continue nothing.
  if (rtp.ssrc != main_.ssrc) *this = {};
  if (rtp.timestamp != main_.timestamp || rtp.ssrc != main_.ssrc) main_frame_time_ = time;
  main_ = rtp;
  main_.payload = {};
}

void RtpSplicer::start_group(VideoSource source, const RtpPacket& rtp, TimePoint time) {
  if (std::exchange(source_, source) != source) {
    std::uint32_t timestamp = rtp.timestamp;
    if (source == VideoSource::kFallback) {
      timestamp = main_.timestamp + std::llround(to_seconds(time - main_frame_time_) * kVideoClockHz);
    }
    // The two encoders' delays differ. A larger step back is the main stream's own.
    const auto overlap = static_cast<std::int32_t>(timestamp_ + kMinTimestampStep - timestamp);
    if (sequence_ && overlap > 0 && overlap < kVideoClockHz) timestamp += overlap;
    timestamp_offset_ = timestamp - rtp.timestamp;
    sequence_offset_ = (sequence_ ? *sequence_ + 1 : main_.sequence) - rtp.sequence;
  } else if (source == VideoSource::kMain) {
    return;
  }
  const int lag = static_cast<std::int16_t>(main_.sequence - rtp.sequence - sequence_offset_);
  if (lag > kMaxSequenceLag) sequence_offset_ += std::max(kSequenceSkip, lag - kMaxSequenceLag);
}

void RtpSplicer::rewrite_packet(MutableByteView packet, std::size_t header_offset) {
  ByteReader reader(packet.subspan(header_offset));
  std::uint64_t flags_and_type = reader.read_integer(2);
  if (source_ == VideoSource::kFallback) flags_and_type = (flags_and_type & 0xff80) | main_.payload_type;
  const auto sequence = static_cast<std::uint16_t>(reader.read_integer(2) + sequence_offset_);
  sequence_ = sequence;
  timestamp_ = reader.read_integer(4) + timestamp_offset_;
  std::array<std::uint8_t, kRtpHeaderSize> header{};
  ByteWriter writer(header);
  writer.write_integer(flags_and_type, 2);
  writer.write_integer(sequence, 2);
  writer.write_integer(timestamp_, 4);
  writer.write_integer(main_.ssrc, 4);
  replace_udp_bytes(packet, header_offset, header_offset, header);
}

}  // namespace kestrel
