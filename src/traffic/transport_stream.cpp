#include "traffic/transport_stream.hpp"

#include <algorithm>
#include <utility>

#include "base/strings.hpp"

namespace kestrel {
namespace {

constexpr std::uint8_t kSyncByte = 0x47;
constexpr std::uint16_t kNullPid = 0x1fff;
// Random bytes have this many packet headers at some offset in fewer than one of 20 million datagrams.
constexpr std::size_t kMinPacketCount = 4;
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

std::uint16_t get_pid(ByteView packet) { return (packet[1] & 0x1f) << 8 | packet[2]; }

}  // namespace

std::size_t count_transport_packets(ByteView bytes) {
  std::size_t count = 0;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kTransportPacketSize, ++count) {
    // A packet has a payload, an adaptation field or both.
    if (bytes[offset] != kSyncByte || (offset + 3 < bytes.size() && (bytes[offset + 3] & 0x30) == 0)) return 0;
  }
  return count;
}

bool is_transport_stream(ByteView bytes) {
  return bytes.size() % kTransportPacketSize == 0 && count_transport_packets(bytes) > 0;
}

std::optional<std::size_t> find_transport_packet(ByteView bytes) {
  if (bytes.size() <= (kMinPacketCount - 1) * kTransportPacketSize) return std::nullopt;
  const std::string_view start = to_text(bytes.first(kTransportPacketSize));
  for (auto offset = start.find(kSyncByte); offset != start.npos; offset = start.find(kSyncByte, offset + 1)) {
    if (count_transport_packets(bytes.subspan(offset)) >= kMinPacketCount) return offset;
  }
  return std::nullopt;
}

bool TransportStreamParser::is_continued_by(ByteView bytes) const {
  const std::size_t missing_size = partial_packet_.empty() ? 0 : kTransportPacketSize - partial_packet_.size();
  return bytes.size() <= missing_size || count_transport_packets(bytes.subspan(missing_size)) > 0;
}

// With fewer than three bytes the PID is unknown, so any packet after the end of a frame may start the next.
bool TransportStreamParser::is_partial_packet_frame_start() const {
  if (partial_packet_.empty() || !video_pid_ || has_split_pictures_) return false;
  if (partial_packet_.size() < 3) return !is_frame_open_;
  return partial_packet_[1] & 0x40 && get_pid(partial_packet_) == video_pid_;
}

MediaInfo TransportStreamParser::parse_datagram(ByteView datagram, Bytes& auxiliary_packets) {
  if (!is_continued_by(datagram)) {
    partial_packet_.clear();
    const bool starts_packet = count_transport_packets(datagram) > 0;
    datagram = datagram.subspan(starts_packet ? 0 : find_transport_packet(datagram).value_or(datagram.size()));
  }
  MediaInfo info{.format = MediaFormat::kMpegTs, .is_reference = false};
  const auto handle_packet = [&](ByteView packet) {
    parse_packet(packet, info);
    if (const std::uint16_t pid = get_pid(packet); pid == video_pid_ || pid == kNullPid) return;
    auxiliary_packets.insert(auxiliary_packets.end(), packet.begin(), packet.end());
    info.has_auxiliary_data = true;
  };
  while (!datagram.empty()) {
    const ByteView piece = datagram.first(std::min(datagram.size(), kTransportPacketSize - partial_packet_.size()));
    datagram = datagram.subspan(piece.size());
    if (piece.size() == kTransportPacketSize) {
      handle_packet(piece);
      continue;
    }
    partial_packet_.insert(partial_packet_.end(), piece.begin(), piece.end());
    if (partial_packet_.size() < kTransportPacketSize) break;
    handle_packet(partial_packet_);
    partial_packet_.clear();
  }
  // The first bytes of a keyframe must not be shed with the frame before it.
  if (!has_announced_frame_ && !info.starts_frame && is_partial_packet_frame_start()) {
    info.starts_frame = has_announced_frame_ = true;
  }
  if (has_announced_frame_) {
    info.ends_frame = false;
    info.is_reference = info.is_undecided = true;
  } else if (is_frame_open_ || info.ends_frame) {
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
  const std::uint16_t pid = get_pid(packet);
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
  // A duplicate packet repeats the counter.
  info.follows_gap |= ((continuity_counter - std::exchange(continuity_counter_, continuity_counter)) & 0xf) > 1;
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
  const bool was_announced = std::exchange(has_announced_frame_, false);
  if (is_continuation(ByteReader(reader).read_remaining_bytes(), has_timestamp)) {
    has_split_pictures_ |= !is_scanning_;
  } else {
    if (is_frame_open_ || info.ends_frame) info.is_reference |= picture_.is_reference();
    info.starts_frame |= !was_announced;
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
