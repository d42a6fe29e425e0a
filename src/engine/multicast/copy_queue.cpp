#include "engine/multicast/copy_queue.hpp"

#include "engine/multicast/group_message.hpp"

namespace kestrel {
namespace {

// In bytes per second: for all nodes of a link together, and the range for one.
constexpr double kInitialMediumRate = 200'000;
constexpr double kMinInitialRate = 8000;
constexpr double kMaxInitialRate = 64'000;
constexpr Duration kMinTimerInterval = 2ms;
// For one member. A longer queue is served as if its first packet had timed out.
constexpr std::size_t kMaxQueueLength = 256;

}  // namespace

void count_copy_drop(const ConnectionState& member, TrafficClass traffic_class, DropReason reason) {
  for (auto* totals : {&member.counters, &member.node.counters}) {
    ++(*totals)[to_index(traffic_class)].dropped_packets[to_index(reason)];
  }
}

// With several fast paths, the member's own scheduler avoids the one that queues.
GroupPacer* CopyQueue::find_pacer(PeerId member) {
  const Peer* peer = peers_[to_index(member)].get();
  if (peer == nullptr || peer->get_connection() == nullptr || !node_.settings.controls_congestion) return nullptr;
  const bool is_reachable = peer->is_reachable();
  Link* link = nullptr;
  for (const auto& path : peer->get_connection()->get_state().paths) {
    if (path->link.is_relayed() || path->link.get_traits().has_fixed_rate || (is_reachable && !path->is_alive()) ||
        path->get_one_way_delay() > kSlowPathDelay) {
      continue;
    }
    // The copies for a member that is switched off take no share of the rate, but a long queue also fails every path.
    const auto entry = pacers_.find(path->link.get_id());
    if (path->get_state(node_.now) == PathState::kDead && (entry == pacers_.end() || entry->second.is_link_clear())) {
      continue;
    }
    if (std::exchange(link, &path->link) != nullptr) return nullptr;
  }
  if (link == nullptr) return nullptr;
  const double rate = std::clamp(kInitialMediumRate / static_cast<double>(link->get_overhead_budget().get_peer_count()),
                                 kMinInitialRate, kMaxInitialRate);
  return &pacers_.try_emplace(link->get_id(), node_, peers_, load_detector_, link->get_id(), rate).first->second;
}

void CopyQueue::offer_copies(std::span<const PeerId> members, const ServicePacket& packet, std::uint64_t stream_id,
                             bool is_paced) {
  const bool is_voice = packet.traffic_class == TrafficClass::kVoice;
  const ClassSettings& settings = node_.get_class(packet.traffic_class);
  const Duration deadline = is_urgent_stream(stream_id) ? settings.max_deadline : settings.deadline;
  const auto stored = std::make_shared<Packet>(
      Packet{packet, copy_bytes(packet.payload), stream_id, is_paced, node_.now, deadline / (is_voice ? 4 : 2)});
  stored->service.payload = stored->bytes;
  Queues& queues = is_urgent_stream(stream_id) ? urgent_queues_ : (is_voice ? voice_queues_ : position_queues_);
  const auto is_superseded = [&](const auto& earlier) {
    return packet.traits.supersession_key != 0 && earlier->stream_id == stream_id &&
           earlier->service.traits.supersession_key == packet.traits.supersession_key;
  };
  for (const PeerId member : members) {
    Queue& queue = queues[member];
    if (packet.traits.replaces_queued_state && std::erase_if(queue, is_superseded) > 0) {
      count_copy_drop(peers_[to_index(member)]->get_connection()->get_state(), packet.traffic_class,
                      DropReason::kSuperseded);
    }
    queue.push_back(stored);
  }
  send_due_copies();
}

bool CopyQueue::serve_queue(PeerId member, Queue& queue) {
  const Packet& packet = *queue.front();
  const ServicePacket& service = packet.service;
  Peer* peer = peers_[to_index(member)].get();
  // A member that has restarted may have received the packet before.
  if (peer == nullptr || peer->get_connection()->get_state().start_time > packet.offer_time) {
    ++node_.counters[to_index(service.traffic_class)].dropped_packets[to_index(DropReason::kNoSession)];
    queue.pop_front();
    return true;
  }
  GroupPacer* pacer = packet.is_paced ? find_pacer(member) : nullptr;
  bool is_admitted = pacer == nullptr || pacer->get_ready_time() <= node_.now;
  if (!is_admitted) {
    pacer->mark_limited();
    const Duration age = queue.size() > kMaxQueueLength ? Duration::max() : node_.now - service.ingress_time;
    // Without a sign of a queue, the rate only spreads a burst.
    is_admitted = age >= packet.max_wait && pacer->is_link_clear();
    if (!is_admitted && age < (pacer->has_recent_queue() ? packet.max_wait : packet.max_wait * 3 / 2)) {
      timer_.schedule(
          std::clamp(pacer->get_ready_time(), node_.now + kMinTimerInterval, node_.now + GroupPacer::kPollInterval));
      return false;
    }
  }
  if (!is_admitted) {
    count_copy_drop(peer->get_connection()->get_state(), service.traffic_class, DropReason::kShed);
  } else if (peer->offer_service_packet(service) && pacer != nullptr) {
    pacer->add_bytes(service.payload.size() + kCopyOverhead);
    pacer->add_probe(member);
  }
  queue.pop_front();
  return true;
}

void CopyQueue::send_due_copies() {
  for (auto& [link, pacer] : pacers_) pacer.update_rate();
  // A part of a stream of speech is of no use, so the first members get all of it.
  for (Queues* queues : {&urgent_queues_, &voice_queues_}) {
    for (auto& [member, queue] : *queues) {
      while (!queue.empty() && serve_queue(member, queue)) {
      }
    }
  }
  // The members take turns for positions.
  for (bool has_progress = true; has_progress;) {
    has_progress = false;
    auto entry = position_queues_.upper_bound(last_position_member_);
    for (std::size_t count = 0; count < position_queues_.size(); ++count, ++entry) {
      if (entry == position_queues_.end()) entry = position_queues_.begin();
      auto& [member, queue] = *entry;
      if (queue.empty()) continue;
      const GroupPacer* pacer = find_pacer(member);
      if (pacer != nullptr && pacer->get_ready_time() <= node_.now) last_position_member_ = member;
      has_progress |= serve_queue(member, queue);
    }
  }
  for (Queues* queues : {&urgent_queues_, &voice_queues_, &position_queues_}) {
    std::erase_if(*queues, [](const auto& entry) { return entry.second.empty(); });
  }
  // The pacer must also stop the resends of copies that have left.
  if (std::ranges::any_of(pacers_, [](const auto& entry) { return entry.second.has_probes(); })) {
    timer_.schedule(node_.now + GroupPacer::kPollInterval);
  }
}

}  // namespace kestrel
