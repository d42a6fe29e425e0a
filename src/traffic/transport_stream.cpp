#include "traffic/transport_stream.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

constexpr std::size_t kPacketSize = 188;
constexpr std::uint8_t kSyncByte = 0x47;
// The parser moves to another video PID after this many frames on other PIDs and none on its own.
constexpr int kMaxForeignFrameCount = 16;
// The header of an H.265 unit, or a whole H.264 delimiter.
constexpr std::size_t kMinUnitPrefixSize = 2;
// Limits the search of an SEI unit for a recovery point.
constexpr std::size_t kMaxUnitPrefixSize = 1024;

enum AdaptationFlag : std::uint8_t {
  kRandomAccess = 0x40,
  kHasPcr = 0x10,
  kHasOriginalPcr = 0x08,
  kHasSpliceCountdown = 0x04,
  kHasPrivateData = 0x02,
  kHasExtension = 0x01,
};

// A multiplexer stuffs the adaptation field only where a PES packet ends. An empty field is one byte of stuffing.
bool has_stuffing(ByteView field) {
  if (field.empty()) return true;
  ByteReader reader(field);
  const std::uint8_t flags = reader.read_byte();
  reader.read_bytes((flags & kHasPcr ? 6 : 0) + (flags & kHasOriginalPcr ? 6 : 0) +
                    (flags & kHasSpliceCountdown ? 1 : 0));
  if (flags & kHasPrivateData) reader.read_bytes(reader.read_byte());
  if (flags & kHasExtension) reader.read_bytes(reader.read_byte());
  return reader.get_remaining_size() > 0;
}

// Returns what follows the start code at the beginning of `bytes`, or nothing if there is none.
std::optional<ByteView> skip_start_code(ByteView bytes) {
  const std::size_t zero_count =
      std::ranges::find_if(bytes, [](std::uint8_t byte) { return byte != 0; }) - bytes.begin();
  if (zero_count < 2 || zero_count == bytes.size() || bytes[zero_count] != 1) return std::nullopt;
  return bytes.subspan(zero_count + 1);
}

// An access unit starts with a delimiter, or with a parameter set if the multiplexer omits delimiters.
std::optional<VideoCodec> detect_codec(ByteView first_unit) {
  if (first_unit[0] == 9 || (first_unit[0] & 0x9f) == 7) return VideoCodec::kH264;
  if (first_unit[0] == 35 << 1 || first_unit[0] == 32 << 1) return VideoCodec::kH265;
  return std::nullopt;
}

}  // namespace

bool is_transport_stream(ByteView bytes) {
  if (bytes.empty() || bytes.size() % kPacketSize != 0) return false;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kPacketSize) {
    if (bytes[offset] != kSyncByte) return false;
  }
  return true;
}

MediaInfo TransportStreamParser::parse_datagram(ByteView datagram) {
  MediaInfo info{.format = MediaFormat::kMpegTs, .is_reference = false};
  for (std::size_t offset = 0; offset < datagram.size(); offset += kPacketSize) {
    parse_packet(datagram.subspan(offset, kPacketSize), info);
  }
  if (is_frame_open_ || info.ends_frame) {
    info.is_keyframe = picture_.is_keyframe();
    info.is_undecided = is_scanning_ && picture_.is_undecided();
    info.is_reference |= picture_.is_reference();
  } else {
    info.is_reference = true;
  }
  return info;
}

void TransportStreamParser::parse_packet(ByteView packet, MediaInfo& info) {
  const bool has_transport_error = packet[1] & 0x80;
  const bool starts_unit = packet[1] & 0x40;
  const std::uint16_t pid = (packet[1] & 0x1f) << 8 | packet[2];
  const bool is_scrambled = packet[3] & 0xc0;
  const bool has_adaptation_field = packet[3] & 0x20;
  const bool has_payload = packet[3] & 0x10;
  ByteReader reader(packet.subspan(4));
  const ByteView adaptation_field = has_adaptation_field ? reader.read_bytes(reader.read_byte()) : ByteView();
  if (has_transport_error || is_scrambled || !reader.is_valid()) return;

  const std::uint8_t continuity_counter = packet[3] & 0xf;
  const bool starts_pes = starts_unit && has_payload;
  if (starts_pes) {
    // A PES start code, and a stream id from 0xe0 to 0xef.
    if (reader.read_integer(4) >> 4 != 0x1e || !select_video_pid(pid)) return;
    if (pes_start_counter_ == continuity_counter) return;  // A duplicate packet.
  } else if (pid != video_pid_) {
    return;
  }
  has_random_access_indicator_ |= !adaptation_field.empty() && adaptation_field[0] & kRandomAccess;
  if (!has_payload) return;
  pes_start_counter_ = starts_pes ? std::optional(continuity_counter) : std::nullopt;
  if (starts_pes) parse_pes_header(reader, info);
  scan_elementary_stream(reader.read_remaining_bytes());
  info.ends_frame =
      has_adaptation_field && has_stuffing(adaptation_field) && !has_split_pictures_ && !(codec_ && is_scanning_);
  is_frame_open_ = !info.ends_frame;
}

void TransportStreamParser::parse_pes_header(ByteReader& reader, MediaInfo& info) {
  const bool has_timestamp = reader.read_integer(4) & 0x80;  // The PES length, and two bytes of flags.
  reader.read_bytes(reader.read_byte());
  if (is_continuation(ByteReader(reader).read_remaining_bytes(), has_timestamp)) {
    has_split_pictures_ |= !is_scanning_;
  } else {
    if (is_frame_open_ || info.ends_frame) info.is_reference |= picture_.is_reference();
    info.starts_frame = true;
    picture_.start_picture();
    is_scanning_ = is_first_unit_ = true;
    recent_bytes_ = UINT32_MAX;
    unit_prefix_.reset();
  }
  picture_.add_summary({.has_random_access_point = std::exchange(has_random_access_indicator_, false)});
}

// A PES packet may hold any part of an access unit. Its timestamp does not identify the access unit, because GStreamer
// advances it between slices.
bool TransportStreamParser::is_continuation(ByteView pes_payload, bool has_timestamp) const {
  const std::optional<ByteView> unit = skip_start_code(pes_payload);
  if (!unit) return !has_timestamp;
  NalSummary summary;
  return codec_ && summarize_nal_unit(*codec_, *unit, summary) && picture_.is_continued_by(summary);
}

bool TransportStreamParser::select_video_pid(std::uint16_t pid) {
  if (pid != video_pid_) {
    if (video_pid_ && ++foreign_frame_count_ < kMaxForeignFrameCount) return false;
    video_pid_ = pid;
    codec_.reset();
    pes_start_counter_.reset();
    has_random_access_indicator_ = has_split_pictures_ = false;
  }
  foreign_frame_count_ = 0;
  return true;
}

void TransportStreamParser::scan_elementary_stream(ByteView bytes) {
  for (std::size_t i = 0; is_scanning_ && i < bytes.size(); ++i) {
    recent_bytes_ = recent_bytes_ << 8 | bytes[i];
    if ((recent_bytes_ & 0xffffff) == 1) {
      // An SEI unit is summarized again when it is complete.
      if (unit_prefix_ && unit_prefix_->size() > kMinUnitPrefixSize) summarize_unit_prefix(*unit_prefix_);
      unit_prefix_.emplace();
    } else if (unit_prefix_ && unit_prefix_->size() < kMaxUnitPrefixSize) {
      unit_prefix_->push_back(bytes[i]);
      if (unit_prefix_->size() == kMinUnitPrefixSize) summarize_unit_prefix(*unit_prefix_);
    }
  }
}

void TransportStreamParser::summarize_unit_prefix(ByteView prefix) {
  NalSummary summary;
  const auto summarize_unit = [&] { return codec_ && summarize_nal_unit(*codec_, prefix, summary); };
  // The codec can change on one PID, when the encoder is restarted.
  const bool is_first_unit = std::exchange(is_first_unit_, false);
  if (!summarize_unit() && is_first_unit) {
    codec_ = detect_codec(prefix);
    summarize_unit();
  }
  picture_.add_summary(summary);
  is_scanning_ = codec_ && !picture_.has_slice();
}

}  // namespace kestrel
