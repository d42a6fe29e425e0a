// Sends a camera's small stream in its main stream's flow while that is shed, switching at keyframes. See
// journal/video-fallback.md.
#pragma once

#include "engine/flow/flow_sender.hpp"
#include "engine/video/frame_shedder.hpp"
#include "engine/video/splice_table.hpp"

namespace kestrel {

class FallbackSwitch {
 public:
  // Gets the packets of both streams. Those that are not to be sent have Verdict::is_shed.
  using Output = std::function<void(const OfferedPacket&, const FrameShedder::Verdict&)>;

  // `demand_flow` identifies the fallback stream to the allocators.
  FallbackSwitch(SendContext& context, FlowId demand_flow, std::shared_ptr<SplicedStream> stream,
                 const StreamAdmission& main_admission, const FrameShedder& main_shedder,
                 std::function<StreamLoad()> get_main_load, Output output);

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
  std::shared_ptr<SplicedStream> stream_;
  RtpSplicer& splicer_ = stream_->splicer;
  VideoTrack& main_ = stream_->main;
  bool is_main_continued_ = true;  // Of its last RTP header, which later IP fragments follow.
  VideoTrack fallback_;
  DecayingSum fallback_bytes_{2s};
  // A fallback frame is sent whole, so that a switch never cuts it.
  std::vector<HeldPacket> fallback_frame_;
  // The fallback stream since its last keyframe, while that is recent enough to be sent.
  std::vector<HeldPacket> fallback_group_;
  // While the main stream waits for a keyframe: what precedes the first slice of the main stream's frame.
  std::vector<HeldPacket> main_prefix_;
};

}  // namespace kestrel
