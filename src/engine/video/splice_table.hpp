// What a node remembers of each video stream with a fallback, beyond the flow and the connection that carry it.
#pragma once

#include <map>
#include <memory>

#include "traffic/media_info.hpp"
#include "traffic/rtp_splicer.hpp"
#include "traffic/udp_template.hpp"

namespace kestrel {

// What one encoder's packets have shown.
struct VideoTrack {
  void observe_packet(const MediaInfo& media, TimePoint now);
  [[nodiscard]] bool is_arriving(TimePoint now) const;
  [[nodiscard]] bool lacks_format() const;

  TimePoint packet_time = kDistantPast;
  TimePoint start_time;
  MediaFormat format = MediaFormat::kOpaque;  // The last one of RTP video.
  TimePoint format_time = kDistantPast;
  bool has_new_parameter_set = false;  // Since the last frame that was no keyframe.
  bool lacks_parameter_sets = false;   // In the last keyframe.
};

// The stream that one viewer sees.
struct SplicedStream {
  FlowKey key;
  std::optional<UdpTemplate> udp_template;
  VideoTrack main;
  bool has_main_groups = false;  // FrameShedder::has_groups at the main stream's last packet.
  RtpSplicer splicer;
  std::optional<SpliceAnchor> recorded_anchor;  // The one that the driver keeps.
  bool is_restoring = false;                    // From that anchor, until the first RTP header of the main stream.
  TimePoint packet_time;                        // Of either encoder.
};

class SpliceTable {
 public:
  // Ignores the source port of `key`, because an encoder that restarts may send from another. Returns null if the
  // stream is unknown or has been idle for too long.
  [[nodiscard]] std::shared_ptr<SplicedStream> find_stream(FlowKey key, TimePoint now) const;
  // If the table is full, forgets the stream that has been idle for longest.
  std::shared_ptr<SplicedStream> add_stream(const SplicedStream& stream);

 private:
  std::map<FlowKey, std::shared_ptr<SplicedStream>> streams_;
};

}  // namespace kestrel
