#include "engine/group/stream_merger.hpp"

namespace kestrel {
namespace {

// Longer than any deadline, so a forgotten stream cannot deliver a packet twice.
constexpr Duration kIdleStreamLifetime = kMaxDeadline + 5s;
// A correct sender retires streams too slowly to reach this.
constexpr std::size_t kMaxStreamCount = 1024;
constexpr std::size_t kMaxHeldCount = 128;
constexpr std::size_t kMaxUnorderedCount = 256;
// The wait for a gap ends this long before the waiting packet expires, which allows for a late timer.
constexpr Duration kGapMargin = 8ms;

}  // namespace

StreamMerger::StreamMerger(NodeContext& node, DeliverFunction deliver)
    : node_(node), deliver_(std::move(deliver)), timer_(node.timers, [this] { end_due_waits(); }) {}

void StreamMerger::add_packet(const GroupPacket& packet, Delivery delivery, bool waits_for_gap) {
  if (node_.now >= retire_time_) {
    retire_time_ = node_.now + kIdleStreamLifetime / 4;
    std::erase_if(streams_, [&](const auto& entry) {
      return node_.now - entry.second.receive_time > kIdleStreamLifetime && entry.second.held_packets.empty();
    });
    std::erase_if(flow_owners_,
                  [&](const auto& entry) { return node_.now - entry.second.delivery_time > kIdleStreamLifetime; });
  }
  if (streams_.size() >= kMaxStreamCount && !streams_.contains(packet.stream.id)) {
    ++node_.counters[to_index(packet.stream.traffic_class)].dropped_packets[to_index(DropReason::kPoliced)];
    return;
  }
  if (packet.stream.kind == StreamKind::kUrgent) return add_urgent_packet(packet, delivery);
  // The repeats of a new stream's first packets may still arrive.
  const std::uint64_t first_sequence = waits_for_gap && packet.sequence < kMaxHeldCount ? 0 : packet.sequence;
  Stream& stream = streams_.try_emplace(packet.stream.id, Stream{packet.stream.id, first_sequence}).first->second;
  stream.receive_time = node_.now;
  if (packet.sequence < stream.next_sequence || stream.held_packets.contains(packet.sequence)) return;
  Bytes bytes = build_ip_packet(packet);
  delivery.bytes = bytes;
  // Under an extended deadline, a fast path may have returned, so the wait only covers the copies of the missing
  // packet.
  const Duration deadline = node_.get_class(delivery.traffic_class).deadline;
  const bool is_extended = delivery.expiry_time - node_.now > deadline;
  const TimePoint timeout = is_extended ? node_.now + deadline / 2 : delivery.expiry_time - kGapMargin;
  if (packet.sequence > stream.next_sequence && waits_for_gap && held_count_ < kMaxHeldCount && timeout > node_.now) {
    stream.held_packets[packet.sequence] = {std::move(bytes), delivery, timeout};
    ++held_count_;
    return timer_.schedule(timeout);
  }
  release_packets(stream, packet.sequence);
  deliver_packet(stream, packet.sequence, delivery);
  release_packets(stream, 0);
}

// An alert that is resent after a fade is still due when later ones have arrived.
void StreamMerger::add_urgent_packet(const GroupPacket& packet, Delivery delivery) {
  Stream& stream = streams_.try_emplace(packet.stream.id, Stream{packet.stream.id}).first->second;
  stream.receive_time = node_.now;
  if (delivery.expiry_time <= node_.now || packet.sequence < stream.next_sequence ||
      !stream.delivered_sequences.insert(packet.sequence).second) {
    return;
  }
  if (stream.delivered_sequences.size() > kMaxUnorderedCount) {
    stream.next_sequence = stream.delivered_sequences.extract(stream.delivered_sequences.begin()).value() + 1;
  }
  const Bytes bytes = build_ip_packet(packet);
  delivery.bytes = bytes;
  deliver_(delivery, /*is_unordered=*/true);
}

// The ingress time is a lower bound. So a packet that entered after the owner's first delivery is of a later stream.
bool StreamMerger::claim_flow(std::uint64_t stream_id, const Delivery& delivery) {
  const std::optional<PacketInfo> info = parse_ip_packet(delivery.bytes);
  if (!info || info->is_later_fragment()) return true;
  const std::tuple key(info->key, delivery.traffic_class);
  if (flow_owners_.size() >= kMaxStreamCount && !flow_owners_.contains(key)) return true;
  FlowOwner& owner = flow_owners_.try_emplace(key, FlowOwner{stream_id, node_.now}).first->second;
  if (owner.stream_id != stream_id) {
    if (delivery.ingress_time <= owner.start_time) return false;
    owner = {stream_id, node_.now};
  }
  owner.delivery_time = node_.now;
  return true;
}

void StreamMerger::deliver_packet(Stream& stream, std::uint64_t sequence, const Delivery& delivery) {
  stream.next_sequence = sequence + 1;
  if (claim_flow(stream.id, delivery)) return deliver_(delivery, /*is_unordered=*/false);
  ++node_.counters[to_index(delivery.traffic_class)].dropped_packets[to_index(DropReason::kLate)];
}

void StreamMerger::release_packets(Stream& stream, std::uint64_t end) {
  while (!stream.held_packets.empty()) {
    auto& [sequence, held] = *stream.held_packets.begin();
    if (sequence >= end && sequence != stream.next_sequence) return;
    held.delivery.bytes = held.bytes;
    deliver_packet(stream, sequence, held.delivery);
    stream.held_packets.erase(stream.held_packets.begin());
    --held_count_;
  }
}

void StreamMerger::end_due_waits() {
  for (auto& [id, stream] : streams_) {
    std::uint64_t end = 0;
    for (const auto& [sequence, held] : stream.held_packets) {
      if (held.timeout <= node_.now) end = sequence + 1;
    }
    release_packets(stream, end);
    for (const auto& [sequence, held] : stream.held_packets) timer_.schedule(held.timeout);
  }
}

}  // namespace kestrel
