#include "traffic/nal_unit.hpp"

#include <algorithm>

namespace kestrel {
namespace {

using enum NalPosition;

constexpr std::uint8_t kForbiddenBit = 0x80;
constexpr std::size_t kRecoveryPointSei = 6;

// Reads the body of an SEI unit without its emulation prevention bytes.
class SeiReader {
 public:
  explicit SeiReader(ByteView body) : reader_(body) {}

  [[nodiscard]] bool is_valid() const { return reader_.is_valid(); }

  std::uint8_t read_byte() {
    std::uint8_t byte = reader_.read_byte();
    if (zero_count_ >= 2 && byte == 3) {
      zero_count_ = 0;
      byte = reader_.read_byte();
    }
    zero_count_ = byte == 0 ? zero_count_ + 1 : 0;
    return byte;
  }

  // Reads a payload type or size, which is the sum of all bytes up to the first that is not 0xff.
  std::size_t read_extended_value() {
    for (std::size_t value = 0;;) {
      const std::uint8_t byte = read_byte();
      value += byte;
      if (byte != 0xff) return value;
    }
  }

 private:
  ByteReader reader_;
  int zero_count_ = 0;
};

bool has_recovery_point(ByteView sei_body) {
  for (SeiReader reader(sei_body); reader.is_valid();) {
    if (reader.read_extended_value() == kRecoveryPointSei) return true;
    for (std::size_t size = reader.read_extended_value(); size > 0 && reader.is_valid(); --size) reader.read_byte();
  }
  return false;
}

// The first bit is set if first_mb_in_slice is 0 (H.264), or is first_slice_segment_in_pic_flag (H.265).
NalPosition get_slice_position(ByteView body) { return body.empty() || body[0] & 0x80 ? kLeading : kTrailing; }

// Rejects data partitioning (types 2 to 4), which only the Extended profile has and whose headers resemble H.265's.
std::optional<NalSummary> summarize_h264_unit(std::uint8_t header, ByteView body) {
  if (header & kForbiddenBit) return std::nullopt;
  const int type = header & 0x1f;
  const bool is_reference = header >> 5 != 0;
  if (type == 1 || (type == 5 && is_reference)) {  // A non-IDR or IDR slice.
    return NalSummary{.first_position = get_slice_position(body),
                      .has_slice = true,
                      .has_random_access_point = type == 5,
                      .has_reference_slice = is_reference};
  }
  if ((type == 7 || type == 8) && is_reference) {  // SPS or PPS.
    return NalSummary{.first_position = kLeading, .has_parameter_set = true, .has_sequence_parameter_set = type == 7};
  }
  if (type >= 13 && type <= 15) return NalSummary{kLeading};  // An SPS extension, a prefix unit or a subset SPS.
  if (is_reference) return std::nullopt;
  if (type == 6) return NalSummary{.first_position = kLeading, .has_random_access_point = has_recovery_point(body)};
  if (type == 9) return NalSummary{kDelimiter};
  if (type >= 10 && type <= 12) return NalSummary{kTrailing};  // An end marker or filler.
  return std::nullopt;
}

// Accepts only the base layer.
std::optional<NalSummary> summarize_h265_unit(ByteView header, ByteView body) {
  if (header[0] & (kForbiddenBit | 1) || header[1] == 0 || header[1] > 7) return std::nullopt;
  const int type = header[0] >> 1;
  const bool is_irap = type >= 16 && type <= 21;
  if (type <= 9 || is_irap) {
    return NalSummary{.first_position = get_slice_position(body),
                      .has_slice = true,
                      .has_random_access_point = is_irap,
                      .has_reference_slice = is_irap || type % 2 == 1,
                      .temporal_id = static_cast<std::uint8_t>(header[1] - 1)};
  }
  if (type >= 32 && type <= 34) {  // VPS, SPS or PPS.
    return NalSummary{.first_position = kLeading, .has_parameter_set = true, .has_sequence_parameter_set = type != 34};
  }
  if (type == 35) return NalSummary{kDelimiter};
  if (type == 39) return NalSummary{.first_position = kLeading, .has_random_access_point = has_recovery_point(body)};
  if (type >= 36 && type <= 40) return NalSummary{kTrailing};  // An end marker, filler or suffix SEI.
  return std::nullopt;
}

}  // namespace

void NalSummary::merge_summary(const NalSummary& other) {
  if (!first_position) first_position = other.first_position;
  has_slice |= other.has_slice;
  has_random_access_point |= other.has_random_access_point;
  has_parameter_set |= other.has_parameter_set;
  has_sequence_parameter_set |= other.has_sequence_parameter_set;
  has_reference_slice |= other.has_reference_slice;
  temporal_id = std::max(temporal_id, other.temporal_id);
}

void PictureTracker::start_picture() {
  had_sequence_parameter_set_ = picture_.has_sequence_parameter_set;
  picture_ = {};
}

void PictureTracker::add_summary(const NalSummary& summary) {
  picture_.merge_summary(summary);
  max_temporal_id_ = std::max(max_temporal_id_, summary.temporal_id);
}

bool PictureTracker::is_continued_by(const NalSummary& summary) const {
  return summary.first_position == kTrailing || (summary.first_position == kLeading && !picture_.has_slice);
}

bool PictureTracker::is_keyframe() const {
  // An SPS predicts a keyframe, unless the sender repeats it with every picture.
  return picture_.has_random_access_point ||
         (picture_.has_sequence_parameter_set && !picture_.has_slice && !had_sequence_parameter_set_);
}

bool PictureTracker::is_reference() const {
  // A higher temporal layer may refer to a picture that its own layer does not.
  return !picture_.has_slice || picture_.has_reference_slice || picture_.has_parameter_set ||
         picture_.temporal_id < max_temporal_id_;
}

bool summarize_nal_unit(VideoCodec codec, ByteView unit, NalSummary& summary) {
  const std::size_t header_size = get_nal_header_size(codec);
  return unit.size() >= header_size &&
         summarize_nal_unit(codec, unit.first(header_size), unit.subspan(header_size), summary);
}

bool summarize_nal_unit(VideoCodec codec, ByteView header, ByteView body, NalSummary& summary) {
  const auto unit =
      codec == VideoCodec::kH264 ? summarize_h264_unit(header[0], body) : summarize_h265_unit(header, body);
  if (unit) summary.merge_summary(*unit);
  return unit.has_value();
}

}  // namespace kestrel
