#include "engine/outbound_flows.hpp"

#include "engine/bundle_sender.hpp"
#include "engine/retransmit_sender.hpp"

namespace kestrel {
namespace {

// Further flows share one flow for each class, and so one order.
constexpr std::size_t kMaxFlowCount = 1024;
constexpr Duration kIdleFlowLifetime = 20s;
constexpr std::size_t kMaxFlowBytes = std::size_t{12} << 20;
// Only real-time flows may use the upper part, so that default traffic cannot crowd them out.
constexpr std::size_t kMaxDefaultBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxHeldBytes = std::size_t{24} << 20;
// A command flow above 400 kbit/s is not control. Each packet also counts its headers.
constexpr double kMaxCommandRate = 50'000;
constexpr double kPacketOverhead = 40;
constexpr double kMinVideoDemand = 25'000;

constexpr double kJitterCapacityFactor = 1.7;
// On a route, commands would wait behind a faster keyframe at every hop.
constexpr double kMaxRelayedDemandFactor = 2.5;
// The pace of video exceeds its ceiling by up to a tenth while the queue is empty.
constexpr double kVideoBottleneckShare = 0.9;
// On a shared link the measured bottleneck is only this sender's share at one moment, which would starve video.
constexpr double kMinVideoCapacityShare = 0.4;

}  // namespace

OutboundFlows::Flow* OutboundFlows::find_flow(const Key& key) {
  if (recent_flow_ != nullptr && recent_flow_->key == key) return recent_flow_;
  const auto entry = flows_by_key_.find(key);
  return entry == flows_by_key_.end() ? nullptr : recent_flow_ = entry->second;
}

OutboundFlows::Flow& OutboundFlows::create_flow(const Key& key, FlowKind kind, Bytes context) {
  const FlowId id = make_flow_id(key.traffic_class, flow_counts_[to_index(key.traffic_class)]++);
  FlowDescription description{id, kind, std::move(context), key.policy, key.priority, key.required_link};
  std::unique_ptr<FlowSender> sender;
  if (key.policy == Policy::kFec) {
    sender = std::make_unique<BlockSender>(context_, std::move(description),
                                           [this](const BlockSender& stream) { return get_committed_rate(stream); });
  } else if (key.policy == Policy::kDuplicate) {
    sender = std::make_unique<BundleSender>(context_, std::move(description));
  } else {
    sender = std::make_unique<RetransmitSender>(context_, std::move(description));
  }
  Flow& flow =
      flows_.emplace(id, Flow{std::move(sender), key, std::nullopt, Pacer(kMaxCommandRate, 300ms)}).first->second;
  flows_by_key_[key] = &flow;
  if (key.traffic_class == TrafficClass::kVideo) video_flows_.push_back(&flow);
  return flow;
}

void OutboundFlows::offer_ip_packet(ByteView packet, const PacketInfo& info, const Classification& classification,
                                    TimePoint ingress_time) {
  const TrafficClass traffic_class = classification.traffic_class;
  Key key{info.key, traffic_class, state_.node.get_class(traffic_class).policy, classification.priority};
  const std::optional<UdpTemplate> udp_template = extract_udp_template(packet, info);
  Flow* flow = find_flow(key);
  if (flow == nullptr && flows_.size() >= kMaxFlowCount) {
    key.flow = {};
    flow = find_flow(key);
  }
  if (flow == nullptr && udp_template && key.flow == info.key) {
    Bytes context(get_template_size(*udp_template));
    ByteWriter writer(context);
    write_template(writer, *udp_template);
    flow = &create_flow(key, FlowKind::kUdpPayloads, std::move(context));
    flow->udp_template = udp_template;
  }
  if (flow == nullptr) flow = &create_flow(key, FlowKind::kIpPackets, {});
  const bool is_compressed = udp_template && udp_template == flow->udp_template;
  const bool has_media = info.key.protocol == kProtocolUdp && (!info.is_fragment || info.is_first_fragment);
  // A pure TCP acknowledgement is cumulative: it need not wait for older ones, and it replaces those still queued.
  const bool is_cumulative = info.is_pure_tcp_ack && key.flow == info.key;
  const OfferedPacket offered{.payload = is_compressed ? info.payload : packet,
                              .ingress_time = ingress_time,
                              .media = has_media ? info.payload : ByteView{},
                              .is_uncompressed = flow->udp_template && !is_compressed,
                              .is_unordered = is_cumulative,
                              .supersession_key = is_cumulative ? 1 : classification.supersession_key};
  if (traffic_class == TrafficClass::kCommand) {
    const auto size = static_cast<double>(offered.payload.size());
    if (!flow->policer.try_add_bytes(size + kPacketOverhead, state_.get_now())) {
      return state_.count_drop(traffic_class, DropReason::kPoliced);
    }
    command_count_.add_value(1, state_.get_now());
    command_bytes_.add_value(size, state_.get_now());
    context_.selector.protect_command_paths();
  }
  offer_packet(*flow, offered);
}

void OutboundFlows::offer_service_packet(const ServicePacket& packet) {
  const Key key{{}, packet.traffic_class, packet.policy, 0, packet.service, packet.required_link};
  Flow* flow = find_flow(key);
  if (flow == nullptr) flow = &create_flow(key, FlowKind::kService, {static_cast<std::uint8_t>(packet.service)});
  offer_packet(*flow,
               {.payload = packet.payload, .ingress_time = packet.ingress_time, .is_unordered = packet.is_unordered});
}

void OutboundFlows::offer_packet(Flow& flow, const OfferedPacket& offered) {
  FlowSender& sender = *flow.sender;
  const TrafficClass traffic_class = sender.get_class();
  if (&flow != channel_ && (offered.payload.size() > kMaxPayloadSize || sender.is_window_full(kMaxFlowBytes) ||
                            context_.held_bytes > (is_real_time(traffic_class) ? kMaxHeldBytes : kMaxDefaultBytes))) {
    return state_.count_drop(traffic_class, DropReason::kPoliced);
  }
  if (sender.get_offer_time() == kDistantPast && traffic_class == TrafficClass::kVideo) {
    video_demand_time_ = kDistantPast;
  }
  sender.offer_packet(offered);
  sender.count_offer(offered.payload.size());
  if (!std::exchange(flow.is_active, true)) {
    // A flow that was idle goes first, so that sparse flows do not wait behind busy ones.
    auto& active = active_flows_[to_index(traffic_class)];
    active.insert(active.begin(), &flow);
  }
}

void OutboundFlows::handle_item_outcome(PeerPath& path, const SentItem& item, bool has_arrived) {
  if (recent_flow_ == nullptr || recent_flow_->sender->get_description().id != item.flow) {
    const auto entry = flows_.find(item.flow);
    if (entry == flows_.end()) return;
    recent_flow_ = &entry->second;
  }
  recent_flow_->sender->handle_item_outcome(path, item, has_arrived);
}

void OutboundFlows::handle_verdict(const StreamVerdictRecord& record) {
  if (const auto entry = flows_.find(record.flow); entry != flows_.end()) {
    entry->second.sender->handle_verdict(record.verdict);
  }
}

void OutboundFlows::run_pass() {
  update_video_ceilings();
  for (std::size_t index = 0; index < kClassCount; ++index) {
    const auto traffic_class = static_cast<TrafficClass>(index);
    // Urgent frames stay small, because large ones are lost more often on some radios.
    if (traffic_class == TrafficClass::kVideo) context_.writer.flush_frames();
    if (traffic_class == TrafficClass::kBulk && (channel_ == nullptr || !channel_->sender->has_unsent_packets())) {
      read_channel();
    }
    if (!active_flows_[index].empty()) send_class(traffic_class);
  }
  report_channel_state();
  if (state_.get_now() >= retire_time_) retire_idle_flows();
}

void OutboundFlows::send_class(TrafficClass traffic_class) {
  std::vector<Flow*>& flows = active_flows_[to_index(traffic_class)];
  context_.backlog_bytes = 0;
  for (Flow* flow : flows) flow->sender->start_pass();
  // The lighter of two urgent flows has priority, so that a flood gets only what control leaves.
  const auto get_rank = [&](const Flow* flow) {
    return get_tier(traffic_class) == Tier::kUrgent ? flow->sender->get_offered_rate()
                                                    : -static_cast<double>(flow->key.priority);
  };
  if (flows.size() > 1 && is_real_time(traffic_class)) std::ranges::stable_sort(flows, {}, get_rank);
  for (auto first = flows.begin(); first != flows.end();) {
    const auto last =
        std::find_if(first + 1, flows.end(), [&](const Flow* flow) { return get_rank(flow) != get_rank(*first); });
    // Flows of one rank take turns. The one after the last sender starts the next pass.
    auto next = first;
    std::ptrdiff_t blocked_count = 0;
    for (auto current = first; blocked_count < last - first;) {
      FlowSender& sender = *(*current)->sender;
      const bool has_sent =
          sender.send_next() || (*current == channel_ && !sender.has_unsent_packets() && read_channel());
      if (++current == last) current = first;
      blocked_count = has_sent ? 0 : blocked_count + 1;
      if (has_sent) next = current;
    }
    std::rotate(first, next, last);
    first = last;
  }
  std::erase_if(flows, [](Flow* flow) {
    flow->is_active = !flow->sender->is_idle();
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
  if (channel_ == nullptr) {
    channel_ = &create_flow({{}, TrafficClass::kBulk, state_.node.get_class(TrafficClass::kBulk).policy},
                            FlowKind::kChannel, {});
  }
  std::size_t size = kMaxPayloadSize;
  for (const PathOption& option : paths.usable) {
    size = std::min(size, context_.writer.get_max_record_size(*option.path, TrafficClass::kBulk));
  }
  std::array<std::uint8_t, kMaxPayloadSize> segment;
  size -= channel_->sender->get_record_overhead() + (channel_->key.policy == Policy::kFec ? 8 : 0);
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
  offer_packet(*channel_, {.payload = ByteView(segment).first(size), .ingress_time = state_.get_now()});
  return true;
}

void OutboundFlows::report_channel_state() {
  ChannelHandler* handler = state_.node.channel_handler;
  if (handler == nullptr) return;
  const TimePoint now = state_.get_now();
  const bool is_reachable =
      std::ranges::any_of(state_.paths, [&](const auto& path) { return path->get_state(now) != PathState::kDead; });
  const bool has_changed = std::exchange(is_reported_reachable_, is_reachable) != is_reachable;
  const std::uint64_t acknowledged_bytes = channel_ != nullptr ? channel_->sender->get_acknowledged_bytes() : 0;
  const bool is_backlogged = is_channel_readable_ && is_reachable && channel_ != nullptr;
  const Duration elapsed = now - channel_period_start_;
  const bool has_sample = is_backlogged && !has_changed && elapsed >= 1s;
  if (has_changed || has_sample) {
    const double rate =
        has_sample ? static_cast<double>(acknowledged_bytes - channel_period_bytes_) / to_seconds(elapsed) : 0;
    handler->handle_channel_state(state_.peer, {is_reachable, rate}, now);
  }
  if (has_changed || has_sample || !is_backlogged || channel_period_start_ == kNever) {
    channel_period_start_ = is_backlogged ? now : kNever;
    channel_period_bytes_ = acknowledged_bytes;
  }
}

// Video is paced well above its mean rate, so that a keyframe leaves promptly, but not above what a path has shown.
void OutboundFlows::update_video_ceilings() {
  const TimePoint now = state_.get_now();
  if (video_flows_.empty() || now - video_demand_time_ < 10ms) return;
  video_demand_time_ = now;
  double offered_rate = 0;
  double burst_demand = 0;
  for (const Flow* flow : video_flows_) {
    if (now - flow->sender->get_offer_time() > 1s) continue;
    offered_rate += flow->sender->get_offered_rate();
    burst_demand = std::max(burst_demand, flow->sender->get_pacing_demand());
  }
  video_demand_ = burst_demand > 0 ? std::max(kMinVideoDemand, std::max(burst_demand, offered_rate)) : 0;
  if (video_demand_ == 0) return;
  for (const auto& path : state_.paths) {
    // Jitter spreads a short train, so the capacity is understated there.
    const double capacity = path->model.get_capacity() * (path->model.has_jitter() ? kJitterCapacityFactor : 1.05);
    const double demand = video_demand_ * kVideoOverheadFactor / std::max(0.3, 1 - path->model.get_radio_loss());
    const double limit = std::min(capacity > 0 ? capacity : HUGE_VAL,
                                  path->link.is_relayed() ? kMaxRelayedDemandFactor * demand : HUGE_VAL);
    const double queueless_limit = std::max(kVideoBottleneckShare * path->model.get_bottleneck_limit(now),
                                            kMinVideoCapacityShare * path->model.get_capacity());
    path->model.get_controller(Tier::kVideo).set_demand(demand, std::min(limit, queueless_limit), now);
  }
}

void OutboundFlows::retire_idle_flows() {
  retire_time_ = state_.get_now() + kIdleFlowLifetime / 4;
  recent_flow_ = nullptr;
  std::erase_if(flows_, [&](auto& entry) {
    const Flow& flow = entry.second;
    if (flow.is_active || &flow == channel_ || state_.get_now() - flow.sender->get_offer_time() < kIdleFlowLifetime) {
      return false;
    }
    flows_by_key_.erase(flow.key);
    std::erase(video_flows_, &flow);
    return true;
  });
  if (video_flows_.empty()) video_demand_ = 0;
}

double OutboundFlows::get_committed_rate(const BlockSender& stream) const {
  double rate = 0;
  for (const Flow* flow : video_flows_) {
    const FlowSender& other = *flow->sender;
    if (&other != &stream && !other.is_shedding() && flow->key.priority >= stream.get_description().priority &&
        state_.get_now() - other.get_offer_time() < 500ms) {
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
    if (flow.key.policy != Policy::kFec || flow.key.service || state_.get_now() - flow.sender->get_offer_time() > 2s) {
      continue;
    }
    streams.push_back(static_cast<const BlockSender&>(*flow.sender).get_status());
    streams.back().flow = format_flow(flow.key.flow);
  }
  std::ranges::sort(streams, {}, &StreamStatus::flow);
  return streams;
}

}  // namespace kestrel
