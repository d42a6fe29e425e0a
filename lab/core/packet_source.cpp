#include "lab/packet_source.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::lab {
namespace {

constexpr std::size_t kSequenceBytes = 4;
constexpr std::size_t kVideoHeaderBytes = 14;
constexpr std::size_t kMinVideoPacketBytes = 32;
constexpr int kSequenceParameterSet = 7;
// A value of nal_ref_idc that no other stream has.
constexpr int kFallbackImportance = 1;
constexpr double kRtpClockHz = 90'000;
// Their product is 1 modulo 2^32.
constexpr std::uint32_t kScrambleFactor = 0x9e3779b1;
constexpr std::uint32_t kUnscrambleFactor = 0x0e8b2f51;
static_assert(kScrambleFactor * kUnscrambleFactor == 1);

// Its own inverse.
constexpr std::uint32_t fold_halves(std::uint32_t value) { return value ^ value >> 16; }

}  // namespace

bool is_fallback_payload(ByteView payload) {
  return payload.size() > kRtpHeaderBytes && payload[kRtpHeaderBytes] >> 5 == kFallbackImportance;
}

bool is_parameter_set_payload(ByteView payload) {
  return payload.size() > kRtpHeaderBytes && (payload[kRtpHeaderBytes] & 0x1f) == kSequenceParameterSet;
}

PacketSource::PacketSource(const Topology& topology, const Stream& stream, EventQueue& queue, Output output,
                           std::function<void()> request_usable_rate)
    : flow_(topology.scenario.flows[stream.flow_index]),
      queue_(queue),
      output_(std::move(output)),
      request_usable_rate_(std::move(request_usable_rate)),
      random_(topology.scenario.seed, SeedDomain::kStream, {stream.index}),
      key_(random_.draw_bits()),
      interval_s_(1 / (is_video() ? flow_.fps : flow_.rate_hz * stream.rate_factor)),
      tick_time_s_(to_seconds(flow_.start_time) + random_.draw_uniform() * interval_s_),
      max_rate_kbit_(flow_.rate_kbit * stream.rate_factor),
      next_rate_kbit_(max_rate_kbit_) {
  if (flow_.mean_talk > 0s) {
    const bool is_talking = random_.draw_bernoulli(flow_.get_duty_cycle());
    if (!is_talking) tick_time_s_ += random_.draw_exponential(to_seconds(flow_.mean_silence));
    talk_end_time_s_ = tick_time_s_ + random_.draw_exponential(to_seconds(flow_.mean_talk));
  }
  apply_rate(max_rate_kbit_);
  frame_index_ = random_.draw_bits() % flow_.gop_frames;
}

void PacketSource::apply_rate(double rate_kbit) { delta_frame_bytes_ = flow_.get_delta_frame_bytes(rate_kbit); }

void PacketSource::set_usable_rate(double rate_kbit) {
  if (rate_kbit > 0) next_rate_kbit_ = std::min(std::max(rate_kbit, flow_.min_rate_kbit), max_rate_kbit_);
}

void PacketSource::start_sending() { schedule_tick(); }

std::optional<std::uint32_t> PacketSource::read_sequence(ByteView payload) const {
  ByteReader reader(payload);
  reader.read_bytes(is_video() ? kVideoHeaderBytes : 0);
  const auto scrambled = static_cast<std::uint32_t>(reader.read_integer(kSequenceBytes));
  if (!reader.is_valid()) return std::nullopt;
  return (fold_halves(scrambled) * kUnscrambleFactor) ^ static_cast<std::uint32_t>(key_);
}

void PacketSource::schedule_tick() {
  if (tick_time_s_ >= to_seconds(flow_.stop_time)) return;
  queue_.schedule_event(from_seconds(tick_time_s_), [this] { is_video() ? start_frame() : send_report(); });
}

void PacketSource::send_report() {
  send_payload(flow_.payload_bytes, {});
  tick_time_s_ += interval_s_;
  if (flow_.mean_talk > 0s && tick_time_s_ >= talk_end_time_s_) {
    tick_time_s_ += random_.draw_exponential(to_seconds(flow_.mean_silence));
    talk_end_time_s_ = tick_time_s_ + random_.draw_exponential(to_seconds(flow_.mean_talk));
  }
  schedule_tick();
}

// The report shares the ports of the video (RFC 5761), and shows the daemon where to send its requests.
void PacketSource::send_sender_report() {
  constexpr std::uint32_t kSenderReportHeader = 0x80c80006;
  report_time_s_ = tick_time_s_ + 1;
  std::array<std::uint8_t, 28> report{};
  ByteWriter writer(report);
  writer.write_integer(kSenderReportHeader, 4);
  writer.write_integer(key_ >> 32, 4);
  output_(report, {});
}

void PacketSource::handle_feedback(ByteView rtcp_payload) {
  constexpr std::uint16_t kPictureLossHeader = 0x81ce;
  for (ByteReader reader(rtcp_payload); reader.get_remaining_size() > 0;) {
    const std::uint64_t header = reader.read_integer(2);
    ByteReader body(reader.read_bytes(4 * reader.read_integer(2)));
    body.read_integer(4);  // The SSRC of the request's sender.
    has_keyframe_request_ |= header == kPictureLossHeader && body.read_integer(4) == key_ >> 32;
  }
}

void PacketSource::start_frame() {
  if (flow_.answers_keyframe_requests && tick_time_s_ >= report_time_s_) send_sender_report();
  if (std::exchange(has_keyframe_request_, false)) gop_origin_index_ = frame_index_;
  if (flow_.min_rate_kbit > 0 && is_gop_start()) {
    apply_rate(next_rate_kbit_);
    request_usable_rate_();
  }
  frame_bytes_ = std::llround(delta_frame_bytes_ * (is_keyframe() ? flow_.keyframe_ratio : 1));
  // An FU-A cannot both start and end a NAL unit.
  frame_packet_count_ = std::max<std::size_t>((frame_bytes_ + kVideoPacketBytes - 1) / kVideoPacketBytes, 2);
  frame_packet_index_ = 0;
  if (is_keyframe() && (flow_.has_fallback || flow_.main_flow_index)) {
    send_payload(kMinVideoPacketBytes, {.is_keyframe = true}, /*is_parameter_set=*/true);
  }
  send_frame_packets();
}

// A paced encoder spreads a frame evenly over the frame interval.
void PacketSource::send_frame_packets() {
  const std::size_t full_size = frame_bytes_ > kVideoPacketBytes ? kVideoPacketBytes : (frame_bytes_ + 1) / 2;
  while (frame_packet_index_ < frame_packet_count_) {
    const std::size_t size = std::min(full_size, frame_bytes_ - frame_packet_index_ * full_size);
    const bool is_last_packet = frame_packet_index_ + 1 == frame_packet_count_;
    send_payload(std::max(size, kMinVideoPacketBytes), {is_keyframe(), is_last_packet});
    ++frame_packet_index_;
    if (!flow_.is_paced || is_last_packet) continue;
    const double fraction = static_cast<double>(frame_packet_index_) / static_cast<double>(frame_packet_count_);
    return queue_.schedule_event(from_seconds(tick_time_s_ + fraction * interval_s_), [this] { send_frame_packets(); });
  }
  ++frame_index_;
  tick_time_s_ += interval_s_;
  schedule_tick();
}

void PacketSource::write_video_headers(ByteWriter& writer, bool is_last_packet, bool is_parameter_set) const {
  constexpr int kRtpVersion2 = 0x80;
  constexpr int kMarker = 0x80;
  constexpr int kPayloadType = 96;
  constexpr int kFuA = 28;
  constexpr int kStart = 0x80;
  constexpr int kEnd = 0x40;
  constexpr int kIdrSlice = 5;
  constexpr int kSlice = 1;
  constexpr int kBaselineProfile = 66;
  writer.write_byte(kRtpVersion2);
  writer.write_byte((is_last_packet ? kMarker : 0) | kPayloadType);
  writer.write_integer((key_ >> 8) + sequence_, 2);
  writer.write_integer((key_ >> 16) + std::llround(static_cast<double>(frame_index_) * kRtpClockHz / flow_.fps), 4);
  writer.write_integer(key_ >> 32, 4);  // SSRC.
  // Every frame is a reference frame.
  const int importance = flow_.main_flow_index ? kFallbackImportance : (is_keyframe() ? 3 : 2);
  writer.write_byte(importance << 5 | (is_parameter_set ? kSequenceParameterSet : kFuA));
  if (is_parameter_set) return writer.write_byte(kBaselineProfile);
  writer.write_byte((frame_packet_index_ == 0 ? kStart : 0) | (is_last_packet ? kEnd : 0) |
                    (is_keyframe() ? kIdrSlice : kSlice));
}

void PacketSource::send_payload(std::size_t size, FramePosition position, bool is_parameter_set) {
  payload_.resize(size);
  ByteWriter writer(payload_);
  if (is_video()) write_video_headers(writer, position.is_last_packet, is_parameter_set);
  writer.write_integer(fold_halves((sequence_++ ^ static_cast<std::uint32_t>(key_)) * kScrambleFactor), kSequenceBytes);
  random_.fill_bytes(writer.reserve_bytes(writer.get_remaining_size()));
  output_(payload_, position);
}

}  // namespace kestrel::lab
