#include "traffic/rtp_splicer.hpp"

#include <algorithm>
#include <cmath>

#include "traffic/checksum.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kRtpHeaderSize = 12;
constexpr std::int32_t kVideoClockHz = 90'000;
// A player that converts timestamps to milliseconds must still see each frame after the one before.
constexpr std::int32_t kMinTimestampStep = kVideoClockHz / 1000;
// A new connection starts from the anchor. Receivers take that jump for loss only if it is below half of the sequence
// space, so the output skips numbers once it lags the anchor's by this many.
constexpr int kMaxSequenceLag = 16'384;
// Below MAX_DROPOUT of RFC 3550, from which a receiver discards the packet after a gap.
constexpr int kSequenceSkip = 2900;
// MAX_MISORDER of RFC 3550.
constexpr int kMaxMisorder = 100;

bool is_same_clock(std::uint32_t timestamp, std::uint32_t expected_timestamp) {
  return std::abs(std::int64_t{static_cast<std::int32_t>(timestamp - expected_timestamp)}) < kVideoClockHz;
}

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

void RtpSplicer::restore_anchor(const SpliceAnchor& anchor, const RtpPacket& rtp, TimePoint time) {
  if (rtp.ssrc != anchor.main_ssrc) return;
  anchor_ = anchor;
  has_switched_ = true;
  source_ssrc_ = rtp.ssrc;
  source_payload_type_ = rtp.payload_type;
  sequence_offset_ = anchor.sequence_offset;
  timestamp_offset_ = anchor.timestamp_offset;
  output_.ssrc = anchor.output_ssrc;
  output_.payload_type = anchor.output_payload_type;
  output_.sequence = rtp.sequence + sequence_offset_ - 1;
  output_.timestamp = rtp.timestamp + timestamp_offset_;
  output_time_ = time;
  observe_main_packet(rtp, time, false);
}

void RtpSplicer::detect_restart(const RtpPacket& rtp) {
  if (has_switched_ || !main_) return;
  const int step = static_cast<std::int16_t>(rtp.sequence - main_->sequence);
  if (rtp.ssrc == main_->ssrc && step > -kMaxMisorder && step <= kSequenceSkip) return;
  has_switched_ = true;
  source_ssrc_ = main_->ssrc;
  source_payload_type_ = main_->payload_type;
}

void RtpSplicer::observe_main_packet(const RtpPacket& rtp, TimePoint time, bool is_sent) {
  const bool is_new_encoder = !is_main_ssrc(rtp.ssrc);
  main_ = rtp;
  main_->payload = {};
  main_time_ = time;
  if (!has_switched_ && (is_sent || is_new_encoder)) {
    output_ = *main_;
    output_time_ = time;
  }
}

std::uint32_t RtpSplicer::predict_timestamp(TimePoint time) const {
  return output_.timestamp + std::llround(to_seconds(time - output_time_) * kVideoClockHz);
}

bool RtpSplicer::is_continued_by(VideoSource source, const RtpPacket& rtp, TimePoint time) const {
  if (!has_switched_) return source == VideoSource::kMain;
  return source == source_ && rtp.ssrc == source_ssrc_ &&
         static_cast<std::int16_t>(rtp.sequence + sequence_offset_ - output_.sequence) > 0 &&
         is_same_clock(rtp.timestamp + timestamp_offset_, predict_timestamp(time));
}

void RtpSplicer::update_anchor() {
  const SpliceAnchor previous = anchor_.value_or(SpliceAnchor{output_.ssrc, output_.ssrc, output_.payload_type});
  SpliceAnchor anchor = previous;
  anchor.main_ssrc = main_->ssrc;
  if (const std::uint32_t timestamp = predict_timestamp(main_time_);
      !is_same_clock(main_->timestamp + anchor.timestamp_offset, timestamp)) {
    anchor.timestamp_offset = timestamp - main_->timestamp;
  }
  // The margin keeps the anchor for a while if the main stream has stopped.
  if (anchor != previous || get_sequence_lag() < 0) {
    anchor.sequence_offset = output_.sequence + kSequenceSkip - main_->sequence;
  }
  if (anchor != previous) anchor_ = anchor;
}

int RtpSplicer::get_sequence_lag() const {
  return static_cast<std::int16_t>(main_->sequence + (anchor_ ? anchor_->sequence_offset : 0) - output_.sequence);
}

void RtpSplicer::start_group(VideoSource source, const RtpPacket& rtp, TimePoint time) {
  update_anchor();
  if (!is_continued_by(source, rtp, time)) {
    std::uint32_t timestamp = source == VideoSource::kMain ? rtp.timestamp + (anchor_ ? anchor_->timestamp_offset : 0)
                                                           : predict_timestamp(time);
    // The two encoders' delays differ.
    timestamp += std::max(0, static_cast<std::int32_t>(output_.timestamp + kMinTimestampStep - timestamp));
    timestamp_offset_ = timestamp - rtp.timestamp;
    sequence_offset_ = output_.sequence + 1 - rtp.sequence;
    has_switched_ = true;
    source_ = source;
    source_ssrc_ = rtp.ssrc;
    source_payload_type_ = rtp.payload_type;
  }
  if (get_sequence_lag() > kMaxSequenceLag) sequence_offset_ += kSequenceSkip;
}

void RtpSplicer::rewrite_packet(MutableByteView packet, std::size_t header_offset, TimePoint time) {
  if (!has_switched_) return;
  ByteReader reader(packet.subspan(header_offset));
  std::uint64_t flags_and_type = reader.read_integer(2);
  if ((flags_and_type & 0x7f) == source_payload_type_) {
    flags_and_type = (flags_and_type & 0xff80) | output_.payload_type;
  }
  output_.sequence = reader.read_integer(2) + sequence_offset_;
  output_.timestamp = reader.read_integer(4) + timestamp_offset_;
  output_time_ = time;
  std::array<std::uint8_t, kRtpHeaderSize> header{};
  ByteWriter writer(header);
  writer.write_integer(flags_and_type, 2);
  writer.write_integer(output_.sequence, 2);
  writer.write_integer(output_.timestamp, 4);
  writer.write_integer(output_.ssrc, 4);
  replace_udp_bytes(packet, header_offset, header_offset, header);
}

}  // namespace kestrel
