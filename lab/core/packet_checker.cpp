#include "lab/packet_checker.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include "base/strings.hpp"

namespace kestrel::lab {
namespace {

// How long a link must have been fast, and a daemon running, before a packet is held to it.
constexpr Duration kSettlingTime = 1s;
// What a command on a slow route may take beyond the route's delay.
constexpr Duration kSlowRouteMargin = 100ms;

}  // namespace

std::size_t compute_digest(ByteView payload) { return std::hash<std::string_view>()(to_text(payload)); }

void FreezeTracker::add_frame(LabTime send_time, std::optional<LabTime> decode_time) {
  if (!reference_send_time_) reference_send_time_ = send_time;
  last_send_time_ = send_time;
  if (!decode_time) return;
  max_freeze_ =
      std::max(max_freeze_, last_decode_time_ ? *decode_time - *last_decode_time_ : send_time - *reference_send_time_);
  last_decode_time_ = std::max(last_decode_time_, decode_time);
  reference_send_time_ = send_time;
}

Duration FreezeTracker::get_max_freeze() const {
  return std::max(max_freeze_, last_send_time_ - reference_send_time_.value_or(last_send_time_));
}

PacketChecker::PacketChecker(const Topology& topology, const Stream& stream, NodeList receivers,
                             const std::vector<PacketScope*>& scopes, Recorder& recorder, StatusChecker& status_checker)
    : topology_(topology),
      stream_(stream),
      flow_(topology.scenario.flows[stream.flow_index]),
      settings_(topology.scenario.classes[to_index(stream.traffic_class)]),
      receivers_(std::move(receivers)),
      recorder_(recorder),
      status_checker_(status_checker),
      label_(flow_.get_label()),
      ratio_series_(recorder.get_series(
          kRatioChart, label_ + (stream.traffic_class == TrafficClass::kVideo ? ".decodable" : ".on_time"),
          Aggregation::kMean)),
      live_series_(stream.traffic_class == TrafficClass::kVideo
                       ? recorder.get_series(kGoodputChart, label_ + ".kbit", Aggregation::kRateKbit)
                       : recorder.get_series(kDelayChart, label_ + ".max_ms", Aggregation::kMax)) {
  for (PacketScope* scope : scopes) {
    scope->checkers.push_back(this);
    scopes_.emplace_back(scope, &scope->gaps[get_pair()]);
  }
}

void PacketChecker::update_routes(const FleetState& fleet, LabTime now) {
  const FlowSpec& flow = topology_.scenario.flows[stream_.flow_index];
  std::optional<VideoLoad> video;
  if (stream_.traffic_class == TrafficClass::kVideo && flow.min_rate_kbit == 0) {
    const double rate_kbit = flow.rate_kbit * stream_.rate_factor;
    video = {rate_kbit, flow.keyframe_ratio * flow.get_delta_frame_bytes(rate_kbit)};
  }
  const RouteState routes = fleet.find_routes(stream_.source, receivers_, stream_.traffic_class, video);
  if (route_history_.empty()) {
    route_history_.emplace_back(-kEndOfTime, routes);
    return;
  }
  if (routes == get_routes()) return;
  if (routes.are_daemons_running && !get_routes().are_daemons_running && !recovery_) {
    recovery_ = Recovery{first_sequence_ + packets_.size()};
  }
  // A state that began at this instant never held.
  if (route_history_.back().first == now) route_history_.pop_back();
  route_history_.emplace_back(now, routes);
}

void PacketChecker::record_send(ByteView payload, FramePosition position, LabTime send_time) {
  score_packets(send_time - settings_.max_deadline - kRetentionTime);
  packets_.push_back({send_time, {}, compute_digest(payload), static_cast<std::uint32_t>(payload.size()), position});
  for (const auto& [scope, gaps] : scopes_) {
    if (!gaps->first_send_time) gaps->first_send_time = send_time;
    gaps->last_send_time = send_time;
  }
  if (!recovery_) return;
  if (!recovery_->first_send_time) recovery_->first_send_time = send_time;
  totals_.max_recovery = std::max(totals_.max_recovery, send_time - *recovery_->first_send_time);
}

std::optional<Duration> PacketChecker::record_arrival(NodeIndex receiver, std::optional<std::uint32_t> sequence,
                                                      ByteView payload, LabTime arrival_time) {
  // The distance from the oldest remembered packet, modulo 2^32.
  const std::int64_t offset = static_cast<std::int32_t>(sequence.value_or(0) - first_sequence_);
  if (sequence && offset < 0 && static_cast<std::uint64_t>(-offset) <= first_sequence_) {
    ++totals_.late_count;
    report_incident("late", arrival_time, ", arrival of a packet that is several seconds old");
    return std::nullopt;
  }
  if (!sequence || offset < 0 || offset >= std::ssize(packets_) || packets_[offset].digest != compute_digest(payload)) {
    ++totals_.corrupt_count;
    report_incident("corrupt", arrival_time);
    return std::nullopt;
  }
  SentPacket& packet = packets_[offset];
  if (packet.arrival_time) {
    ++totals_.duplicate_count;
    report_incident("duplicate", packet.send_time);
    return std::nullopt;
  }
  packet.arrival_time = arrival_time;

  const std::uint64_t full_sequence = first_sequence_ + offset;
  std::uint64_t& next_sequence = next_sequences_[receiver];
  if (full_sequence < next_sequence) {
    ++totals_.reordered_count;
    report_incident("reordered", packet.send_time);
  }
  next_sequence = std::max(next_sequence, full_sequence + 1);

  if (recovery_ && full_sequence >= recovery_->first_sequence) {
    totals_.max_recovery = std::max(totals_.max_recovery, arrival_time - *recovery_->first_send_time);
    recovery_.reset();
  }
  const Duration age = arrival_time - packet.send_time;
  const LabTime warmup = topology_.scenario.warmup;
  for (const auto& [scope, gaps] : scopes_) {
    if (packet.send_time >= warmup) scope->ages.add_sample(age);
    const LabTime previous_time = gaps->last_arrival_time.value_or(arrival_time);
    gaps->max_gap = std::max(gaps->max_gap, arrival_time - std::max(previous_time, warmup));
    gaps->last_arrival_time = std::max(previous_time, arrival_time);
  }
  const bool is_video = stream_.traffic_class == TrafficClass::kVideo;
  live_series_.add_sample(arrival_time, is_video ? packet.size : to_milliseconds(age));
  return age;
}

void PacketChecker::score_packets(LabTime time) {
  for (; !packets_.empty() && packets_.front().send_time < time; ++first_sequence_) {
    const LabTime oldest_time = packets_.front().send_time - kSettlingTime;
    while (route_history_.size() > 1 && route_history_[1].first <= oldest_time) route_history_.pop_front();
    score_packet(packets_.front());
    packets_.pop_front();
  }
}

RouteState PacketChecker::intersect_routes(LabTime start_time, LabTime end_time) const {
  RouteState result{~std::uint64_t{0}, ~std::uint64_t{0}, true, true};
  for (std::size_t index = 0; index < route_history_.size() && route_history_[index].first <= end_time; ++index) {
    if (index + 1 < route_history_.size() && route_history_[index + 1].first <= start_time) continue;
    const RouteState& routes = route_history_[index].second;
    result.fast_routes &= routes.fast_routes;
    result.return_routes &= routes.return_routes;
    result.age_error = std::max(result.age_error, routes.age_error);
    result.slow_route_delay = std::max(result.slow_route_delay, routes.slow_route_delay);
    result.has_route &= routes.has_route;
    result.are_daemons_running &= routes.are_daemons_running;
  }
  return result;
}

void PacketChecker::score_packet(const SentPacket& packet) {
  const LabTime send_time = packet.send_time;
  const RouteState routes = intersect_routes(send_time - kSettlingTime, send_time + settings_.deadline);
  const bool is_fast = routes.is_fast();
  const Duration deadline =
      is_fast ? settings_.deadline
              : settings_.max_deadline +
                    intersect_routes(send_time - kSettlingTime, send_time + settings_.max_deadline).age_error;
  const bool is_counted = send_time >= topology_.scenario.warmup &&
                          intersect_routes(send_time, send_time + deadline).has_route &&
                          intersect_routes(send_time - kSettlingTime, send_time + deadline).are_daemons_running;
  const Duration age = packet.arrival_time.value_or(kEndOfTime) - send_time;
  const bool is_on_time = age <= deadline;
  if (packet.arrival_time && !is_on_time) {
    ++totals_.late_count;
    report_incident("late", send_time,
                    fmt::format(", age {:.2f} ms, deadline {} ms", to_milliseconds(age), to_milliseconds(deadline)));
  }
  if (stream_.traffic_class == TrafficClass::kCommand && flow_.addressing == Addressing::kUnicast) {
    const CommandOutcome delivery = is_fast && is_counted ? CommandOutcome::kDeliveredFast : CommandOutcome::kDelivered;
    status_checker_.record_outcome(get_pair(), send_time, is_on_time ? delivery : CommandOutcome::kMissed);
  }
  const RouteState settled_routes = intersect_routes(send_time - kSettlingTime, send_time + settings_.max_deadline);
  update_blackout(send_time, !is_on_time && is_counted && settled_routes.has_route);
  const bool is_within_route_delay = is_fast || age - kSlowRouteMargin <= routes.slow_route_delay;
  totals_.route_on_time_count += is_counted && is_on_time && is_within_route_delay ? 1 : 0;
  totals_.left_out_count += !is_counted && send_time >= topology_.scenario.warmup ? 1 : 0;
  totals_.counted_count += is_counted ? 1 : 0;
  totals_.on_time_count += is_counted && is_on_time ? 1 : 0;

  if (stream_.traffic_class == TrafficClass::kVideo) {
    if (!frame_.send_time) frame_.send_time = send_time;
    frame_.is_counted &= is_counted;
    frame_.packet_count += 1;
    frame_.missed_count += is_on_time ? 0 : 1;
    frame_.byte_count += packet.size;
    frame_.age = std::max(frame_.age, age);
    frame_.arrival_time = std::max(frame_.arrival_time, packet.arrival_time.value_or(kEndOfTime));
    if (packet.position.is_last_packet) score_frame(packet.position.is_keyframe);
    return;
  }
  totals_.useful_bytes += is_on_time ? packet.size : 0;
  recorder_.get_event_log().add_outcome(stream_.traffic_class, send_time, is_on_time);
  if (is_counted) {
    ratio_series_.add_sample(send_time, is_on_time ? 1 : 0);
    if (!packet.arrival_time && flow_.is_in_class_totals) report_incident("missed", send_time);
  }
}

// A talker's silence is no part of a blackout.
void PacketChecker::update_blackout(LabTime send_time, bool is_missed) {
  const Duration interval = send_time - std::exchange(previous_send_time_, send_time);
  if (!is_missed) {
    blackout_start_ = kEndOfTime;
  } else if (blackout_start_ == kEndOfTime) {
    blackout_start_ = send_time;
  } else {
    if (flow_.mean_talk > 0s) {
      blackout_start_ += std::max(interval - from_seconds(1 / (flow_.rate_hz * stream_.rate_factor)), 0us);
    }
    totals_.max_blackout = std::max(totals_.max_blackout, send_time - blackout_start_);
  }
}

// A missed frame spoils the rest of its GOP. With intra refresh it spoils one whole refresh period.
void PacketChecker::score_frame(bool is_keyframe) {
  const Frame frame = std::exchange(frame_, {});
  play_frame(frame, is_keyframe);
  if (is_keyframe) undecodable_frame_count_ = 0;
  if (undecodable_frame_count_ > 0) --undecodable_frame_count_;
  if (!frame.is_counted) return;
  if (frame.missed_count == 0) {
    ++totals_.complete_frame_count;
    for (const auto& [scope, gaps] : scopes_) scope->frame_ages.add_sample(frame.age);
  } else {
    // A fallback stream is not sent while its main stream is.
    if (undecodable_frame_count_ == 0 && !flow_.main_flow_index) {
      report_incident("GOP broken", *frame.send_time,
                      fmt::format(", {} missed {} of {} packets", is_keyframe ? "keyframe" : "frame",
                                  frame.missed_count, frame.packet_count));
    }
    undecodable_frame_count_ = flow_.gop_frames;
  }
  const bool is_decodable = undecodable_frame_count_ == 0;
  freeze_frame_count_ = is_decodable ? 0 : freeze_frame_count_ + 1;
  totals_.max_connected_freeze =
      std::max(totals_.max_connected_freeze, from_seconds(static_cast<double>(freeze_frame_count_) / flow_.fps));
  ++totals_.frame_count;
  totals_.decodable_frame_count += is_decodable ? 1 : 0;
  totals_.decodable_bytes += is_decodable ? frame.byte_count : 0;
  ratio_series_.add_sample(*frame.send_time, is_decodable ? 1 : 0);
}

// What a viewer sees: no outage is left out.
void PacketChecker::play_frame(const Frame& frame, bool is_keyframe) {
  if (is_keyframe) frozen_frame_count_ = 0;
  if (frozen_frame_count_ > 0) --frozen_frame_count_;
  if (frame.missed_count > 0) frozen_frame_count_ = flow_.gop_frames;
  const bool is_decodable = frozen_frame_count_ == 0;
  totals_.useful_bytes += is_decodable ? frame.byte_count : 0;
  recorder_.get_event_log().add_outcome(TrafficClass::kVideo, *frame.send_time, is_decodable);
  if (*frame.send_time < topology_.scenario.warmup) return;
  freezes_.add_frame(*frame.send_time, is_decodable ? std::optional(frame.arrival_time) : std::nullopt);
}

void PacketChecker::report_incident(std::string_view kind, LabTime time, std::string_view detail) {
  recorder_.add_incident(fmt::format("{} {}", label_, kind), time,
                         fmt::format("{}{}", topology_.format_pair(stream_.source, receivers_[0]), detail));
}

}  // namespace kestrel::lab
