// A message travels in the position class, and has a type byte and two varints. Type 0 has a revision and the summary's
// age in ms, and then the summary, of up to 1,200 bytes. Type 1 has an acknowledged revision and the number of nodes
// that report to its sender.
#include "engine/node/summary_service.hpp"

namespace kestrel {
namespace {

enum MessageType : std::uint8_t { kSummary, kAcknowledgement };

constexpr std::size_t kMaxHeaderSize = 1 + 2 * get_varint_size(UINT64_MAX);
constexpr std::uint64_t kMaxCount = std::uint64_t{1} << 32;  // Of milliseconds or nodes.
constexpr Duration kMinInterval = 1s;
constexpr Duration kCostlyInterval = 5s;  // On a metered or congested link.
constexpr double kRadioShare = 0.02;
// A change that all nodes see at once reaches their post at this interval.
constexpr Duration kSpreadPerReporter = 25ms;
constexpr std::size_t kMaxReporterCount = 4096;
constexpr int kFigureIntervalFactor = 10;
constexpr int kMaxBackoffCount = 6;

// Returns the shortest time between two summaries of `size` bytes on `path`.
Duration get_min_interval(const PeerPath& path, std::size_t size) {
  Link& link = path.link;
  const OverheadBudget& budget = link.get_overhead_budget();
  const Duration interval = link.get_settings().is_metered || budget.is_congested() ? kCostlyInterval : kMinInterval;
  if (!link.get_traits().has_fixed_rate) return interval;
  const std::size_t sender_count = link.get_settings().is_multipoint ? budget.get_node_count() : 1;
  return std::max(interval, from_seconds(static_cast<double>(sender_count * (size + kLongHeaderSize + kMaxHeaderSize)) /
                                         (kRadioShare * link.get_configured_rate())));
}

}  // namespace

void SummaryService::update_peers() {
  const auto is_removed = [&](const auto& entry) {
    return to_index(entry.first) >= peers_.size() || !peers_[to_index(entry.first)];
  };
  std::erase_if(outgoing_, is_removed);
  std::erase_if(incoming_, is_removed);
}

void SummaryService::handle_connection(const Peer& peer) {
  if (const auto entry = incoming_.find(peer.get_id()); entry != incoming_.end()) entry->second.revision = 0;
  if (const auto entry = outgoing_.find(peer.get_id()); entry != outgoing_.end()) {
    entry->second.change_time = node_.now;
    add_change(entry->second, SummaryChange::kState);
  }
}

void SummaryService::publish_summary(const Peer& peer, Bytes summary, SummaryChange change) {
  KESTREL_CHECK(summary.size() <= kMaxSummarySize);
  const auto [entry, is_new] = outgoing_.try_emplace(peer.get_id());
  entry->second.summary = std::move(summary);
  entry->second.publish_time = node_.now;
  add_change(entry->second, is_new ? std::max(change, SummaryChange::kState) : change);
}

void SummaryService::add_change(Outgoing& outgoing, SummaryChange change) {
  if (change == SummaryChange::kNone) return;
  timer_.schedule(node_.now);
  if (change <= outgoing.change) return;
  outgoing.change = change;
  outgoing.change_time = node_.now;
  outgoing.phase = node_.jitter.draw_uniform();
}

void SummaryService::handle_message(Peer& peer, const Delivery& delivery) {
  ByteReader reader(delivery.bytes);
  const std::uint8_t type = reader.read_byte();
  const std::uint64_t revision = reader.read_varint();
  const std::uint64_t count = reader.read_varint(kMaxCount);
  if (!reader.is_valid() || revision == 0) return;
  if (const auto entry = outgoing_.find(peer.get_id()); type == kAcknowledgement && entry != outgoing_.end()) {
    Outgoing& outgoing = entry->second;
    outgoing.reporter_count = count;
    if (revision >= outgoing.needed_revision) outgoing.needed_revision = 0;
  }
  if (type != kSummary || reader.get_remaining_size() > kMaxSummarySize || !is_real_time(delivery.traffic_class)) {
    return;
  }
  Incoming& incoming = incoming_[peer.get_id()];
  if (revision <= incoming.revision) return;
  incoming = {std::make_shared<const Bytes>(copy_bytes(reader.read_remaining_bytes())),
              std::min(delivery.ingress_time, node_.now) - 1ms * static_cast<Duration::rep>(count), revision};
  std::array<std::uint8_t, kMaxHeaderSize> message{};
  ByteWriter writer(message);
  writer.write_byte(kAcknowledgement);
  writer.write_varint(revision);
  writer.write_varint(incoming_.size() * node_.shards.count);
  send_message(peer, writer.get_written_bytes());
}

std::optional<ReceivedSummary> SummaryService::find_summary(PeerId peer) const {
  const auto entry = incoming_.find(peer);
  if (entry == incoming_.end()) return std::nullopt;
  const Incoming& incoming = entry->second;
  return ReceivedSummary{incoming.summary, node_.now - incoming.publish_time, incoming.revision > 0};
}

void SummaryService::serve_peers() {
  for (auto& [id, outgoing] : outgoing_) timer_.schedule(serve_peer(*peers_[to_index(id)], outgoing));
}

TimePoint SummaryService::serve_peer(Peer& peer, Outgoing& outgoing) {
  Connection* const connection = peer.get_connection();
  if (connection == nullptr || (outgoing.change == SummaryChange::kNone && outgoing.needed_revision == 0)) {
    return kNever;
  }
  const TimePoint now = node_.now;
  Duration interval = Duration::max();
  std::size_t reporter_count = outgoing.reporter_count;
  for (const PathOption& option : connection->get_paths(TrafficClass::kPosition).usable) {
    interval = std::min(interval, get_min_interval(*option.path, outgoing.summary.size()));
    reporter_count = std::max(reporter_count, option.path->link.get_overhead_budget().get_node_count());
  }
  if (interval == Duration::max()) {
    // The spread starts when a path returns, which it may do for all nodes at once.
    outgoing.change = std::max(outgoing.change, SummaryChange::kState);
    outgoing.change_time = now;
    return now + kMinInterval / 2;
  }
  const Duration spread =
      std::max(interval, kSpreadPerReporter * static_cast<int>(std::min(reporter_count, kMaxReporterCount)));
  const TimePoint spread_time = outgoing.change_time + scale_duration(spread, outgoing.phase);
  const std::array<TimePoint, 4> change_times = {
      kNever, std::max(spread_time, outgoing.send_time + kFigureIntervalFactor * spread),
      std::max(spread_time, outgoing.send_time + spread), outgoing.send_time + interval};
  TimePoint time = change_times[to_index(outgoing.change)];
  if (outgoing.needed_revision != 0) {
    // The flow resends a message until its deadline.
    time = std::min(time, outgoing.send_time + node_.get_class(TrafficClass::kPosition).max_deadline +
                              spread * (1 << (outgoing.attempt_count - 1)));
  }
  if (time > now) return std::min(time, now + kMinInterval);

  ++outgoing.revision;
  if (std::exchange(outgoing.change, SummaryChange::kNone) != SummaryChange::kNone) {
    outgoing.needed_revision = outgoing.revision;
    outgoing.attempt_count = 0;
  }
  outgoing.attempt_count = std::min(outgoing.attempt_count + 1, kMaxBackoffCount);
  outgoing.send_time = now;
  std::array<std::uint8_t, kMaxHeaderSize + kMaxSummarySize> message{};
  ByteWriter writer(message);
  writer.write_byte(kSummary);
  writer.write_varint(outgoing.revision);
  writer.write_varint(std::min<std::uint64_t>((now - outgoing.publish_time) / 1ms, kMaxCount));
  writer.write_bytes(outgoing.summary);
  send_message(peer, writer.get_written_bytes());
  return now + kMinInterval;
}

// The position class delays no command and no voice, and uses a radio when nothing else is left.
void SummaryService::send_message(Peer& peer, ByteView message) {
  peer.offer_service_packet({.service = Service::kNodeSummary,
                             .traffic_class = TrafficClass::kPosition,
                             .policy = Policy::kBest,
                             .payload = message,
                             .ingress_time = node_.now,
                             .is_unordered = true,
                             .traits = {.is_deferrable = true}});
}

}  // namespace kestrel
