// Measures what one peer's packets give the host: the delay of each class, the link of its commands, and the frames of
// each video stream.
#pragma once

#include "base/averages.hpp"
#include "engine/status.hpp"
#include "engine/stream_span.hpp"
#include "traffic/media_parser.hpp"

namespace kestrel {

class DeliveryMeter {
 public:
  // `traffic_class` is a real-time class.
  void add_delay(TrafficClass traffic_class, Duration delay);
  // Takes every delivered packet of the video class, in order.
  void add_video_packet(const PacketInfo& packet, TimePoint now);
  // `link` carried the first copy of a delivered command.
  void add_command(LinkId link, TimePoint now);

  // Returns the link that has carried most of the recent commands first.
  [[nodiscard]] std::optional<LinkId> find_command_link(TimePoint now) const;
  void fill_status(PeerStatus& status, TimePoint now) const;

 private:
  static constexpr Duration kTimeConstant = 2s;

  struct Stream {
    void add_packet(const PacketInfo& packet, TimePoint now);
    void count_frame(TimePoint now);

    Endpoint destination;  // It survives a restart of the encoder, which the source port does not.
    StreamSpan span;
    TimePoint frame_time;  // Of the last complete frame, or else of the first packet.
    TimePoint boundary_time = kDistantPast;
    MediaParser parser;
    bool is_video = false;  // Other flows on a video port are RTCP or stray packets.
    bool is_frame_intact = false;
    bool expects_fragment = false;
    bool has_gap = false;  // Since the last complete frame.
    DecayingSum bytes{kTimeConstant};
    DecayingSum frames{kTimeConstant};
    // The intervals between complete frames: all of them, and those in which packets are missing.
    DecayingSum total_seconds{kTimeConstant};
    DecayingSum frozen_seconds{kTimeConstant};
  };

  Stream& find_or_add_stream(const IpAddress& source, const Endpoint& destination, TimePoint now);
  void erase_replaced_streams(TimePoint now);

  std::array<DelayTotals, kRealTimeClassCount> delays_{};
  std::vector<std::pair<LinkId, DecayingSum>> command_counts_;  // That of find_command_link is first.
  TimePoint command_time_ = kDistantPast;
  std::vector<Stream> streams_;
  TimePoint review_time_ = kDistantPast;
  std::optional<Endpoint> fragment_destination_;  // Of the last first fragment. Later ones have no port.
};

}  // namespace kestrel
