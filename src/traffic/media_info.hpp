// What one datagram of a video stream means for the pictures in it.
#pragma once

namespace kestrel {

enum class MediaFormat { kOpaque, kRtpH264, kRtpH265, kMpegTs };

// An MPEG-TS datagram can hold the end of one frame and the start of the next. It is then described as part of the
// newer frame, except that is_reference is true if it is true of either.
struct MediaInfo {
  [[nodiscard]] bool is_rtp_video() const { return format == MediaFormat::kRtpH264 || format == MediaFormat::kRtpH265; }
  [[nodiscard]] bool has_slice() const { return !is_undecided && !is_parameter_set_only; }

  MediaFormat format = MediaFormat::kOpaque;
  bool starts_frame = false;  // False when unknown.
  bool ends_frame = false;    // False when unknown.
  // The packet belongs to an IDR or IRAP picture or a picture with a recovery point, or an SPS predicts one.
  bool is_keyframe = false;
  bool is_reference = true;        // False only if no other frame depends on this one.
  bool is_undecided = false;       // The frame has had no slice so far, so its picture type is unknown.
  bool has_parameter_set = false;  // RTP only.
  // An RTP packet with parameter sets and no slice. It is tiny, and says nothing about the stream's rate.
  bool is_parameter_set_only = false;
  // A later IP fragment, which must be sent or shed with the previous packet. It never starts a frame.
  bool is_fragment_continuation = false;
  // The packet has audio, metadata, tables or RTCP. If its frame is shed, send MediaParser::get_auxiliary_payload.
  bool has_auxiliary_data = false;
  // The RTP sequence number or the continuity counter shows that video packets before this one are missing.
  bool follows_gap = false;
  // The first NAL unit of an RTP payload cannot be the first of a frame, whatever the timestamp says.
  bool is_inside_frame = false;
};

}  // namespace kestrel
