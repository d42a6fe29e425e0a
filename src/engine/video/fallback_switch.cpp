#include "engine/video/fallback_switch.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMaxHeldPacketCount = 512;

std::optional<RtpPacket> parse_rtp_header(const OfferedPacket& offered, ByteView payload) {
  if (offered.media.is_fragment_continuation || offered.media.format == MediaFormat::kMpegTs) return std::nullopt;
  return parse_rtp_packet(payload.subspan(offered.udp_payload_offset));
}

}  // namespace

std::optional<RtpPacket> FallbackSwitch::HeldPacket::parse_header() const { return parse_rtp_header(offered, bytes); }

FallbackSwitch::FallbackSwitch(SendContext& context, FlowId demand_flow, std::shared_ptr<SplicedStream> stream,
                               const StreamAdmission& main_admission, const FrameShedder& main_shedder,
                               std::function<StreamLoad()> get_main_load, Output output)
    : state_(context.state),
      main_admission_(main_admission),
      main_shedder_(main_shedder),
      get_main_load_(std::move(get_main_load)),
      output_(std::move(output)),
      admission_(context.state, context.selector, demand_flow, context.pending_demands),
      stream_(std::move(stream)) {}

StreamLoad FallbackSwitch::get_load() const {
  const TimePoint now = state_.get_now();
  StreamLoad load = get_main_load_();
  const double age = std::max(0.1, to_seconds(now - fallback_.start_time));
  load.offered_rate = fallback_bytes_.get_rate(now) / (1 - std::exp(-age / 2));
  load.committed_rate = 0;
  load.priority = std::max(load.priority, kFallbackPriority);
  load.scarcity = admission_.get_scarcity();
  load.has_fallback = false;
  load.main_admission = main_.is_arriving(now) ? &main_admission_ : nullptr;
  return load;
}

std::string_view FallbackSwitch::describe_problem() const {
  const TimePoint now = state_.get_now();
  if (stream_->key.destination.is_multicast()) return "both streams must be unicast";
  if (!fallback_.is_arriving(now)) return "the fallback stream has stopped";
  for (const VideoTrack* track : {&std::as_const(main_), &fallback_}) {
    if (track->lacks_format()) {
      return "both streams must be H.264 or H.265 in unencrypted RTP";
    }
    if (track->lacks_parameter_sets) return "both streams must repeat their parameter sets with each keyframe";
  }
  const bool has_formats = main_.format != MediaFormat::kOpaque && fallback_.format != MediaFormat::kOpaque;
  return has_formats && main_.format != fallback_.format ? "both streams must have the same codec" : "";
}

// The main stream must have a keyframe to return at.
bool FallbackSwitch::is_usable() const {
  return main_.format != MediaFormat::kOpaque && main_.format == fallback_.format && describe_problem().empty() &&
         stream_->has_main_groups;
}

bool FallbackSwitch::is_main_off() const { return main_shedder_.is_shedding() || !main_.is_arriving(state_.get_now()); }

bool FallbackSwitch::needs_keyframe() const {
  if (is_active()) return shedder_.needs_keyframe();
  return is_usable() && is_main_off() && !main_shedder_.needs_keyframe() && !shedder_.is_shedding();
}

FallbackSwitch::HeldPacket FallbackSwitch::copy_packet(const OfferedPacket& offered,
                                                       const FrameShedder::Verdict& verdict) {
  HeldPacket packet{copy_bytes(offered.payload), offered, verdict};
  packet.offered.payload = {};
  packet.offered.auxiliary = nullptr;
  return packet;
}

void FallbackSwitch::record_anchor() {
  if (stream_->is_restoring || stream_->recorded_anchor == splicer_.get_anchor()) return;
  stream_->recorded_anchor = splicer_.get_anchor();
  state_.node.output.record_splice_anchor({stream_->key.destination, stream_->key.destination_port},
                                          stream_->recorded_anchor);
}

void FallbackSwitch::handle_main_packet(const OfferedPacket& offered, FrameShedder::Verdict verdict) {
  const MediaInfo& media = offered.media;
  const std::optional<RtpPacket> rtp = parse_rtp_header(offered, offered.payload);
  const bool is_auxiliary = media.has_auxiliary_data && media.format == MediaFormat::kOpaque;
  if (rtp && stream_->is_restoring && (rtp->ssrc == stream_->recorded_anchor->main_ssrc || media.is_rtp_video())) {
    stream_->is_restoring = false;
    splicer_.restore_anchor(*stream_->recorded_anchor, *rtp, offered.ingress_time);
  }
  // Sound and RTCP have numbers of their own, but parity shares those of the video.
  if (is_auxiliary && !(rtp && splicer_.is_main_ssrc(rtp->ssrc))) return output_(offered, verdict);
  // The output cannot continue in another format, and a new player needs the one that the encoder announces.
  if (rtp && media.is_rtp_video() &&
      ((main_.format != MediaFormat::kOpaque && media.format != main_.format) || splicer_.changes_payload_type(*rtp))) {
    splicer_ = {};
  }
  // A restarted encoder joins the output at a keyframe.
  if (rtp && stream_->has_main_groups && !stream_->key.destination.is_multicast()) splicer_.detect_restart(*rtp);
  main_.observe_packet(media, state_.get_now());
  stream_->has_main_groups = main_shedder_.has_groups(state_.get_now());
  stream_->packet_time = state_.get_now();
  if (main_.lacks_format()) splicer_ = {};
  record_anchor();
  if (rtp && media.is_rtp_video()) splicer_.observe_main_packet(*rtp, offered.ingress_time, !verdict.is_shed);
  if (rtp) is_main_continued_ = splicer_.is_continued_by(VideoSource::kMain, *rtp, offered.ingress_time);
  if (!splicer_.has_switched() || (is_main_continued_ && !is_active())) {
    if (verdict.is_shed || !splicer_.has_switched()) {
      output_(offered, verdict);
    } else {
      send_packet(copy_packet(offered, verdict));
    }
    return try_activate();
  }
  if (media.starts_frame) main_prefix_.clear();
  const bool is_prefix = media.is_undecided && main_prefix_.size() < kMaxHeldPacketCount;
  // Without its parameter sets, the viewer would decode the main stream with those of the fallback.
  const bool can_return = verdict.starts_group && (main_.has_new_parameter_set || !is_active());
  if (!verdict.is_shed && (is_prefix || can_return)) {
    main_prefix_.push_back(copy_packet(offered, verdict));
    if (can_return) send_group(VideoSource::kMain, std::exchange(main_prefix_, {}));
  } else {
    state_.count_drop(TrafficClass::kVideo, DropReason::kShed);
  }
}

void FallbackSwitch::handle_fallback_packet(const OfferedPacket& offered) {
  const MediaInfo& media = offered.media;
  if (media.has_auxiliary_data && media.format == MediaFormat::kOpaque) {
    return state_.count_drop(TrafficClass::kVideo, DropReason::kSuperseded);
  }
  // Not every encoder marks the end of a frame.
  if (media.starts_frame && !fallback_frame_.empty() && fallback_frame_.back().offered.media.has_slice()) {
    finish_fallback_frame();
  }
  if (!fallback_.is_arriving(state_.get_now())) discard_fallback_packets(fallback_frame_);
  fallback_.observe_packet(media, state_.get_now());
  stream_->packet_time = state_.get_now();
  fallback_bytes_.add_value(static_cast<double>(offered.payload.size()), state_.get_now());
  if (!is_active() && !is_usable()) return state_.count_drop(TrafficClass::kVideo, DropReason::kSuperseded);
  fallback_frame_.push_back(copy_packet(offered));
  if (media.ends_frame || fallback_frame_.size() == kMaxHeldPacketCount) finish_fallback_frame();
}

void FallbackSwitch::discard_fallback_packets(std::vector<HeldPacket>& packets) {
  for (; !packets.empty(); packets.pop_back()) {
    state_.count_drop(TrafficClass::kVideo, is_active() ? DropReason::kShed : DropReason::kSuperseded);
  }
}

void FallbackSwitch::finish_fallback_frame() {
  std::vector<HeldPacket> frame = std::exchange(fallback_frame_, {});
  bool starts_group = false;
  bool has_parameter_set = false;
  for (HeldPacket& packet : frame) {
    packet.verdict = shedder_.judge_packet(packet.offered.media, state_.get_now());
    starts_group |= packet.verdict.starts_group;
    has_parameter_set |= packet.offered.media.has_parameter_set;
  }
  starts_group &= has_parameter_set;
  const bool is_shed = frame.back().verdict.is_shed;
  if (is_shed || starts_group) discard_fallback_packets(fallback_group_);
  const std::optional<RtpPacket> rtp = frame.front().parse_header();
  const bool is_continued =
      is_active() ? rtp && splicer_.is_continued_by(VideoSource::kFallback, *rtp, frame.front().offered.ingress_time)
                  : !fallback_group_.empty();
  if (is_shed || !(starts_group || is_continued)) {
    discard_fallback_packets(frame);
  } else if (!is_active()) {
    std::ranges::move(frame, std::back_inserter(fallback_group_));
    try_activate();
  } else if (starts_group) {
    send_group(VideoSource::kFallback, std::move(frame));
  } else {
    for (HeldPacket& packet : frame) send_packet(std::move(packet));
  }
}

// A camera encodes both keyframes from one picture, and the small one usually arrives before the main one is refused.
void FallbackSwitch::try_activate() {
  if (fallback_group_.empty()) return;
  const Duration age = state_.get_now() - fallback_group_.front().offered.ingress_time;
  if (age > state_.node.get_class(TrafficClass::kVideo).deadline / 3 || fallback_group_.size() > kMaxHeldPacketCount) {
    discard_fallback_packets(fallback_group_);
  } else if (is_main_off() && is_usable()) {
    send_group(VideoSource::kFallback, std::exchange(fallback_group_, {}));
  }
}

void FallbackSwitch::send_group(VideoSource source, std::vector<HeldPacket> packets) {
  const std::optional<RtpPacket> rtp = packets.front().parse_header();
  if (!rtp) return;
  splicer_.start_group(source, *rtp, packets.front().offered.ingress_time);
  record_anchor();
  is_main_continued_ = source == VideoSource::kMain;
  for (HeldPacket& packet : packets) send_packet(std::move(packet));
}

void FallbackSwitch::send_packet(HeldPacket packet) {
  OfferedPacket& offered = packet.offered;
  offered.payload = packet.bytes;
  if (packet.parse_header()) splicer_.rewrite_packet(packet.bytes, offered.udp_payload_offset, offered.ingress_time);
  output_(offered, packet.verdict);
}

}  // namespace kestrel
