// Sends a camera's small stream in its main stream's flow while that is shed, switching at keyframes. See
// journal/video-fallback.md.
#pragma once

#include "engine/flow/flow_sender.hpp"
#include "engine/video/frame_shedder.hpp"
#include "traffic/rtp_splicer.hpp"

namespace kestrel {

class FallbackSwitch {
 public:
  // Gets the packets of both streams. Those that are not to be sent have Verdict::is_shed.
  using Output = std::function<void(const OfferedPacket&, const FrameShedder::Verdict&)>;

  // `demand_flow` identifies the fallback stream to the allocators.
  FallbackSwitch(SendContext& context, FlowId demand_flow, const StreamAdmission& main_admission,
                 const FrameShedder& main_shedder, std::function<StreamLoad()> get_main_load, Output output);

  // The driver keeps the anchor of the stream to `viewer`, and has kept `anchor` from an earlier flow.
  void set_viewer(const Endpoint& viewer, std::optional<SpliceAnchor> anchor);
  void handle_main_packet(const OfferedPacket& offered, FrameShedder::Verdict verdict);
  void handle_fallback_packet(const OfferedPacket& offered);
  void handle_grant(const GrantRecord& grant) { admission_.handle_grant(grant); }

  [[nodiscard]] FrameShedder& get_shedder() { return shedder_; }
  [[nodiscard]] StreamLoad get_load() const;
  [[nodiscard]] bool is_active() const { return splicer_.get_source() == VideoSource::kFallback; }
  // True if the fallback stream arrives, and could replace the main one.
  [[nodiscard]] bool is_usable() const;
  // True if the viewer's picture waits for a keyframe of the fallback stream.
  [[nodiscard]] bool needs_keyframe() const;
  // Returns an empty text unless the camera's settings prevent a switch.
  [[nodiscard]] std::string_view describe_problem() const;

 private:
  struct HeldPacket {
    [[nodiscard]] std::optional<RtpPacket> parse_header() const;

    Bytes bytes;
    OfferedPacket offered;  // Without its payload.
    FrameShedder::Verdict verdict;
  };

  // What one stream's packets have shown.
  struct Track {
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

  static HeldPacket copy_packet(const OfferedPacket& offered, const FrameShedder::Verdict& verdict = {});
  [[nodiscard]] bool is_main_off() const;
  void discard_fallback_packets(std::vector<HeldPacket>& packets);
  void finish_fallback_frame();
  void try_activate();
  void record_anchor();
  // `packets` start with a keyframe of `source`.
  void send_group(VideoSource source, std::vector<HeldPacket> packets);
  void send_packet(HeldPacket packet);

  ConnectionState& state_;
  const StreamAdmission& main_admission_;
  const FrameShedder& main_shedder_;
  std::function<StreamLoad()> get_main_load_;
  Output output_;
  StreamAdmission admission_;
  FrameShedder shedder_{admission_, [this] { return get_load(); }};
  RtpSplicer splicer_;
  Endpoint viewer_;
  std::optional<SpliceAnchor> recorded_anchor_;
  bool is_restoring_ = false;      // Until the first RTP header of the main stream.
  bool is_main_continued_ = true;  // Of its last RTP header, which later IP fragments follow.
  Track main_;
  Track fallback_;
  DecayingSum fallback_bytes_{2s};
  // A fallback frame is sent whole, so that a switch never cuts it.
  std::vector<HeldPacket> fallback_frame_;
  // The fallback stream since its last keyframe, while that is recent enough to be sent.
  std::vector<HeldPacket> fallback_group_;
  // While the main stream waits for a keyframe: what precedes the first slice of the main stream's frame.
  std::vector<HeldPacket> main_prefix_;
};

}  // namespace kestrel
