// Recognizes audio and video flows by their content.
#pragma once

#include <optional>
#include <vector>

#include "base/time.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {

enum class MediaKind : std::uint8_t { kUnknown, kRtpAudio, kRtpVideo, kTransportStream, kSrt };

// Examines the datagrams of one UDP flow. A test that random bytes can pass by chance applies only to the first.
class MediaDetector {
 public:
  // A kind other than kUnknown is final, except that video can join audio. `expects_media` says that the port or DSCP
  // is one that media tools use. An RTP header at the start of the flow is then evidence, until the next datagrams fail
  // to continue its stream.
  MediaKind detect_kind(ByteView datagram, bool expects_media, TimePoint now);
  // For a kind that other evidence has proved.
  void set_kind(MediaKind kind) {
    kind_ = kind;
    is_first_datagram_ = is_provisional_ = false;
  }
  [[nodiscard]] MediaKind get_kind() const { return kind_; }

 private:
  // The fields that tie consecutive packets of one RTP or SRT stream together.
  struct Header {
    std::uint32_t stream_id = 0;
    std::uint32_t sequence = 0;
    std::uint32_t frame_id = 0;  // The RTP timestamp, or the SRT message number.
  };

  bool detect_srt(ByteView datagram);
  bool detect_transport_stream(ByteView datagram, bool expects_media);
  void verify_rtp_stream(ByteView datagram, TimePoint now);
  MediaKind detect_rtp(ByteView datagram, bool expects_media);

  MediaKind kind_ = MediaKind::kUnknown;
  bool is_first_datagram_ = true;
  bool is_provisional_ = false;  // kind_ rests on one RTP header.
  bool has_rtp_stream_ = false;  // The last datagram continued one of rtp_sources_.
  // Against RTP. A datagram without its header sets the maximum, a known source that does not advance adds an eighth
  // of that, and a new source adds 1. One with a CSRC list, or after provisional_end_time_, sets the maximum too.
  int doubt_ = 0;
  TimePoint provisional_end_time_;
  std::uint8_t remaining_start_distance_ = 0;  // In datagrams, within which a second start confirms a transport stream.
  std::vector<Header> rtp_sources_;            // The last header of each.
  bool has_split_frame_ = false;
  bool was_large_ = false;
  std::optional<Header> previous_rtp_;
  std::optional<Header> previous_srt_;
};

}  // namespace kestrel
