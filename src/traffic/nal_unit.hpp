// Interprets H.264 and H.265 NAL unit headers, and accumulates them into the type of a picture.
#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace kestrel {

enum class VideoCodec : std::uint8_t { kH264, kH265 };

// Where a NAL unit can occur in an access unit.
enum class NalPosition : std::uint8_t {
  kDelimiter,
  kLeading,   // A parameter set, a prefix SEI or the first slice.
  kTrailing,  // A later slice or fragment, a suffix SEI, filler or an end marker.
};

// What one or several NAL units contain.
struct NalSummary {
  std::optional<NalPosition> first_position;
  bool has_slice = false;
  bool has_random_access_point = false;  // An IDR or IRAP slice, or a recovery point SEI.
  bool has_parameter_set = false;
  bool has_sequence_parameter_set = false;  // An SPS or a VPS.
  bool has_reference_slice = false;         // In H.265, a reference for pictures of the same temporal layer.
  std::uint8_t temporal_id = 0;

  void merge_summary(const NalSummary& other);
};

// Accumulates the NAL units of the current picture.
class PictureTracker {
 public:
  void start_picture();
  void add_summary(const NalSummary& summary);

  [[nodiscard]] bool has_slice() const { return picture_.has_slice; }
  // Returns whether the first unit of `summary` belongs to the current access unit.
  [[nodiscard]] bool is_continued_by(const NalSummary& summary) const;
  [[nodiscard]] bool is_keyframe() const;
  [[nodiscard]] bool is_reference() const;
  [[nodiscard]] bool is_undecided() const { return !has_slice() && !is_keyframe(); }

 private:
  NalSummary picture_;
  bool had_sequence_parameter_set_ = false;  // In the previous picture.
  std::uint8_t max_temporal_id_ = 0;
};

// `unit` is a NAL unit or a prefix of one. Three bytes suffice, except for the later messages of an SEI. Returns false
// if the header is invalid or reserved in `codec`, and otherwise merges the unit into `summary`.
bool summarize_nal_unit(VideoCodec codec, ByteView unit, NalSummary& summary);
// The same for a unit whose `header` and `body` are not contiguous. `header` has get_nal_header_size(codec) bytes.
bool summarize_nal_unit(VideoCodec codec, ByteView header, ByteView body, NalSummary& summary);

constexpr std::size_t get_nal_header_size(VideoCodec codec) { return codec == VideoCodec::kH264 ? 1 : 2; }

}  // namespace kestrel
