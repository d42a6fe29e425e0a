#include "engine/connection/queue_feedback.hpp"

#include "engine/connection/frame_writer.hpp"

namespace kestrel {
namespace {

// The base delay includes the transfer time of a frame of this size.
constexpr std::size_t kSmallFrameSize = 100;
constexpr Duration kMaxUnmeasuredJitter = 30ms;
constexpr Duration kMinSilence = 40ms;
constexpr double kFalseSilenceRate = 0.01;
constexpr Duration kVoiceMemory = 1s;

std::optional<TrafficClass> find_data_class(const Record& record) {
  if (const auto* packet = std::get_if<PacketRecord>(&record)) return get_flow_class(packet->flow);
  if (const auto* parity = std::get_if<ParityRecord>(&record)) return get_flow_class(parity->flow);
  if (const auto* relayed = std::get_if<RelayRecord>(&record)) return relayed->traffic_class;
  return std::holds_alternative<PieceRecord>(record) ? std::optional(TrafficClass::kVideo) : std::nullopt;
}

bool is_hub(const PeerPath& path) { return path.remote_peer_count > path.link.get_overhead_budget().get_peer_count(); }

QueueReport measure_queue(const InboundPath& inbound, Duration raw_delay, std::size_t wire_size, TimePoint now) {
  const PeerPath& path = *inbound.reverse;
  // An idle path has too few frames to verify its jitter. A limit would hold back the pings that first measure it.
  const DelayEstimator& estimator = path.model.delay;
  const bool is_measuring = estimator.needs_samples() || estimator.can_refine_jitter(now);
  const Duration jitter = is_measuring ? kMaxUnmeasuredJitter : estimator.get_jitter();
  const Duration verified_delay =
      std::max(inbound.verified.get_value(inbound.reference, now), inbound.verified.get_base(now) + jitter);
  const Duration transfer_time = path.link.get_airtime_budget().get_load().get_max_transfer_time(
      wire_size - std::min(wire_size, kSmallFrameSize), now);
  const Duration delay = std::max(0us, raw_delay - verified_delay - transfer_time);
  return {.delay = scale_duration(delay, 1 / path.model.get_delay_scale()),
          .has_delay_risen = now - inbound.verified.get_rise_time() < kConfirmationTime};
}

}  // namespace

void measure_frame_queue(InboundPath& inbound, std::span<const Record> records, Duration raw_delay,
                         std::size_t wire_size, TimePoint now) {
  const PeerPath& path = *inbound.reverse;
  inbound.queue = measure_queue(inbound, raw_delay, wire_size, now);
  AirtimeBudget& budget = path.link.get_airtime_budget();
  QueueSample sample{.is_inbound = true,
                     .queue = inbound.queue,
                     .is_from_hub = is_hub(path),
                     .has_costly_turns = has_costly_turns(path)};
  TrafficClass lowest_class = TrafficClass::kCommand;
  for (const Record& record : records) {
    if (const auto* ack = std::get_if<AckRecord>(&record)) sample.peer_link = ack->link;
    const std::optional<TrafficClass> traffic_class = find_data_class(record);
    if (traffic_class == TrafficClass::kVoice) {
      budget.get_load().add_voice_frame(now - std::exchange(inbound.voice_time, now), now);
    }
    // A route's frames count on the route, and not again on its last hop.
    if (traffic_class && *traffic_class <= TrafficClass::kVoice && !std::holds_alternative<RelayRecord>(record)) {
      budget.get_load().add_urgent_frame(now - std::exchange(inbound.urgent_time, now), now);
    }
    if (traffic_class == TrafficClass::kCommand) budget.get_load().mark_command(now);
    lowest_class = std::max(lowest_class, traffic_class.value_or(lowest_class));
  }
  // The frame of the route's last hop has been counted.
  if (path.link.is_relayed()) return;
  budget.get_load().add_frame(wire_size, lowest_class, now);
  budget.add_queue_sample(sample, now);
}

void measure_broadcast_queue(InboundPath& inbound, bool has_voice, Duration raw_delay, std::size_t wire_size,
                             TimePoint now) {
  inbound.reverse->link.get_airtime_budget().add_broadcast_sample(measure_queue(inbound, raw_delay, wire_size, now),
                                                                  has_voice, now);
}

void add_queue_reports(AckRecord& ack, const InboundPath& inbound, const PeerPath& path, TimePoint now) {
  const AirtimeBudget& budget = path.link.get_airtime_budget();
  ack.link = budget.make_report(now);
  if (inbound.route_delay) ack.queue = inbound.queue;
  if (inbound.route_delay || budget.has_yielding_load(now)) return;
  ack.queue = inbound.queue;
  // A shorter queue changes nothing, and its report would lengthen most acknowledgements.
  if (ack.queue.delay <= kTargetQueueDelay) ack.queue.delay = 0us;
}

void handle_queue_reports(const AckRecord& ack, PeerPath& path, TimePoint now) {
  path.has_deferred_acks = ack.link.is_deferring;
  if (path.link.is_serial() || path.link.is_relayed()) return;
  path.link.get_airtime_budget().add_queue_sample(
      {.queue = ack.queue, .peer_link = ack.link, .is_from_hub = is_hub(path)}, now);
}

void check_link_silence(const PeerPath& path, Duration backlog_age, TimePoint now) {
  if (path.link.is_serial() || path.link.is_relayed() || !path.can_send()) return;
  AirtimeBudget& budget = path.link.get_airtime_budget();
  budget.get_load().set_node_count(path.link.get_overhead_budget().get_node_count());
  if (now - path.voice_frame_time >= kVoiceMemory) return;
  const Duration stall = path.model.liveness.get_stall_duration(now - backlog_age);
  if (stall <= kMinSilence) return;
  const double lost_ack_count =
      std::log(kFalseSilenceRate) / std::log(std::clamp(path.model.loss.get_observed_loss(), 0.001, 0.9)) - 1;
  const Duration ack_interval = path.has_deferred_acks ? kMinAckDeferral : kMaxAckDelays[to_index(Tier::kUrgent)];
  const Duration min_silence = kMinSilence + scale_duration(ack_interval, std::max(0.0, lost_ack_count));
  if (stall > min_silence && now - path.link.receive_time > min_silence + path.model.get_feedback_delay()) {
    budget.handle_silence(now);
  }
}

}  // namespace kestrel
