#include "engine/multicast/group_receiver.hpp"

#include "engine/multicast/contention.hpp"
#include "engine/multicast/origin_paths.hpp"

namespace kestrel {
namespace {

constexpr double kMaxRecentLossCount = 4;
constexpr Duration kUnicastDuration = 10s;
// During speech at an unlimited rate, each beacon interval holds about five frames.
constexpr int kMissedSpeechBeaconLimit = 3;
constexpr Duration kCongestedQueueDelay = 25ms;
// A delay that lasts longer without the sender's mark is the link's own, and unicast copies get a longer deadline.
constexpr Duration kMaxSenderReaction = 400ms;
// For the probes that show whether a quicker path has failed.
constexpr Duration kMaxRepeatWait = 400ms;
// Outlasts the confirmation of a rise, and a queue that the talkers answer by slowing down.
constexpr Duration kMaxLateSpeechDuration = 1500ms;
constexpr std::size_t kMaxWaitingCount = 64;

// `send_time` is on the clock of `source`.
Duration measure_queue_delay(const Peer& source, const ReceivedFrame& frame, TimePoint send_time) {
  const PeerPath* path = source.find_path(frame.link);
  if (path == nullptr || !path->model.delay.has_reverse_delay()) return 0us;
  const DelayEstimator& delay = path->model.delay;
  return frame.receive_time - send_time - delay.get_reverse_base(frame.receive_time) - delay.get_jitter();
}

bool has_voice(const GroupFrame& frame) {
  return std::ranges::any_of(
      frame.entries, [](const GroupFrame::Entry& entry) { return entry.packet.traffic_class == TrafficClass::kVoice; });
}

}  // namespace

GroupReceiver::Source::Source(GroupReceiver& receiver, Peer& source_peer)
    : peer(source_peer),
      merger(receiver.find_merger(source_peer.get_id())),
      timer(receiver.node_.timers, [&] { receiver.review_source(*this); }),
      repeat_timer(receiver.node_.timers, [&] { receiver.resolve_repeats(*this); }) {}

GroupReceiver::GroupReceiver(NodeContext& node, const PeerList& peers, MemberTable& members, GroupSender& sender,
                             std::function<std::optional<DropReason>(const Delivery&)> deliver)
    : node_(node),
      peers_(peers),
      members_(members),
      sender_(sender),
      deliver_(std::move(deliver)),
      silence_timer_(node.timers, [this] { review_medium(); }) {}

GroupReceiver::Source* GroupReceiver::find_source(PeerId peer) {
  const auto entry = sources_.find(peer);
  return entry == sources_.end() ? nullptr : &entry->second;
}

StreamMerger& GroupReceiver::find_merger(PeerId origin) {
  const auto deliver = [this](const Delivery& delivery) { deliver_packet(delivery); };
  return mergers_.try_emplace(origin, node_, deliver, [this, origin] { handle_loss(origin); }).first->second;
}

void GroupReceiver::update_groups() {
  for (auto& [peer, source] : sources_) {
    if (!peers_[to_index(peer)]) forget_keys(source);
  }
  std::erase_if(sources_, [&](const auto& entry) { return !peers_[to_index(entry.first)]; });
  std::erase_if(mergers_, [&](const auto& entry) { return !peers_[to_index(entry.first)]; });
  std::vector<IpAddress> groups;
  groups.reserve(node_.settings.groups.size());
  for (const GroupSettings& group : node_.settings.groups) groups.push_back(group.address);
  std::ranges::sort(groups);
  const bool accepts_keys = std::ranges::any_of(
      node_.settings.links, [](const LinkSettings& link) { return link.type == LinkType::kUdp && !link.is_metered; });
  const auto subscribed = std::tie(groups, accepts_keys, node_.settings.relays_traffic);
  if (std::tie(groups_, accepts_keys_, repeats_packets_) == subscribed) return;
  std::tie(groups_, accepts_keys_, repeats_packets_) = subscribed;
  for (const auto& peer : peers_) {
    if (!peer || peer->get_connection() == nullptr || (groups_.empty() && !sources_.contains(peer->get_id()))) continue;
    Source& source = sources_.try_emplace(peer->get_id(), *this, *peer).first->second;
    forget_keys(source);
    change_subscription(source);
    source.groups_version = source.version;
  }
}

void GroupReceiver::handle_connection(Peer& peer) {
  if (Source* source = find_source(peer.get_id())) forget_keys(*source);
  sources_.erase(peer.get_id());
  if (!groups_.empty()) change_subscription(sources_.try_emplace(peer.get_id(), *this, peer).first->second);
}

void GroupReceiver::renew_subscriptions(std::optional<PeerId> peer) {
  if (!peer) {
    for (auto& [id, source] : sources_) change_subscription(source);
  } else if (Source* source = find_source(*peer)) {
    change_subscription(*source);
  }
}

void GroupReceiver::forget_keys(Source& source) {
  if (!source.keys.empty()) sources_by_key_set_.erase(source.key_set_id);
  source.keys.clear();
  source.key_set_id = 0;
  source.link.reset();
}

void GroupReceiver::change_subscription(Source& source) {
  ++source.version;
  source.retry = {};
  source.timer.schedule(node_.now);
}

void GroupReceiver::request_unicast(Source& source) {
  source.link.reset();
  change_subscription(source);
  source.retry.uses_voice_class = true;
  source.retry.uses_all_paths = node_.now - source.voice_time < kMaxMediumSilence;
}

// Unicast copies for every member would multiply the load of the link whose queue delays the broadcasts.
bool GroupReceiver::is_behind_queue(const Source& source) const {
  return std::ranges::any_of(source.peer.get_connection()->get_state().paths, [&](const auto& path) {
    return path->link.get_id() == source.local_link && path->get_budget().has_shared_queue(node_.now);
  });
}

void GroupReceiver::review_source(Source& source) {
  if (source.link && source.silence_timeout <= node_.now && is_behind_queue(source)) {
    source.silence_timeout = node_.now + kMaxSenderReaction;
  }
  if (source.link && source.silence_timeout <= node_.now) return request_unicast(source);
  if (source.link) source.timer.schedule(source.silence_timeout);
  if (source.acknowledged_version == source.version) return;
  members_.get_control_sender().send_message(source.peer, Service::kSubscription, source.retry,
                                             [&] { return encode_subscription(make_subscription(source)); });
  source.timer.schedule(source.retry.due_time);
}

Subscription GroupReceiver::make_subscription(const Source& source) const {
  const bool has_groups = source.acknowledged_version < source.groups_version;
  return {.version = source.version,
          .groups = has_groups ? groups_ : std::vector<IpAddress>{},
          .key_set_id = source.key_set_id,
          .link = source.link,
          .accepts_keys = accepts_keys_,
          .repeats_packets = repeats_packets_,
          .is_client = members_.get_gateway() == source.peer.get_id(),
          .clients = has_groups ? std::vector<NodeTag>{} : members_.get_clients(),
          .target_version = source.target_version,
          .is_target_served = members_.list_served_targets(source.peer.get_id()),
          .needs_own_copies = source.needs_own_copies,
          .has_groups = has_groups};
}

// An idle sender's beacons are too rare to show promptly that this node has left the medium.
void GroupReceiver::review_medium() {
  if (node_.now < broadcast_receive_time_ + kMaxMediumSilence) {
    return silence_timer_.schedule(broadcast_receive_time_ + kMaxMediumSilence);
  }
  for (auto& [peer, source] : sources_) {
    if (source.link) request_unicast(source);
  }
}

void GroupReceiver::handle_grant(PeerId peer, ByteView message) {
  std::optional<Grant> grant = decode_grant(message);
  Source* source = find_source(peer);
  if (!grant || source == nullptr) return node_.count_rejected_frame(FrameError::kMalformed);
  // Groups and clients together could exceed the largest message, so the clients follow.
  if (std::exchange(source->acknowledged_version, grant->version) < source->groups_version &&
      !members_.get_clients().empty()) {
    change_subscription(*source);
  }
  source->grant_time = std::min(source->grant_time, grant->time);
  source->timer.schedule(node_.now);
  if (grant->target_version > source->target_version) {
    source->target_version = grant->target_version;
    members_.set_targets(peer, std::move(grant->targets));
    change_subscription(*source);
  }
  if (grant->key_set_id == source->key_set_id || grant->version < source->groups_version) return;
  forget_keys(*source);
  source->key_set_id = grant->key_set_id;
  source->counter = grant->counter;
  // If another peer's key set has the same id, this peer's packets come by unicast.
  if (!grant->seeds.empty() && sources_by_key_set_.emplace(grant->key_set_id, source).second) {
    for (const KeySeed& seed : grant->seeds) source->keys.emplace_back(seed);
  }
  change_subscription(*source);
}

// A sender's other members are probably this node's too.
void GroupReceiver::record_inbound_load(PeerId sender, LinkId link, std::size_t size, bool is_copy) {
  members_.get_load_detector().get_medium(link).add_inbound_packet(
      sender, size * (is_copy ? members_.get_member_count() : 1), node_.now);
}

void GroupReceiver::handle_unicast_packet(const Delivery& delivery) {
  if (members_.get_load_detector().handle_message(delivery)) return;
  std::optional<GroupPacket> packet = decode_group_packet(delivery.bytes);
  if (!packet || packet->traffic_class != delivery.traffic_class) {
    return node_.count_rejected_frame(FrameError::kMalformed);
  }
  Source* source = find_source(delivery.peer);
  if (source == nullptr) return node_.count_rejected_frame(FrameError::kMalformed);
  record_inbound_load(delivery.peer, delivery.link, delivery.bytes.size() + kCopyOverhead, true);
  if (packet->origin) return add_repeated_packet(*source, *packet, delivery.link);
  Delivery copy = delivery;
  copy.is_own_copy = true;
  if (!is_urgent_stream(packet->stream_id)) {
    copy.expiry_time = compute_copy_expiry_time(source->peer.get_connection()->get_state(), delivery);
  }
  // Broadcasts may still bring the packets before this one, and so may repeats, if it is a command in a vehicle's flow.
  const bool may_overtake_repeats =
      packet->traffic_class == TrafficClass::kPosition && !source->needs_own_copies &&
      node_.now - source->repeated_position_time < node_.get_class(TrafficClass::kPosition).max_deadline;
  source->merger.add_packet(*packet, copy, source->link || packet->requests_repeat || may_overtake_repeats);
  if (packet->requests_repeat && packet->traffic_class == TrafficClass::kPosition) {
    source->repeated_position_time = node_.now;
  }
  if (!std::exchange(packet->requests_repeat, false)) return;
  packet->origin = describe_first_hop(source->peer.get_connection()->get_state(), delivery);
  packet->origin->tag = make_node_tag(source->peer.get_settings().public_key);
  sender_.repeat_packet(delivery.peer, *packet);
}

void GroupReceiver::request_own_copies(Source& origin) {
  origin.late_repeat_time = node_.now;
  if (!std::exchange(origin.needs_own_copies, true)) change_subscription(origin);
}

// A hop does not verify a rise that only makes the sum of both late, but the origin's own copies verify theirs.
void GroupReceiver::track_late_speech(Source& origin, bool is_late) {
  if (!is_late || node_.now - origin.repeated_voice_time > kConfirmationTime) origin.late_speech_start = node_.now;
  origin.repeated_voice_time = node_.now;
  if (node_.now - origin.late_speech_start >= kMaxLateSpeechDuration) request_own_copies(origin);
}

bool GroupReceiver::resolve_repeat(Source& origin, const WaitingRepeat& waiting) {
  Delivery delivery = waiting.repeat.delivery;
  // The repeats that waited through a failover are old, and would expire before the failure is confirmed.
  const bool can_wait = delivery.expiry_time - node_.now > kOriginProbeInterval;
  OriginPaths paths(*origin.peer.get_connection(), waiting.packet, waiting.repeat, can_wait);
  const TimePoint direct_expiry_time = paths.compute_expiry_time();
  // A queue that all ways share is no reason for more copies.
  if (direct_expiry_time <= node_.now && !origin.link &&
      (delivery.expiry_time > waiting.receive_time || paths.is_detour())) {
    if (paths.has_working_quicker_path()) {
      // Only a copy on that path can meet the deadline, and the repeat leaves its sequence number open for one.
      request_own_copies(origin);
      return true;
    }
    if (paths.probe_quicker_paths()) origin.peer.schedule_pass();
    if (node_.now - waiting.receive_time < kMaxRepeatWait && origin.waiting_repeats.size() <= kMaxWaitingCount) {
      return false;
    }
  }
  if (waiting.repeat.is_slow && waiting.repeat.min_expiry_time <= node_.now && paths.probe_idle_paths()) {
    origin.peer.schedule_pass();
  }
  delivery.expiry_time = std::min(delivery.expiry_time, direct_expiry_time);
  if (delivery.traffic_class == TrafficClass::kVoice && direct_expiry_time != kNever && !origin.link) {
    track_late_speech(origin, delivery.expiry_time <= node_.now);
  }
  if (node_.now - origin.late_repeat_time > kUnicastDuration && std::exchange(origin.needs_own_copies, false)) {
    change_subscription(origin);
  }
  if (delivery.expiry_time <= node_.now && origin.needs_own_copies) return true;
  origin.merger.add_packet(waiting.packet, delivery, true);
  return true;
}

void GroupReceiver::resolve_repeats(Source& origin) {
  std::erase_if(origin.waiting_repeats, [&](const WaitingRepeat& waiting) { return resolve_repeat(origin, waiting); });
  if (!origin.waiting_repeats.empty()) origin.repeat_timer.schedule(node_.now + kOriginProbeInterval / 2);
}

void GroupReceiver::merge_repeated_packet(PeerId origin, const GroupPacket& packet, const Repeat& repeat) {
  Source* source = find_source(origin);
  if (source == nullptr) return find_merger(origin).add_packet(packet, repeat.delivery, true);
  if (packet.traffic_class == TrafficClass::kPosition) source->repeated_position_time = node_.now;
  WaitingRepeat& waiting = source->waiting_repeats.emplace_back(packet, copy_bytes(packet.bytes), repeat, node_.now);
  waiting.packet.bytes = waiting.bytes;
  resolve_repeats(*source);
}

// A repeated broadcast also reaches its origin, and nodes that are not the origin's peers.
void GroupReceiver::add_repeated_packet(const Source& repeater, const GroupPacket& packet, LinkId link) {
  const std::optional<PeerId> origin = node_.directory.find_peer(packet.origin->tag);
  if (!origin || packet.origin->ingress_time <= repeater.grant_time) return;
  std::optional<Repeat> repeat = describe_repeat(packet, repeater.peer.get_connection()->get_state());
  if (!repeat) return;
  repeat->repeater = make_node_tag(repeater.peer.get_settings().public_key);
  repeat->delivery.peer = *origin;
  repeat->delivery.link = link;
  if (node_.shards.owns_peer(*origin)) return merge_repeated_packet(*origin, packet, *repeat);
  // The origin's shard removes duplicates, and only it has the paths from the origin.
  const auto merge = [origin = *origin, packet, bytes = copy_bytes(packet.bytes),
                      repeat = *repeat](const ShardComponents& shard) {
    GroupReceiver& receiver = shard.group_receiver;
    if (!receiver.peers_[to_index(origin)]) return;
    GroupPacket copy = packet;
    copy.bytes = bytes;
    receiver.merge_repeated_packet(origin, copy, repeat);
  };
  node_.shards.post_to_owner(*origin, {packet.traffic_class, merge});
}

void GroupReceiver::handle_broadcast_frame(const ReceivedFrame& received) {
  // A node also receives its own broadcasts, which say nothing about the medium.
  const std::uint32_t key_set_id = read_key_set_id(received.bytes);
  if (members_.is_own_key_set(key_set_id)) return;
  if (received.bytes[0] == kGroupFrameType) {
    members_.handle_broadcast();
    broadcast_receive_time_ = node_.now;
    silence_timer_.schedule(node_.now + kMaxMediumSilence);
  }
  // Every node in range hears a broadcast, so an unknown key is no error.
  const auto entry = sources_by_key_set_.find(key_set_id);
  if (entry == sources_by_key_set_.end()) return;
  Source& source = *entry->second;
  const auto key = std::ranges::find(source.keys, read_group_key_id(received.bytes), &GroupKey::id);
  if (key == source.keys.end()) return;
  std::optional<GroupFrame> frame = open_group_frame(received.bytes, key->cipher, node_.plaintext_buffer);
  if (!frame) return node_.count_rejected_frame(FrameError::kForged);
  if (frame->counter > source.counter) {
    source.counter = frame->counter;
    const Duration queue_delay = measure_queue_delay(source.peer, received, frame->send_time);
    for (const bool is_directed : {false, true}) {
      if (Broadcaster* broadcaster = members_.find_broadcaster(received.link.get_id(), is_directed)) {
        broadcaster->add_inbound_sample(source.peer.get_id(), queue_delay);
      }
    }
    if (!frame->entries.empty()) {
      record_inbound_load(source.peer.get_id(), received.link.get_id(), received.bytes.size(), frame->is_directed);
    }
    // The sender learns of a queue only after the gaps that it causes.
    if (queue_delay <= kCongestedQueueDelay) source.prompt_time = node_.now;
    frame->is_limited |= queue_delay > kCongestedQueueDelay && node_.now - source.prompt_time < kMaxSenderReaction;
    source.local_link = received.link.get_id();
    source.peer.get_connection()->handle_group_frame(received, frame->send_time, has_voice(*frame));
    if (!frame->is_directed) {
      track_link(source, *frame, received.link.get_id());
      record_broadcast(received.link, source.peer.get_connection()->get_state(), frame->send_time);
    }
    source.peer.get_connection()->handle_contact(received.link);
  }
  std::erase_if(frame->entries, [&](const GroupFrame::Entry& frame_entry) {
    if (frame_entry.packet.origin) add_repeated_packet(source, frame_entry.packet, received.link.get_id());
    return frame_entry.packet.origin.has_value();
  });
  for (const auto& [packet, peer_ingress_time] : frame->entries) {
    const std::optional<DeliveryWindow> window =
        source.peer.get_connection()->get_state().compute_delivery_window(packet.traffic_class, peer_ingress_time);
    if (!window || peer_ingress_time <= source.grant_time) continue;
    const TimePoint ingress_time = window->ingress_time;
    // Nothing marks the queue that other senders' group frames make, so only the causal age counts.
    const TimePoint expiry_time = ingress_time + node_.get_class(packet.traffic_class).deadline - kDeliveryMargin;
    // A late copy leaves its sequence number open for a unicast copy with a longer deadline.
    if (expiry_time <= node_.now && !source.link) continue;
    source.merger.add_packet(
        packet,
        {source.peer.get_id(), packet.traffic_class, packet.bytes, ingress_time, expiry_time, received.link.get_id()},
        true);
  }
}

void GroupReceiver::track_link(Source& source, const GroupFrame& frame, LinkId local_link) {
  if (!source.link && node_.now >= source.unicast_end) {
    source.link = frame.link;
    source.beacon_sequence = frame.beacon_sequence;
    change_subscription(source);
  }
  if (source.link != frame.link) return;
  source.is_limited = frame.is_limited;
  const auto step = static_cast<std::uint8_t>(frame.beacon_sequence - source.beacon_sequence);
  source.beacon_sequence = frame.beacon_sequence;
  if (Broadcaster* broadcaster = members_.find_broadcaster(local_link); broadcaster != nullptr && step > 0) {
    broadcaster->add_loss_sample(step - 1);
  }
  if (has_voice(frame)) source.voice_time = node_.now;
  const int missed_limit = has_voice(frame) && !frame.is_limited ? kMissedSpeechBeaconLimit : kMissedBeaconLimit;
  source.silence_timeout = node_.now + missed_limit * frame.beacon_interval;
  source.timer.schedule(source.silence_timeout);
}

void GroupReceiver::handle_loss(PeerId origin) {
  const auto entry = sources_.find(origin);
  if (entry == sources_.end() || !entry->second.link || entry->second.is_limited || is_behind_queue(entry->second)) {
    return;
  }
  Source& source = entry->second;
  source.losses.add_value(1, node_.now);
  if (source.losses.get_sum(node_.now) < kMaxRecentLossCount) return;
  source.unicast_end = node_.now + kUnicastDuration;
  request_unicast(source);
}

void GroupReceiver::deliver_packet(const Delivery& delivery) {
  const std::optional<DropReason> reason = delivery.expiry_time > node_.now ? deliver_(delivery) : DropReason::kLate;
  const auto count_packet = [&](std::array<ClassCounters, kClassCount>& totals) {
    ClassCounters& counters = totals[to_index(delivery.traffic_class)];
    ++(reason ? counters.dropped_packets[to_index(*reason)] : counters.delivered_packets);
    counters.delivered_bytes += reason ? 0 : delivery.bytes.size();
  };
  count_packet(node_.counters);
  if (const Connection* connection = peers_[to_index(delivery.peer)]->get_connection()) {
    count_packet(connection->get_state().counters);
  }
}

}  // namespace kestrel
