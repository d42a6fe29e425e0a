#include "engine/group/group_delivery.hpp"

#include "engine/group/video_relay.hpp"
#include "engine/node/node.hpp"

namespace kestrel {
namespace {

constexpr Duration kReviewInterval = 10ms;
// As long as a look-up lasts. It bounds the wait of a packet without a deadline.
constexpr Duration kMaxHoldDuration = 3s;
constexpr std::size_t kMaxHeldSenderCount = 64;
constexpr std::size_t kMaxHeldPacketCount = 64;  // For each sender.

}  // namespace

GroupDelivery::GroupDelivery(NodeContext& node, const PeerList& peers, RouteTable& routes, Callbacks callbacks)
    : node_(node), peers_(peers), routes_(routes), callbacks_(std::move(callbacks)), timer_(node.timers, [this] {
        review_held_packets();
      }) {}

Peer* GroupDelivery::find_peer(PeerId id) const {
  return to_index(id) < peers_.size() ? peers_[to_index(id)].get() : nullptr;
}

PeerId GroupDelivery::find_sender(const Packet& packet) const {
  return node_.directory.find_peer(packet.sender).value_or(kUnknownPeer);
}

std::size_t GroupDelivery::get_shard_index(PeerId peer) const {
  return peer == kUnknownPeer ? kPrimaryShard : node_.shards.get_owner(peer);
}

template <typename Action>
void GroupDelivery::run_on_shard(std::size_t shard_index, const Packet& packet, Action action) {
  if (shard_index == node_.shards.index) return std::invoke(action, *this, packet);
  const auto run = [packet, action, bytes = copy_bytes(packet.delivery.bytes)](const ShardComponents& shard) {
    Packet copy = packet;
    copy.delivery.bytes = bytes;
    std::invoke(action, shard.group_receiver.get_delivery(), copy);
  };
  node_.shards.post_task(shard_index, {packet.delivery.traffic_class, run});
}

// As for unicast, each direction is taken to have at least a third of the lowest round trip.
void GroupDelivery::add_unicast_copy(const ConnectionState& state, const Delivery& delivery) {
  const std::optional<OffsetBounds> bounds = state.clock.get_inbound_bounds(node_.now);
  Packet packet{.delivery = delivery,
                .sender = node_.directory.get_tag(state.peer),
                .is_unicast_copy = true,
                .likely_ingress_time = delivery.ingress_time + (bounds ? bounds->get_round_trip() / 3 : 0us)};
  packet.delivery.is_own_copy = true;
  add_packet(packet);
}

void GroupDelivery::add_packet(const Packet& packet) {
  run_on_shard(kPrimaryShard, packet, &GroupDelivery::receive_packet);
}

void GroupDelivery::receive_packet(Packet packet) {
  packet.delivery.peer = find_sender(packet);
  const auto held = held_packets_.find(packet.sender);
  if (held != held_packets_.end()) release_held_packets(held->second);
  const bool has_room = held != held_packets_.end() ? held->second.size() < kMaxHeldPacketCount
                                                    : held_packets_.size() < kMaxHeldSenderCount;
  if (try_deliver_packet(packet, node_.settings.certificate && !packet.is_unicast_copy && has_room)) return;
  held_packets_[packet.sender].push_back(
      {packet, copy_bytes(packet.delivery.bytes), std::min(packet.delivery.expiry_time, node_.now + kMaxHoldDuration)});
  timer_.schedule(node_.now + kReviewInterval);
  run_on_shard(get_shard_index(packet.delivery.peer), packet, &GroupDelivery::look_up_sender);
}

// Call on the sender's shard. A session shows by its digest whether the sender's certificate is outdated.
void GroupDelivery::look_up_sender(const Packet& packet) {
  const Peer* peer = find_peer(packet.delivery.peer);
  if (peer != nullptr && peer->is_reachable()) return;
  node_.shards.run_on_primary(
      {.run = [sender = packet.sender](const ShardComponents& shard) { shard.node.look_up_peer(sender); }});
}

std::optional<PeerId> GroupDelivery::resolve_origin(const Packet& packet, const FlowKey& key) {
  const IpAddress& source = key.source;
  const PeerId sender = packet.delivery.peer;
  const RouteTable::Route* route = routes_.find_route(source);
  const GroupService& groups = node_.shards.components->groups;
  const bool is_wide_route = route != nullptr && route->prefix_length < 8 * source.get_bytes().size();
  const auto may_be_stranger = [&] {
    // A node whose certificate restricts its peers can never learn of a longer prefix that the origin may have.
    const bool may_hide_origin =
        is_wide_route && node_.settings.certificate && !node_.settings.certificate->peer_patterns.empty();
    return callbacks_.may_be_stranger(source, may_hide_origin ? nullptr : route);
  };
  if (sender == kUnknownPeer) {
    // The sender may have been revoked while the packet waited.
    const bool is_admitted = !packet.is_unicast_copy && !groups.is_revoked(packet.sender);
    return is_admitted && may_be_stranger() ? std::optional(sender) : std::nullopt;
  }
  const VideoRelay* relay = packet.is_unicast_copy ? groups.find_video_relay() : nullptr;
  const auto is_hub = [&](std::optional<PeerId> origin) {
    return relay != nullptr && relay->is_hub(sender, key.destination, packet.delivery.traffic_class, origin);
  };
  if (route != nullptr && std::ranges::count(route->peers, sender) > 0) {
    // A hub's own prefix may contain the address of an unknown origin, which must not gain the hub's rights.
    return is_wide_route && is_hub(std::nullopt) ? kUnknownPeer : sender;
  }
  if (route != nullptr) {
    if (const auto origin = std::ranges::find_if(route->peers, is_hub); origin != route->peers.end()) return *origin;
  }
  return is_hub(std::nullopt) && may_be_stranger() ? std::optional(kUnknownPeer) : std::nullopt;
}

bool GroupDelivery::try_deliver_packet(const Packet& packet, bool may_wait) {
  const Delivery& delivery = packet.delivery;
  const auto drop_packet = [&](DropReason reason) {
    finish_packet(packet, reason);
    return true;
  };
  if (delivery.expiry_time <= node_.now) return drop_packet(DropReason::kLate);
  const std::optional<PacketInfo> info = parse_ip_packet(delivery.bytes);
  if (!info || !info->key.destination.is_multicast()) return drop_packet(DropReason::kWrongSource);
  const std::optional<PeerId> origin = resolve_origin(packet, info->key);
  if (!origin) return !may_wait && drop_packet(DropReason::kWrongSource);
  GroupService& groups = node_.shards.components->groups;
  VideoRelay* relay = packet.is_unicast_copy ? groups.find_video_relay() : nullptr;
  const bool is_member = groups.is_member(info->key.destination);
  if (!is_member &&
      (relay == nullptr || origin != delivery.peer || !relay->is_proxy(delivery, info->key.destination))) {
    return drop_packet(DropReason::kNoRoute);
  }
  const DuplicateFilter::Copy copy{packet.sender, delivery.traffic_class, delivery.ingress_time, packet.is_unordered};
  if (const auto reason = duplicates_.admit_packet(*info, copy, node_.now)) return drop_packet(*reason);
  if (relay != nullptr) {
    const bool is_video = delivery.traffic_class == TrafficClass::kVideo;
    if (origin == delivery.peer && (is_video || delivery.traffic_class == TrafficClass::kDefault)) {
      relay->forward_packet(delivery, packet.likely_ingress_time);
    }
    if (const RouteTable::Route* route = is_video ? routes_.find_route(info->key.source) : nullptr) {
      for (const PeerId peer : route->peers) relay->count_delivery(peer, info->key.destination);
    }
  }
  if (!is_member) {
    finish_packet(packet, std::nullopt);
    return true;
  }
  run_on_shard(get_shard_index(*origin), packet,
               [origin](GroupDelivery& target, const Packet& admitted) { target.write_packet(admitted, *origin); });
  return true;
}

void GroupDelivery::release_held_packets(std::vector<HeldPacket>& packets) {
  std::erase_if(packets, [&](const HeldPacket& held) {
    Packet packet = held.packet;
    packet.delivery.bytes = held.bytes;
    packet.delivery.peer = find_sender(packet);
    if (node_.now < held.timeout) return try_deliver_packet(packet, /*may_wait=*/true);
    finish_packet(packet, DropReason::kWrongSource);
    return true;
  });
}

void GroupDelivery::review_held_packets() {
  for (auto& [sender, packets] : held_packets_) release_held_packets(packets);
  std::erase_if(held_packets_, [](const auto& entry) { return entry.second.empty(); });
  if (!held_packets_.empty()) timer_.schedule(node_.now + kReviewInterval);
}

// Any member could have forged a packet under a group key, and a hub its copies.
void GroupDelivery::write_packet(const Packet& packet, PeerId origin) {
  const Delivery& delivery = packet.delivery;
  finish_packet(packet, callbacks_.write_packet(delivery, *parse_ip_packet(delivery.bytes),
                                                delivery.is_own_copy && delivery.peer == origin));
}

void GroupDelivery::finish_packet(const Packet& packet, std::optional<DropReason> reason) {
  run_on_shard(get_shard_index(packet.delivery.peer), packet,
               [reason](GroupDelivery& target, const Packet& finished) { target.count_packet(finished, reason); });
}

void GroupDelivery::count_packet(const Packet& packet, std::optional<DropReason> reason) {
  const Delivery& delivery = packet.delivery;
  const auto update_counters = [&](std::array<ClassCounters, kClassCount>& totals) {
    ClassCounters& counters = totals[to_index(delivery.traffic_class)];
    ++(reason ? counters.dropped_packets[to_index(*reason)] : counters.delivered_packets);
    counters.delivered_bytes += reason ? 0 : delivery.bytes.size();
    counters.age_unverified_packets += !reason && node_.may_exceed_deadline(delivery) ? 1 : 0;
  };
  update_counters(node_.counters);
  if (reason == DropReason::kWrongSource && !packet.is_unicast_copy) look_up_sender(packet);
  Peer* peer = find_peer(delivery.peer);
  Connection* connection = peer != nullptr ? peer->get_connection() : nullptr;
  if (connection == nullptr) return;
  update_counters(connection->get_state().counters);
  if (packet.is_unicast_copy) {
    if (reason && reason != DropReason::kSuperseded) connection->report_discard(delivery.traffic_class);
  } else if (!reason) {
    if (!delivery.is_own_copy) peer->exclude_from_use(delivery.bytes.size());
    connection->record_delivery_window(delivery.traffic_class,
                                       {delivery.ingress_time, node_.now, delivery.expiry_time});
  }
}

}  // namespace kestrel
