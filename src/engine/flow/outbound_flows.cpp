#include "engine/flow/outbound_flows.hpp"

#include <ranges>

#include "base/arithmetic.hpp"
#include "engine/scheduler/bundle_sender.hpp"
#include "engine/scheduler/retransmit_sender.hpp"
#include "engine/video/sender_report.hpp"

namespace kestrel {
namespace {

// By class. Further flows share one flow, and so one order. The sum is a third of what InboundFlows accepts.
constexpr std::array<std::size_t, kClassCount> kMaxFlowCounts = {192, 64, 96, 256, 896, 1};
constexpr std::size_t kSharedKeyBucketCount = 1024;
constexpr Duration kIdleFlowLifetime = 20s;
constexpr Duration kPredecessorCheckInterval = 2ms;
constexpr Duration kChannelDrainInterval = 100ms;
// The channel is blocked if its oldest byte has this age, and the live paths need the drain time for what exceeds the
// size.
constexpr Duration kMinBlockedChannelAge = 2s;
constexpr Duration kMaxChannelDrainTime = 3s;
constexpr double kMinBlockedChannelBytes = 16'384;
// A lone sender meets less of other senders' queue than this, and sends above this share of the bandwidth.
constexpr Duration kMaxLoneContention = 500us;
constexpr double kMinLoneShare = 0.8;
constexpr std::size_t kMaxFlowBytes = std::size_t{12} << 20;
// By class: it may add a packet while all classes together hold less. So none can use up the memory of a higher one.
constexpr std::array<std::size_t, kClassCount> kMaxHeldMebibytes = {30, 28, 26, 24, 16, 16};
constexpr std::size_t kMaxQueuedPacketCount = 2048;
// A command flow above 400 kbit/s is not control. Each packet also counts its headers.
constexpr double kMaxCommandRate = 50'000;
constexpr double kPacketOverhead = 40;
// Of a radio's rate, for payload. Headers nearly double it.
constexpr double kMaxLightCommandShare = 0.25;
constexpr double kMinVideoDemand = 25'000;
// A camera starts its two streams within this time.
constexpr Duration kMainStreamTimeout = 3s;

bool is_sheddable(const PacketTraits& traits) {
  return !traits.is_urgent && (traits.supersession_key != 0 || traits.is_deferrable);
}

OfferedPacket remove_counter(OfferedPacket packet, std::uint64_t implied_counter) {
  ByteReader reader(packet.payload);
  packet.is_uncompressed = reader.read_varint() != implied_counter || reader.get_remaining_size() == 0;
  if (!packet.is_uncompressed) packet.payload = reader.read_remaining_bytes();
  return packet;
}

// Returns true if most of the connection's load is on paths where it may fall to a small share: for other senders, or
// to the assured rate. A serial link is paced, and has no share.
bool is_load_contended(const ConnectionState& state, TimePoint now) {
  double balance = 0;
  for (const auto& path : state.paths) {
    const CongestionController& congestion = path->model.congestion;
    const bool is_contended =
        !path->link.get_traits().is_byte_stream &&
        (congestion.is_relayed() || congestion.has_commands(now) || congestion.get_contention() >= kMaxLoneContention ||
         congestion.get_elastic_rate() < kMinLoneShare * congestion.get_estimator().get_bandwidth());
    balance += (is_contended ? 1 : -1) * path->model.get_send_rate(now);
  }
  return balance > 0;
}

// Returns bytes per second. A path that has not been measured counts with the estimator's low initial value.
double sum_live_capacity(const ConnectionState& state, TimePoint now) {
  double rate = 0;
  for (const auto& path : state.paths) {
    if (path->get_state(now) == PathState::kDead || path->is_spent()) continue;
    rate += path->link.get_traits().is_byte_stream ? path->link.get_rate()
                                                   : path->model.congestion.get_estimator().get_bandwidth();
  }
  return rate;
}

}  // namespace

OutboundFlows::Flow* OutboundFlows::find_flow(const Key& key) {
  if (recent_flow_ != nullptr && recent_flow_->key == key) return recent_flow_;
  const auto entry = flows_by_key_.find(key);
  return entry == flows_by_key_.end() ? nullptr : recent_flow_ = entry->second;
}

OutboundFlows::Flow& OutboundFlows::create_flow(const Key& key, Policy policy, FlowKind kind, Bytes context) {
  const FlowId id = make_flow_id(key.traffic_class, created_flow_counts_[to_index(key.traffic_class)]++);
  FlowDescription description{id, kind, std::move(context), policy, key.priority, key.required_link};
  std::unique_ptr<FlowSender> sender;
  if (policy == Policy::kFec) {
    sender = std::make_unique<BlockSender>(context_, std::move(description),
                                           [this](const BlockSender& stream) { return get_committed_rate(stream); });
  } else if (policy == Policy::kDuplicate) {
    sender = std::make_unique<BundleSender>(context_, std::move(description));
  } else {
    sender = std::make_unique<RetransmitSender>(context_, std::move(description));
  }
  Flow& flow =
      flows_.emplace(id, Flow{std::move(sender), key, std::nullopt, Pacer(kMaxCommandRate, 300ms)}).first->second;
  flows_by_key_[key] = &flow;
  ++live_flow_counts_[to_index(key.traffic_class)];
  if (key.traffic_class == TrafficClass::kVideo) video_flows_.push_back(&flow);
  if (key.traffic_class == TrafficClass::kVideo && policy == Policy::kFec && !key.service) {
    flow.media_parser = std::make_unique<MediaParser>();
  }
  return flow;
}

void OutboundFlows::find_predecessor(Flow& flow) {
  for (const std::vector<Flow*>& flows : active_flows_) {
    for (const Flow* other : flows) {
      if (other->key.flow != flow.key.flow || other->key.service || other->rule_version == flow.rule_version) continue;
      flow.predecessor = {other->sender->get_description().id, other->get_end_sequence()};
    }
  }
}

void OutboundFlows::find_class_predecessor(Flow& flow, TrafficClass previous_class) {
  const Key key{.flow = flow.key.flow, .traffic_class = previous_class};
  if (const Flow* other = find_flow(key)) {
    flow.predecessor = {other->sender->get_description().id, other->get_end_sequence()};
  } else {
    find_shared_predecessor(flow, key);
  }
}

void OutboundFlows::find_shared_predecessor(Flow& flow, Key key) {
  key.flow = {};
  const Flow* shared = find_flow(key);
  if (shared == nullptr || shared->end_sequences.empty()) return;
  flow.predecessor = {shared->sender->get_description().id,
                      shared->end_sequences[FlowKeyHash()(flow.key.flow) % kSharedKeyBucketCount]};
}

bool OutboundFlows::waits_for_predecessor(Flow& flow) {
  if (!flow.predecessor) return false;
  const auto other = flows_.find(flow.predecessor->first);
  if (other != flows_.end() && other->second.is_active &&
      other->second.sender->get_oldest_sequence() < flow.predecessor->second) {
    // Its acknowledgement may be handled after this flow's turn in the pass.
    state_.schedule_wakeup(state_.get_now() + kPredecessorCheckInterval);
    return true;
  }
  flow.predecessor.reset();
  return false;
}

void OutboundFlows::unregister_flow(const Flow& flow) {
  recent_flow_ = nullptr;
  flows_by_key_.erase(flow.key);
  --live_flow_counts_[to_index(flow.key.traffic_class)];
  std::erase(video_flows_, &flow);
}

OutboundFlows::Flow& OutboundFlows::get_ip_flow(const PacketInfo& info, const Classification& classification,
                                                const std::optional<UdpTemplate>& udp_template) {
  const TrafficClass traffic_class = classification.traffic_class;
  // A spliced stream has only one flow, and a hub's copy gains and loses the focus at any packet.
  const bool may_change_priority = classification.main_port != 0 || classification.is_forwarded;
  Key key{.flow = info.key,
          .traffic_class = traffic_class,
          .priority = may_change_priority ? 0 : classification.priority,
          .is_deferred = classification.is_unordered && classification.is_deferrable};
  Flow* flow = find_flow(key);
  if (flow == nullptr && live_flow_counts_[to_index(traffic_class)] >= kMaxFlowCounts[to_index(traffic_class)]) {
    key.flow = {};
    flow = find_flow(key);
  }
  const bool is_self_repairing = classification.is_self_repairing && key.flow == info.key;
  const Policy policy = is_self_repairing ? Policy::kStripe : state_.node.get_class(traffic_class).policy;
  if (flow != nullptr) {
    // A new policy needs a new sender, whose packets could overtake any that the old one still has.
    if (flow->get_policy() == policy || flow->is_active) return *flow;
    unregister_flow(*flow);
    flows_.erase(FlowId(flow->sender->get_description().id));
  }
  if (!udp_template || key.flow != info.key) return create_flow(key, policy, FlowKind::kIpPackets, {});
  Bytes context(get_template_size(*udp_template));
  ByteWriter writer(context);
  write_template(writer, *udp_template);
  flow = &create_flow(key, policy, FlowKind::kUdpPayloads, std::move(context));
  flow->udp_template = udp_template;
  return *flow;
}

// A rule's class has the deadline that the operator expects. So has the command class, unless only radios are left: one
// that carries sticks has no room for a burst of requests, and it is not fast for a packet of any length.
bool OutboundFlows::may_defer_packet(const Classification& classification, std::size_t payload_size) {
  if (classification.traffic_class != TrafficClass::kCommand) return classification.has_max_deadline();
  if (!classification.is_deferrable) return false;
  const Duration max_fast_delay = state_.node.get_class(TrafficClass::kCommand).deadline * 3 / 4;
  const auto is_too_thin = [&](const PathOption& option) {
    const Link& link = option.path->link;
    const Duration airtime = from_seconds(static_cast<double>(payload_size) / link.get_configured_rate());
    return link.get_traits().is_reserved_for_commands &&
           (!classification.is_configured || option.path->get_one_way_delay() + airtime > max_fast_delay);
  };
  const auto& usable = context_.selector.get_paths(TrafficClass::kCommand).usable;
  return !usable.empty() && std::ranges::all_of(usable, is_too_thin);
}

bool OutboundFlows::has_only_command_radios() {
  const auto& usable = context_.selector.get_paths(TrafficClass::kCommand).usable;
  return !usable.empty() && std::ranges::all_of(usable, [](const PathOption& option) {
    return option.path->link.get_traits().is_reserved_for_commands;
  });
}

void OutboundFlows::offer_ip_packet(ByteView packet, const PacketInfo& host_info, const Classification& classification,
                                    TimePoint ingress_time) {
  const auto report = rewrite_sender_report(state_.node.spliced_streams, packet, host_info, state_.get_now());
  if (report && report->empty()) return state_.count_drop(classification.traffic_class, DropReason::kSuperseded);
  if (report) packet = *report;
  const std::optional<PacketInfo> report_info = report ? parse_ip_packet(packet) : std::nullopt;
  const PacketInfo& info = report_info ? *report_info : host_info;
  if (classification.main_port != 0 && offer_spliced_packet(packet, info, classification, ingress_time)) return;
  const TimePoint now = state_.get_now();
  const std::optional<UdpTemplate> udp_template = extract_udp_template(packet, info);
  Flow& flow = get_ip_flow(info, classification, udp_template);
  flow.sender->set_priority(classification.priority);
  if (flow.key.flow != info.key) {
    flow.end_sequences.resize(kSharedKeyBucketCount);
    flow.end_sequences[FlowKeyHash()(info.key) % kSharedKeyBucketCount] = flow.get_end_sequence() + 1;
  } else if (flow.get_end_sequence() == 0) {
    find_shared_predecessor(flow, flow.key);
  }
  if (classification.previous_class && flow.key.flow == info.key) {
    find_class_predecessor(flow, *classification.previous_class);
  }
  if (std::exchange(flow.rule_version, state_.node.rule_version) != state_.node.rule_version && !flow.is_active &&
      flow.key.flow == info.key) {
    find_predecessor(flow);
  }
  const bool is_compressed = udp_template && udp_template == flow.udp_template;
  // A pure TCP acknowledgement is cumulative: it need not wait for older ones, and it replaces those still queued.
  const bool is_cumulative = info.is_pure_tcp_ack && flow.key.flow == info.key;
  OfferedPacket offered{.payload = is_compressed ? info.payload : packet,
                        .ingress_time = ingress_time,
                        .is_uncompressed = flow.udp_template && !is_compressed,
                        .is_unordered = is_cumulative,
                        .supersession_key = is_cumulative ? 1U : 0U,
                        .prefers_radio = classification.accepts_radio_status};
  offered.is_deferrable = may_defer_packet(classification, offered.payload.size());
  if (classification.traffic_class == TrafficClass::kCommand) {
    const auto size = static_cast<double>(offered.payload.size());
    if (!flow.policer.try_add_bytes(size + kPacketOverhead, now)) {
      return state_.count_drop(TrafficClass::kCommand, DropReason::kPoliced);
    }
    command_count_.add_value(1, now);
    command_bytes_.add_value(size, now);
    context_.selector.protect_command_paths();
  }
  if (classification.traffic_class == TrafficClass::kPosition &&
      !limit_download(flow, info, classification, ingress_time)) {
    return state_.count_drop(classification.traffic_class, DropReason::kPoliced);
  }
  offered.is_forwarded = classification.is_forwarded;
  offered.onward_delay = classification.onward_delay;
  if (flow.media_parser) {
    // Not one packet may show the viewer the encoder's own numbers.
    if (classification.main_port != 0 && !flow.fallback && flow.get_end_sequence() == 0 &&
        state_.node.output.find_splice_anchor({info.key.destination, info.key.destination_port})) {
      add_fallback(flow);
    }
    return offer_video_packet(flow, info, offered);
  }
  PacketTraits traits = classification;
  // In the flow that all further flows share, a report replaces only one with the same addresses and ports.
  if (traits.supersession_key != 0 && flow.key.flow != info.key) {
    traits.supersession_key = std::max<std::uint64_t>(1, traits.supersession_key ^ FlowKeyHash()(info.key));
  }
  queue_packet(flow, offered, traits);
  if (classification.accepts_radio_status) {
    Classifier& classifier = state_.node.classifier;
    const bool was_slowed = classifier.has_slowed_autopilot();
    deliver_feedback(classifier.build_radio_status(info.key, flow.queue.get_fill_ratio(now), now));
    if (classifier.has_slowed_autopilot() != was_slowed) state_.node.output.record_autopilot_slowdown(!was_slowed);
  }
}

bool OutboundFlows::limit_download(Flow& flow, const PacketInfo& info, const Classification& classification,
                                   TimePoint ingress_time) {
  const auto offer_frame_part = [&](ByteView bytes) {
    if (bytes.empty()) return;
    state_.update_counters(classification.traffic_class, [](ClassCounters& totals) { ++totals.offered_packets; });
    const OfferedPacket part{.payload = bytes,
                             .ingress_time = ingress_time,
                             .prefers_radio = classification.accepts_radio_status,
                             .is_deferrable = may_defer_packet(classification, bytes.size())};
    queue_packet(flow, part, classification);
  };
  const std::optional<MavlinkCuts>& cuts = classification.download_cuts;
  // A part of a datagram takes its headers from the flow's template.
  if (cuts && (cuts->is_aligned() || flow.udp_template) &&
      !flow.download_limiter.admit_packet(info.payload.size(), get_video_demand() > 0, is_shedding(),
                                          state_.get_now())) {
    offer_frame_part(flow.download_limiter.drop_datagram(info.payload, *cuts));
    return false;
  }
  offer_frame_part(flow.download_limiter.end_gap());
  return true;
}

void OutboundFlows::offer_video_packet(Flow& flow, const PacketInfo& info, OfferedPacket offered) {
  offered.media = (offered.is_fallback ? flow.fallback->parser : *flow.media_parser).parse_packet(info);
  offered.udp_payload_offset = offered.payload.size() - info.payload.size();
  OfferedPacket auxiliary{.ingress_time = offered.ingress_time, .media = {.has_auxiliary_data = true}};
  std::array<std::uint8_t, kMaxPayloadSize> storage;
  if (offered.media.has_auxiliary_data && !offered.is_fallback) {
    auxiliary.payload = flow.media_parser->get_auxiliary_payload();
    if (!flow.udp_template) {
      const UdpTemplate header{info.key, info.traffic_class_byte, info.hop_limit};
      auxiliary.payload = ByteView(storage).first(build_udp_packet(header, 0, auxiliary.payload, storage));
    }
    if (!auxiliary.payload.empty() && auxiliary.payload.size() <= kMaxPayloadSize) offered.auxiliary = &auxiliary;
  }
  offer_packet(flow, offered);
  auto& sender = static_cast<BlockSender&>(*flow.sender);
  if (!offered.media.starts_frame || !sender.needs_keyframe(offered.is_fallback) ||
      context_.selector.get_paths(TrafficClass::kVideo).usable.empty()) {
    return;
  }
  const std::optional<Bytes> request = state_.node.classifier.build_keyframe_request(info.key, state_.get_now());
  if (request) sender.mark_keyframe_request(offered.is_fallback);
  deliver_feedback(request);
}

void OutboundFlows::add_fallback(Flow& flow) {
  const TimePoint now = state_.get_now();
  const FlowKey& key = flow.key.flow;
  std::shared_ptr<SplicedStream> stream = state_.node.spliced_streams.find_stream(key, now);
  if (!stream) {
    stream =
        state_.node.spliced_streams.add_stream({.key = key, .udp_template = flow.udp_template, .packet_time = now});
    // The flow exists, so the main stream has had a packet.
    stream->main.observe_packet({}, now);
    stream->recorded_anchor = state_.node.output.find_splice_anchor({key.destination, key.destination_port});
    stream->is_restoring = stream->recorded_anchor && flow.get_end_sequence() == 0;
  }
  flow.fallback = std::make_unique<Fallback>();
  flow.fallback->demand_flow =
      make_flow_id(TrafficClass::kVideo, created_flow_counts_[to_index(TrafficClass::kVideo)]++);
  static_cast<BlockSender&>(*flow.sender).add_fallback(flow.fallback->demand_flow, std::move(stream));
}

OutboundFlows::Flow* OutboundFlows::find_main_flow(FlowKey key, const Classification& classification,
                                                   bool is_fallback) {
  // An encoder that restarts may send from another port. The viewer must not see that.
  for (Flow* flow : video_flows_ | std::views::reverse) {
    key.source_port = flow->key.flow.source_port;
    if (flow->media_parser && flow->key.flow == key && (is_fallback || flow->fallback)) return flow;
  }
  const std::shared_ptr<SplicedStream> stream = state_.node.spliced_streams.find_stream(key, state_.get_now());
  // A small stream alone continues only an output that it has been feeding.
  if (!stream || (is_fallback && stream->splicer.get_source() != VideoSource::kFallback)) return nullptr;
  Flow& flow = get_ip_flow({.key = stream->key}, classification, stream->udp_template);
  return flow.media_parser && flow.key.flow == stream->key ? &flow : nullptr;
}

bool OutboundFlows::offer_spliced_packet(ByteView packet, const PacketInfo& info, const Classification& classification,
                                         TimePoint ingress_time) {
  const TimePoint now = state_.get_now();
  const std::uint16_t main_port = classification.main_port;
  const bool is_fallback = info.key.destination_port != main_port;
  FlowKey main_key = info.key;
  main_key.destination_port = main_port;
  Flow* main_flow = find_main_flow(main_key, classification, is_fallback);
  if (main_flow == nullptr) {
    if (!is_fallback) return false;
    if (now - std::exchange(lone_fallback_end_, now) > kMainStreamTimeout) lone_fallback_start_ = now;
    return now - lone_fallback_start_ < kMainStreamTimeout;
  }
  Flow& flow = *main_flow;
  flow.sender->set_priority(classification.priority);
  if (!flow.fallback) add_fallback(flow);
  // The flow's template replaces every field of a valid header.
  const bool is_compressed = flow.udp_template && extract_udp_template(packet, info);
  Bytes bytes = is_compressed ? Bytes() : copy_bytes(packet);
  if (!is_compressed && !info.is_later_fragment()) {
    replace_udp_ports(bytes, packet.size() - info.payload.size(), flow.key.flow.source_port, main_port);
  }
  OfferedPacket offered{.payload = is_compressed ? info.payload : ByteView(bytes),
                        .ingress_time = ingress_time,
                        .is_fallback = is_fallback,
                        .is_uncompressed = flow.udp_template && !is_compressed,
                        .onward_delay = classification.onward_delay};
  offer_video_packet(flow, info, offered);
  return true;
}

void OutboundFlows::deliver_feedback(const std::optional<Bytes>& packet) {
  if (packet) state_.node.output.deliver_packet(*packet, kNever);
}

void OutboundFlows::offer_service_packet(const ServicePacket& packet) {
  const ByteView prefix = packet.payload.first(packet.prefix_size);
  Key key{
      {}, packet.traffic_class, packet.policy, 0, packet.service, packet.required_link, {prefix.begin(), prefix.end()}};
  Flow* flow = find_flow(key);
  if (flow == nullptr &&
      live_flow_counts_[to_index(key.traffic_class)] >= kMaxFlowCounts[to_index(key.traffic_class)]) {
    key.service_prefix.clear();
    flow = find_flow(key);
  }
  if (flow == nullptr) {
    std::optional<std::uint64_t> first_counter;
    if (packet.has_counter && !key.service_prefix.empty()) {
      first_counter = ByteReader(packet.payload.subspan(packet.prefix_size)).read_varint();
    }
    const std::uint64_t counter_field = first_counter ? *first_counter + 1 : 0;
    Bytes context(1 + (key.service_prefix.empty() ? 0 : get_varint_size(counter_field) + key.service_prefix.size()));
    ByteWriter writer(context);
    writer.write_byte(static_cast<std::uint8_t>(packet.service));
    if (!key.service_prefix.empty()) {
      writer.write_varint(counter_field);
      writer.write_bytes(key.service_prefix);
    }
    flow = &create_flow(key, packet.policy, FlowKind::kService, std::move(context));
    flow->first_counter = first_counter;
  }
  queue_packet(*flow,
               {.payload = packet.payload.subspan(key.service_prefix.size()),
                .ingress_time = packet.ingress_time,
                .is_unordered = packet.is_unordered,
                .is_deferrable = packet.traits.is_deferrable},
               packet.traits, packet.queue_timeout);
}

void OutboundFlows::queue_packet(Flow& flow, OfferedPacket offered, const PacketTraits& traits,
                                 TimePoint queue_timeout) {
  const TrafficClass traffic_class = flow.key.traffic_class;
  if ((flow.queue.empty() && !is_sheddable(traits)) || flow.get_policy() == Policy::kFec) {
    flow.is_last_packet_urgent = traits.is_urgent;
    return offer_packet(flow, offered);
  }
  const auto on_drop = [&](const QueuedPacket& packet, QueueDrop reason) { drop_queued_packet(flow, packet, reason); };
  if (!flow.queue.empty() &&
      (flow.queue.size() >= kMaxQueuedPacketCount ||
       context_.memory.is_full(traffic_class, kMaxHeldMebibytes[to_index(traffic_class)] << 20))) {
    flow.queue.drop_packet(on_drop);
  }
  const ClassPaths& paths = context_.selector.get_paths(traffic_class);
  const ClassSettings& settings = state_.node.get_class(traffic_class);
  Duration lifetime = paths.is_extended ? *paths.extended_deadline : settings.deadline;
  if (offered.is_deferrable) lifetime = settings.max_deadline;
  if (const PathOption* radio =
          offered.prefers_radio ? context_.selector.find_preferred_radio(traffic_class) : nullptr) {
    lifetime -= radio->base_delay;
  } else if (!paths.usable.empty()) {
    lifetime -= std::ranges::min(paths.usable, {}, &PathOption::base_delay).base_delay;
  }
  offered.is_selected = traits.is_urgent || traits.supersession_key != 0;
  const ByteView payload = std::exchange(offered.payload, {});
  context_.memory.add_bytes(payload.size());
  flow.queued_packet_size = payload.size();
  flow.queue.push_packet({{payload.begin(), payload.end()}, offered}, traits, state_.get_now(),
                         std::min(offered.ingress_time + lifetime, queue_timeout), on_drop);
  activate_flow(flow);
}

void OutboundFlows::update_queue_delays(Flow& flow) {
  const TrafficClass traffic_class = flow.key.traffic_class;
  const auto& usable = context_.selector.get_paths(traffic_class).usable;
  double rate = 0;
  for (const PathOption& option : usable) rate += context_.selector.get_rate(*option.path, traffic_class);
  if (rate <= 0) return flow.queue.set_delays(0us, 0us);
  flow.queue.set_delays(std::ranges::min(usable, {}, &PathOption::get_delay).queue_delay,
                        from_seconds(static_cast<double>(flow.queued_packet_size) / rate));
}

// Passes packets to the sender: any that may not be shed, and others only while it has less than a frame to send.
bool OutboundFlows::read_queue(Flow& flow) {
  const auto on_drop = [&](const QueuedPacket& packet, QueueDrop reason) { drop_queued_packet(flow, packet, reason); };
  if (!flow.queue.empty()) update_queue_delays(flow);
  bool has_read = false;
  while (flow.queue.select_packet(state_.get_now(), on_drop) != nullptr &&
         !(is_sheddable(flow.queue.get_selected_traits()) && flow.sender->has_full_frame())) {
    flow.is_last_packet_urgent = flow.queue.get_selected_traits().is_urgent;
    QueuedPacket packet = flow.queue.pop_packet(state_.get_now());
    context_.memory.remove_bytes(packet.bytes.size());
    packet.offered.payload = packet.bytes;
    flow.sender->set_queued_bytes(flow.queue.size() * packet.bytes.size());
    offer_packet(flow, packet.offered);
    has_read = true;
  }
  return has_read;
}

void OutboundFlows::drop_queued_packet(const Flow& flow, const QueuedPacket& packet, QueueDrop reason) {
  constexpr std::array kReasons = {DropReason::kSuperseded, DropReason::kExpired, DropReason::kPoliced};
  context_.memory.remove_bytes(packet.bytes.size());
  if (flow.key.service && flow.key.service != Service::kGroupPacket) return;
  state_.count_drop(flow.key.traffic_class, kReasons[to_index(reason)]);
}

void OutboundFlows::offer_packet(Flow& flow, const OfferedPacket& offered) {
  FlowSender& sender = *flow.sender;
  const TrafficClass traffic_class = sender.get_class();
  if (&flow != channel_ && (offered.payload.size() > kMaxPayloadSize || sender.is_window_full(kMaxFlowBytes) ||
                            context_.memory.is_full(traffic_class, kMaxHeldMebibytes[to_index(traffic_class)] << 20))) {
    return state_.count_drop(traffic_class, DropReason::kPoliced);
  }
  sender.offer_packet(flow.first_counter ? remove_counter(offered, *flow.first_counter + sender.get_next_sequence())
                                         : offered);
  sender.count_offer(offered.is_fallback ? 0 : offered.payload.size());
  if (traffic_class == TrafficClass::kVoice || traffic_class == TrafficClass::kPosition) {
    for (const auto& path : state_.paths) path->model.congestion.protect_urgent_traffic(state_.get_now());
  }
  activate_flow(flow);
}

void OutboundFlows::activate_flow(Flow& flow) {
  if (std::exchange(flow.is_active, true)) return;
  // A flow that was idle goes first, so that sparse flows do not wait behind busy ones.
  auto& active = active_flows_[to_index(flow.key.traffic_class)];
  active.insert(active.begin(), &flow);
}

void OutboundFlows::handle_item_outcome(PeerPath& path, const SentItem& item, bool has_arrived) {
  if (recent_flow_ == nullptr || recent_flow_->sender->get_description().id != item.flow) {
    const auto entry = flows_.find(item.flow);
    if (entry == flows_.end()) return;
    recent_flow_ = &entry->second;
  }
  recent_flow_->sender->handle_item_outcome(path, item, has_arrived);
}

void OutboundFlows::handle_grant(const GrantRecord& record) {
  if (get_flow_class(record.flow) == TrafficClass::kBulk) {
    if (PeerPath* path = state_.find_path(record.path_id)) path->model.congestion.yield_to_commands(state_.get_now());
    return;
  }
  if (const auto entry = flows_.find(record.flow); entry != flows_.end()) {
    return entry->second.sender->handle_grant(record);
  }
  for (const Flow* flow : video_flows_) {
    if (flow->fallback && flow->fallback->demand_flow == record.flow) flow->sender->handle_grant(record);
  }
}

void OutboundFlows::run_pass() {
  if (is_channel_blocked()) replace_channel(state_.channel_generation + 1);
  for (std::size_t index = 0; index < kClassCount; ++index) {
    const auto traffic_class = static_cast<TrafficClass>(index);
    // Urgent frames stay small, because large ones are lost more often on some radios.
    if (traffic_class == TrafficClass::kVideo) context_.writer.flush_frames();
    if (traffic_class == TrafficClass::kBulk && is_channel_readable_ &&
        (channel_ == nullptr || !channel_->sender->has_unsent_packets())) {
      read_channel();
    }
    if (!active_flows_[index].empty()) send_class(traffic_class);
  }
  report_channel_state();
  if (state_.get_now() >= retire_time_) retire_idle_flows();
}

// One flow's repeats can fill a radio, so the flows that fit it together take turns. `flows` are in order of rate.
void OutboundFlows::merge_light_ranks(std::span<Flow*> flows) {
  const auto& usable = context_.selector.get_paths(TrafficClass::kCommand).usable;
  const auto* radio = std::ranges::find_if(
      usable, [](const PathOption& option) { return option.path->link.get_traits().is_reserved_for_commands; });
  if (radio == usable.end()) return;
  double spare_rate = kMaxLightCommandShare * radio->path->link.get_rate();
  const auto heavy = std::ranges::find_if(flows, [&](const Flow* flow) { return (spare_rate -= flow->rank) < 0; });
  const std::span light(flows.begin(), heavy);
  // The flow that has waited longest goes first.
  std::ranges::stable_sort(light, {}, &Flow::turn_time);
  for (Flow* flow : light) flow->rank = 0;
}

void OutboundFlows::send_class(TrafficClass traffic_class) {
  std::vector<Flow*>& flows = active_flows_[to_index(traffic_class)];
  context_.backlog_bytes = 0;
  context_.offered_rate = 0;
  for (Flow* flow : flows) {
    if (get_tier(traffic_class) == Tier::kUrgent) context_.offered_rate += flow->sender->get_offered_rate();
    flow->sender->start_pass();
    // A sender plans a pass only if it has packets, which expiry may just have made room for.
    if (read_queue(*flow)) flow->sender->start_pass();
  }
  // The lighter of two urgent flows has priority, so that a flood gets only what control leaves.
  const auto get_rank = [&](const Flow* flow) {
    if (traffic_class == TrafficClass::kPosition &&
        (flow->queue.has_urgent_packet() || (flow->is_last_packet_urgent && flow->sender->has_unsent_packets()))) {
      return 0.0;
    }
    return get_tier(traffic_class) == Tier::kUrgent ? flow->sender->get_offered_rate()
                                                    : -static_cast<double>(flow->sender->get_description().priority);
  };
  if (flows.size() > 1) {
    for (Flow* flow : flows) flow->rank = get_rank(flow);
    if (is_real_time(traffic_class)) std::ranges::stable_sort(flows, {}, &Flow::rank);
    if (traffic_class == TrafficClass::kCommand) merge_light_ranks(flows);
  }
  for (auto first = flows.begin(); first != flows.end();) {
    const auto last =
        std::find_if(first + 1, flows.end(), [&](const Flow* flow) { return flow->rank != (*first)->rank; });
    // Flows of one rank take turns. The one after the last sender starts the next pass.
    auto next = first;
    std::ptrdiff_t blocked_count = 0;
    for (auto current = first; blocked_count < last - first;) {
      FlowSender& sender = *(*current)->sender;
      const bool has_sent =
          !waits_for_predecessor(**current) &&
          (sender.send_next() ||
           (*current == channel_ ? !sender.has_unsent_packets() && read_channel() : read_queue(**current)));
      if (has_sent) (*current)->turn_time = state_.get_now();
      if (++current == last) current = first;
      blocked_count = has_sent ? 0 : blocked_count + 1;
      if (has_sent) next = current;
    }
    std::rotate(first, next, last);
    first = last;
  }
  std::erase_if(flows, [](Flow* flow) {
    flow->is_active = !flow->sender->is_idle() || !flow->queue.empty();
    return !flow->is_active;
  });
}

// Queues one segment of the bulk channel, sized for the usable paths.
bool OutboundFlows::read_channel() {
  ChannelHandler* handler = state_.node.channel_handler;
  if (!is_channel_readable_ || handler == nullptr) return false;
  const ClassPaths& paths = context_.selector.get_paths(TrafficClass::kBulk);
  if (paths.usable.empty() || (channel_ != nullptr && channel_->sender->is_window_full(kChannelWindowBytes))) {
    return false;
  }
  const Policy policy = state_.node.get_class(TrafficClass::kBulk).policy;
  if (channel_ != nullptr && channel_->get_policy() != policy) {
    // The byte stream continues in a new flow once the peer has all of the old one.
    if (channel_->is_active) {
      state_.schedule_wakeup(state_.get_now() + kChannelDrainInterval);
      return false;
    }
    remove_channel_flow();
  }
  if (channel_ == nullptr) {
    Bytes context(state_.channel_generation == 0 ? 0 : get_varint_size(state_.channel_generation));
    if (!context.empty()) ByteWriter(context).write_varint(state_.channel_generation);
    channel_ = &create_flow({{}, TrafficClass::kBulk}, policy, FlowKind::kChannel, std::move(context));
  }
  std::size_t size = kMaxPayloadSize;
  for (const PathOption& option : paths.usable) {
    size = std::min(size, context_.writer.get_max_record_size(*option.path, TrafficClass::kBulk));
  }
  std::array<std::uint8_t, kMaxPayloadSize> segment;
  size -= channel_->sender->get_record_overhead() + (channel_->get_policy() == Policy::kFec ? 8 : 0);
  size = handler->read_channel_bytes(state_.peer, MutableByteView(segment).first(size), state_.get_now());
  is_channel_readable_ = size > 0;
  if (size == 0) {
    channel_period_start_ = kNever;
    return false;
  }
  state_.update_counters(TrafficClass::kBulk, [&](ClassCounters& totals) {
    ++totals.offered_packets;
    totals.offered_bytes += size;
  });
  channel_offered_bytes_ += size;
  offer_packet(*channel_, {.payload = ByteView(segment).first(size), .ingress_time = state_.get_now()});
  return true;
}

void OutboundFlows::remove_channel_flow() {
  std::erase(active_flows_[to_index(TrafficClass::kBulk)], channel_);
  unregister_flow(*channel_);
  flows_.erase(FlowId(std::exchange(channel_, nullptr)->sender->get_description().id));
  channel_period_start_ = kNever;
  channel_offered_bytes_ = 0;
}

// Whether other data waits behind what a fast path had in flight when it died.
bool OutboundFlows::is_channel_blocked() {
  if (channel_ == nullptr) return false;
  const TimePoint now = state_.get_now();
  const TimePoint oldest_time = channel_->sender->get_oldest_ingress_time();
  if (oldest_time > path_loss_time_ || now - oldest_time < kMinBlockedChannelAge) return false;
  const double capacity = sum_live_capacity(state_, now);
  const std::uint64_t missing_bytes =
      subtract_saturating(channel_offered_bytes_, channel_->sender->get_acknowledged_bytes());
  return capacity > 0 &&
         static_cast<double>(missing_bytes) > kMinBlockedChannelBytes + capacity * to_seconds(kMaxChannelDrainTime) &&
         state_.node.channel_handler->has_waiting_data(state_.peer, oldest_time);
}

void OutboundFlows::replace_channel(std::uint64_t generation) {
  if (generation <= state_.channel_generation) return;
  state_.channel_generation = generation;
  if (channel_ != nullptr) remove_channel_flow();
  is_channel_readable_ = true;
  ChannelHandler* handler = state_.node.channel_handler;
  if (handler != nullptr) handler->handle_channel_open(state_.peer, state_.get_now());
}

void OutboundFlows::report_channel_state() {
  ChannelHandler* handler = state_.node.channel_handler;
  if (handler == nullptr) return;
  const TimePoint now = state_.get_now();
  const std::ptrdiff_t live_count = std::ranges::count_if(
      state_.paths, [&](const auto& path) { return path->get_state(now) != PathState::kDead && !path->is_spent(); });
  const std::ptrdiff_t previous_count = std::exchange(live_path_count_, live_count);
  const bool is_reachable = live_count > 0;
  const bool has_lost_path = live_count < previous_count;
  if (has_lost_path) path_loss_time_ = now;
  const bool has_changed = has_lost_path || (is_reachable && previous_count == 0);
  const bool is_backlogged = is_channel_readable_ && is_reachable && channel_ != nullptr;
  const std::uint64_t acknowledged_bytes = is_backlogged ? channel_->sender->get_acknowledged_bytes() : 0;
  const Duration elapsed = now - channel_period_start_;
  const bool has_sample = is_backlogged && !has_changed && elapsed >= 1s;
  if (has_changed || has_sample) {
    const double rate =
        has_sample ? static_cast<double>(acknowledged_bytes - channel_period_bytes_) / to_seconds(elapsed) : 0;
    handler->handle_channel_state(state_.peer,
                                  {is_reachable, rate, is_load_contended(state_, now),
                                   has_lost_path ? std::optional(sum_live_capacity(state_, now)) : std::nullopt},
                                  now);
  }
  if (const double urgent_rate = has_sample ? handler->get_urgent_rate(state_.peer) : 0; urgent_rate > 0) {
    state_.backlog_urgency.add_report(now);
    for (const auto& path : state_.paths) path->model.congestion.mark_urgent_backlog(urgent_rate, now);
  }
  if (has_changed || has_sample || !is_backlogged || channel_period_start_ == kNever) {
    channel_period_start_ = is_backlogged ? now : kNever;
    channel_period_bytes_ = acknowledged_bytes;
  }
}

double OutboundFlows::get_video_demand() const {
  double rate = 0;
  for (const Flow* flow : video_flows_) {
    if (state_.get_now() - flow->sender->get_offer_time() < 1s) rate += flow->sender->get_offered_rate();
  }
  return rate > 0 ? std::max(kMinVideoDemand, rate) : 0;
}

std::optional<double> OutboundFlows::get_fair_rate(const PeerPath& path) const {
  std::optional<double> sum;
  for (const Flow* flow : video_flows_) {
    if (const std::optional<double> rate = flow->sender->get_fair_rate(path)) sum = sum.value_or(0) + *rate;
  }
  return sum;
}

void OutboundFlows::retire_idle_flows() {
  retire_time_ = state_.get_now() + kIdleFlowLifetime / 4;
  std::erase_if(flows_, [&](auto& entry) {
    const Flow& flow = entry.second;
    if (flow.is_active || &flow == channel_ || state_.get_now() - flow.sender->get_offer_time() < kIdleFlowLifetime) {
      return false;
    }
    unregister_flow(flow);
    return true;
  });
}

double OutboundFlows::get_committed_rate(const BlockSender& stream) const {
  double rate = 0;
  for (const Flow* flow : video_flows_) {
    const FlowSender& other = *flow->sender;
    const int priority_gap = other.get_description().priority - stream.get_description().priority;
    if (&other == &stream || priority_gap < 0 || state_.get_now() - other.get_offer_time() >= 500ms) continue;
    // Only a BlockSender sheds.
    if (!other.is_shedding() || (priority_gap == 0 && stream.yields_to(static_cast<const BlockSender&>(other)))) {
      rate += other.get_offered_rate();
    }
  }
  return rate;
}

bool OutboundFlows::is_shedding() const {
  return std::ranges::any_of(video_flows_, [](const Flow* flow) { return flow->sender->is_shedding(); });
}

std::pair<double, double> OutboundFlows::get_command_load() const {
  const TimePoint now = state_.get_now();
  const double count = command_count_.get_sum(now);
  // While no commands flow, the prediction is for typical manual control.
  if (count < 1) return {23, 50};
  return {command_bytes_.get_sum(now) / count, command_count_.get_rate(now)};
}

std::vector<StreamStatus> OutboundFlows::list_streams() const {
  std::vector<StreamStatus> streams;
  for (const auto& [id, flow] : flows_) {
    if (flow.get_policy() != Policy::kFec || flow.key.service ||
        state_.get_now() - flow.sender->get_offer_time() > 2s) {
      continue;
    }
    streams.push_back(static_cast<const BlockSender&>(*flow.sender).get_status());
    streams.back().flow = format_flow(flow.key.flow);
  }
  std::ranges::sort(streams, {}, &StreamStatus::flow);
  return streams;
}

}  // namespace kestrel
