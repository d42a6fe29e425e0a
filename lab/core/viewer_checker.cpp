#include "lab/viewer_checker.hpp"

#include <algorithm>

namespace kestrel::lab {

void ViewerChecker::record_arrival(ByteView payload, std::uint32_t source_sequence, LabTime arrival_time) {
  ByteReader reader(payload);
  const bool has_marker = (reader.read_integer(2) & 0x80) != 0;
  const Header header{
      static_cast<std::uint16_t>(reader.read_integer(2)), static_cast<std::uint32_t>(reader.read_integer(4)),
      static_cast<std::uint32_t>(reader.read_integer(4)), is_fallback_payload(payload), source_sequence};
  if (const std::optional<Header> previous = std::exchange(previous_, header)) {
    const auto sequence_step = static_cast<std::int16_t>(header.sequence - previous->sequence);
    const auto timestamp_step = static_cast<std::int32_t>(header.timestamp - previous->timestamp);
    const bool is_switch = header.is_fallback != previous->is_fallback;
    switch_count_ += is_switch && arrival_time >= start_time_ ? 1 : 0;
    if (header.ssrc != previous->ssrc || sequence_step <= 0 || timestamp_step < (is_switch ? 1 : 0)) {
      ++discontinuity_count_;
    }
    is_decoding_ &= !is_switch && sequence_step == 1 && source_sequence == previous->source_sequence + 1;
  }
  is_decoding_ |= is_parameter_set_payload(payload);
  if (!is_decoding_ || !has_marker || arrival_time < start_time_ || arrival_time > end_time_) return;
  ++picture_count_;
  max_freeze_ = std::max(max_freeze_, arrival_time - std::exchange(picture_time_, arrival_time));
}

void ViewerChecker::add_metrics(const std::string& scope, double fps, std::size_t viewer_count,
                                Metrics& metrics) const {
  if (end_time_ <= start_time_) return;
  const double ratio = static_cast<double>(picture_count_) / (fps * to_seconds(end_time_ - start_time_));
  metrics[scope + ".picture_ratio"] += ratio / static_cast<double>(viewer_count);
  double& worst_ratio = metrics.try_emplace(scope + ".worst_picture_ratio", ratio).first->second;
  worst_ratio = std::min(worst_ratio, ratio);
  double& max_freeze_ms = metrics[scope + ".max_picture_freeze_ms"];
  max_freeze_ms = std::max(max_freeze_ms, to_milliseconds(std::max(max_freeze_, end_time_ - picture_time_)));
  metrics[scope + ".switch_count"] += static_cast<double>(switch_count_);
  metrics[scope + ".discontinuity_count"] += static_cast<double>(discontinuity_count_);
}

}  // namespace kestrel::lab
