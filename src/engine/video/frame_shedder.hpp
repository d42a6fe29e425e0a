// Decides which frames of one video stream are sent at all. See journal/video-shedding.md.
//
// Half of every frame is worth nothing, and so is a frame whose reference is missing. A stream with keyframes is
// therefore admitted or refused one group of pictures at a time. Other streams are judged frame by frame.
#pragma once

#include <functional>

#include "engine/video/stream_admission.hpp"
#include "traffic/media_info.hpp"

namespace kestrel {

class FrameShedder {
 public:
  struct Verdict {
    bool starts_frame = false;
    bool ends_frame = false;
    bool has_frame_bounds = false;  // The stream marks its frames, so a pause in the input does not end one.
    bool is_reference = true;
    bool is_shed = false;
    bool is_unparsed = false;  // Nothing is known of the stream's frames.
    bool starts_group = false;
    bool is_keyframe = false;
    std::uint64_t group_index = 0;
    double dependent_frame_count = kTypicalDependentFrameCount;  // That are lost with this one, itself included.
  };

  FrameShedder(StreamAdmission& admission, std::function<StreamLoad()> get_load)
      : admission_(admission), get_load_(std::move(get_load)) {}

  Verdict judge_packet(const MediaInfo& info, TimePoint now);

  // A reference frame of the group with `group_index` did not arrive, so the rest of that group is useless.
  void handle_lost_reference(std::uint64_t group_index, TimePoint now);

  // The receiver lacks a reference frame of the group with `group_index`.
  void mark_picture_damaged(std::uint64_t group_index) { is_picture_damaged_ |= group_index == group_index_; }
  // The receiver's picture is damaged, and a keyframe would be sent if a path is alive.
  [[nodiscard]] bool needs_keyframe() const {
    return is_picture_damaged_ && (!reason_ || reason_ == ShedReason::kLostReference || reason_ == ShedReason::kNoPath);
  }

  // The encoder was asked for a keyframe, so the next one may come early without changing their interval.
  void mark_keyframe_request() { is_keyframe_requested_ = true; }
  [[nodiscard]] bool is_shedding() const { return reason_.has_value(); }
  [[nodiscard]] double get_shed_ratio(TimePoint now) const {
    return shed_frames_.get_sum(now) / std::max(1.0, offered_frames_.get_sum(now));
  }
  [[nodiscard]] std::optional<ShedReason> get_recent_reason(TimePoint now) const {
    return now - shed_time_ < 2s ? std::optional(recent_reason_) : std::nullopt;
  }
  // False for opaque streams, and for those that refresh gradually or have rare keyframes.
  [[nodiscard]] bool has_groups(TimePoint now) const;

 private:
  Verdict judge_video_packet(const MediaInfo& info, TimePoint now);
  [[nodiscard]] double count_dependent_frames(TimePoint now) const;

  StreamAdmission& admission_;
  std::function<StreamLoad()> get_load_;
  Duration frame_interval_{};
  TimePoint packet_time_ = kDistantPast;
  TimePoint frame_time_ = kDistantPast;
  TimePoint keyframe_time_ = kDistantPast;
  Duration keyframe_interval_ = 2s;
  std::uint64_t group_index_ = 0;
  bool has_frame_bounds_ = false;
  bool is_decided_ = false;
  bool is_keyframe_ = false;
  bool is_lone_keyframe_ = false;  // The group is shed, but its keyframe is sent because a path would otherwise idle.
  bool is_picture_damaged_ = false;
  bool is_keyframe_requested_ = false;
  Verdict previous_verdict_;
  std::optional<ShedReason> reason_;
  ShedReason recent_reason_{};
  TimePoint shed_time_ = kDistantPast;
  DecayingSum offered_frames_{8s};
  DecayingSum shed_frames_{8s};
};

}  // namespace kestrel
