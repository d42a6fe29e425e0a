#include "engine/video/frame_shedder.hpp"

namespace kestrel {
namespace {

// Without frame boundaries, a frame is a burst that ends at such a pause or after this long.
constexpr Duration kBurstGap = 2ms;
constexpr Duration kMaxBurstDuration = 40ms;
// Waiting longer than this for a keyframe is worse than showing a damaged picture.
constexpr Duration kMaxKeyframeInterval = 5s;

}  // namespace

bool FrameShedder::has_groups(TimePoint now) const {
  return keyframe_interval_ <= kMaxKeyframeInterval &&
         now - keyframe_time_ < std::min(3 * keyframe_interval_, kMaxKeyframeInterval);
}

FrameShedder::Verdict FrameShedder::judge_packet(const MediaInfo& info, TimePoint now) {
  if (info.is_fragment_continuation) {
    previous_verdict_.starts_frame = previous_verdict_.starts_group = false;
    previous_verdict_.ends_frame = info.ends_frame;
  } else if (info.has_auxiliary_data && info.format == MediaFormat::kOpaque) {
    previous_verdict_ = {.has_frame_bounds = previous_verdict_.has_frame_bounds && !reason_, .is_reference = false};
  } else {
    previous_verdict_ = judge_video_packet(info, now);
  }
  previous_verdict_.is_keyframe = is_keyframe_;
  previous_verdict_.group_index = group_index_;
  previous_verdict_.dependent_frame_count = count_dependent_frames(now);
  return previous_verdict_;
}

FrameShedder::Verdict FrameShedder::judge_video_packet(const MediaInfo& info, TimePoint now) {
  has_frame_bounds_ = info.ends_frame || info.starts_frame || (has_frame_bounds_ && now - frame_time_ < 1s);
  Verdict verdict{.starts_frame = info.starts_frame || (!has_frame_bounds_ && (now - packet_time_ > kBurstGap ||
                                                                               now - frame_time_ > kMaxBurstDuration)),
                  .ends_frame = info.ends_frame,
                  .has_frame_bounds = has_frame_bounds_ && info.format != MediaFormat::kMpegTs,
                  .is_reference = info.is_reference};
  verdict.is_unparsed = !has_frame_bounds_ && info.format == MediaFormat::kOpaque;
  packet_time_ = now;
  if (verdict.starts_frame) {
    frame_interval_ = std::min<Duration>(now - frame_time_, 100ms);
    frame_time_ = now;
    is_decided_ = is_keyframe_ = is_lone_keyframe_ = false;
  }
  // Delimiters and supplemental data are small, and may precede a keyframe.
  if (info.is_undecided && !is_decided_) return verdict;
  const bool starts_group = verdict.starts_group = info.is_keyframe && !is_keyframe_;
  if (starts_group) {
    is_keyframe_ = true;
    is_picture_damaged_ = false;
    const bool is_early = std::exchange(is_keyframe_requested_, false) && now - keyframe_time_ < keyframe_interval_;
    if (keyframe_time_ != kDistantPast && !is_early) {
      keyframe_interval_ = std::max<Duration>(now - keyframe_time_, keyframe_interval_ / 2);
    }
    keyframe_time_ = now;
    ++group_index_;
  }
  const bool starts_picture = !std::exchange(is_decided_, true);
  // The flow has started within a group of pictures, as after a restart of either daemon.
  is_picture_damaged_ |= starts_picture && group_index_ == 0 && info.is_rtp_video();
  if (starts_group || (starts_picture && !has_groups(now))) {
    const StreamLoad load = get_load_();
    reason_ = admission_.admit_group(load, starts_group ? keyframe_interval_ : frame_interval_);
    is_lone_keyframe_ =
        starts_group && reason_ == ShedReason::kCapacity && !load.has_fallback && admission_.has_idle_path();
  }
  if (starts_picture &&
      admission_.handle_frame(get_load_(), !reason_,
                              has_groups(now) ? GroupTiming{keyframe_time_ + keyframe_interval_, keyframe_interval_}
                                              : GroupTiming{now, frame_interval_})) {
    reason_ = ShedReason::kCongestion;
  }
  if (starts_picture) {
    offered_frames_.add_value(1, now);
    if (reason_) shed_frames_.add_value(1, now);
  }
  if (reason_) {
    recent_reason_ = *reason_;
    shed_time_ = now;
    // Any part of an unparsed stream may be useful, so its sender drops only the excess.
    verdict.is_shed = !is_lone_keyframe_ && !(verdict.is_unparsed && reason_ == ShedReason::kCapacity);
    is_picture_damaged_ |= verdict.is_shed && info.is_reference;
  }
  return verdict;
}

double FrameShedder::count_dependent_frames(TimePoint now) const {
  if (!has_groups(now) || frame_interval_ <= 0us) return kTypicalDependentFrameCount;
  return std::clamp(to_seconds(keyframe_time_ + keyframe_interval_ - now) / to_seconds(frame_interval_), 1.0, 60.0);
}

void FrameShedder::handle_lost_reference(std::uint64_t group_index, TimePoint now) {
  if (group_index == group_index_ && has_groups(now) && !reason_) {
    reason_ = ShedReason::kLostReference;
    admission_.handle_failure(get_load_());
  }
}

}  // namespace kestrel
