// The applications that send real-time traffic.
#pragma once

#include "lab/random.hpp"
#include "lab/topology.hpp"

namespace kestrel::lab {

inline constexpr std::size_t kVideoPacketBytes = 1200;
inline constexpr std::size_t kRtpHeaderBytes = 12;

// Both are for the payloads of a video flow that has a fallback or is one. Its keyframes start with a parameter set.
bool is_fallback_payload(ByteView payload);
bool is_parameter_set_payload(ByteView payload);

struct FramePosition {
  bool is_keyframe = false;
  bool is_last_packet = false;
};

// A payload holds the RTP and FU-A headers if it is video, then a scrambled 4-byte sequence number, then random
// bytes. Nothing after the headers can be compressed.
class PacketSource {
 public:
  // Called for each packet, in the order of the sequence numbers, which start at 0, and for RTCP reports.
  using Output = std::function<void(ByteView payload, FramePosition position)>;

  // An adaptive encoder calls `request_usable_rate` at the start of each GOP.
  PacketSource(const Topology& topology, const Stream& stream, EventQueue& queue, Output output,
               std::function<void()> request_usable_rate);

  void start_sending();
  // Sets an adaptive encoder's rate from its next GOP on. A rate of 0, which means that no path works, changes nothing.
  void set_usable_rate(double rate_kbit);
  // A picture loss indication for this stream starts a GOP with the next frame.
  void handle_feedback(ByteView rtcp_payload);
  // Returns the low 32 bits of the sequence number, or nothing if `payload` is too short to hold one.
  [[nodiscard]] std::optional<std::uint32_t> read_sequence(ByteView payload) const;

 private:
  void schedule_tick();
  void send_report();
  void start_frame();
  void send_sender_report();
  void apply_rate(double rate_kbit);
  void send_frame_packets();
  void write_video_headers(ByteWriter& writer, bool is_last_packet, bool is_parameter_set) const;
  void send_payload(std::size_t size, FramePosition position, bool is_parameter_set = false);
  [[nodiscard]] bool is_video() const { return flow_.traffic_class == TrafficClass::kVideo; }
  [[nodiscard]] bool is_gop_start() const { return (frame_index_ - gop_origin_index_) % flow_.gop_frames == 0; }
  [[nodiscard]] bool is_keyframe() const { return !flow_.uses_intra_refresh && is_gop_start(); }

  const FlowSpec& flow_;
  EventQueue& queue_;
  Output output_;
  std::function<void()> request_usable_rate_;
  Random random_;
  std::uint64_t key_;
  double interval_s_;
  double tick_time_s_;
  double talk_end_time_s_ = 0;
  std::uint32_t sequence_ = 0;
  Bytes payload_;

  double max_rate_kbit_;
  double next_rate_kbit_;
  double delta_frame_bytes_ = 0;
  std::uint64_t frame_index_ = 0;
  std::uint64_t gop_origin_index_ = 0;  // Of the last keyframe that was requested.
  bool has_keyframe_request_ = false;
  double report_time_s_ = 0;
  std::size_t frame_bytes_ = 0;
  std::size_t frame_packet_count_ = 0;
  std::size_t frame_packet_index_ = 0;
};

}  // namespace kestrel::lab
