#include "fleet/fleet_monitor.hpp"

#include "fleet/problems.hpp"

#include "crypto/handshake_message.hpp"

namespace kestrel {
namespace {

constexpr Duration kDropAlertTime = 10s;
constexpr Duration kCommandDropAlertTime = 1400ms;  // P1 follows delivery within 2 s.
// The receiver of a stream that has ended gets summaries for this long, so that it learns of the end.
constexpr Duration kStreamReceiverTime = 60s;
constexpr std::size_t kMaxLostPeerCount = 64;

// Even a peer with nothing to send probes a path that seems dead to it within these times.
constexpr Duration kOneWayDecisionTime = 2s;
constexpr Duration kOneWayTimeout = 15s;

// The link is one-way if a frame has arrived since the peer stopped answering.
Contact classify_contact(const PeerStatus& peer, Duration unanswered_time) {
  if (peer.is_connected) return Contact::kConnected;
  if (peer.other_protocol_version) {
    return *peer.other_protocol_version < kProtocolVersion ? Contact::kOlderProtocol : Contact::kNewerProtocol;
  }
  if (!peer.silence) return Contact::kNeverHeard;
  if (*peer.silence < std::min(unanswered_time, kOneWayTimeout)) return Contact::kOneWay;
  return unanswered_time < kOneWayDecisionTime ? Contact::kUnanswered : Contact::kLost;
}

}  // namespace

void FleetMonitor::update_peers(const FleetSample& sample, Duration command_deadline) {
  auto old_peers = std::exchange(peers_, {});
  for (const PeerStatus& peer : sample.engine.peers) {
    peers_.insert(old_peers.extract(peer.name));
    PeerMonitors& monitors = peers_[peer.name];
    monitors.verdict = monitors.commands.add_sample(peer, command_deadline, sample.time);
    monitors.disconnect_time = peer.is_connected ? kNever : std::min(monitors.disconnect_time, sample.time);
    monitors.streams.add_sample(peer, sample.time);
    monitors.is_video_over_allowance = std::ranges::any_of(peer.paths, [](const PathStatus& path) {
      return path.avoidance_reasons[to_index(TrafficClass::kVideo)] == kSpentAllowanceReason;
    });
  }
}

NodeSummary FleetMonitor::create_local_summary(const FleetSample& sample, const FleetStatus& status) {
  NodeSummary summary{.roster_version = status.roster_version,
                      .priorities_version = status.priorities.version,
                      .links = summarize_links(sample.engine, usage_)};
  refusals_.add_sample(sample.refused_packets.count, sample.time);
  if (sample.time - refusals_.time < kDropAlertTime) {
    summary.refused_source = format_address(sample.refused_packets.last_source);
  }
  const std::set<std::string>& focus = status.priorities.focus;
  for (auto& [name, monitors] : peers_) {
    for (StreamSummary& stream : monitors.streams.list_outgoing_streams()) {
      refine_stream_cause(stream, !focus.empty() && !focus.contains(sample.engine.name),
                          monitors.is_video_over_allowance);
      summary.streams.push_back(std::move(stream));
      monitors.stream_time = sample.time;
    }
  }
  return summary;
}

// The receiver of a stream watches its sender without asking.
void FleetMonitor::publish_summaries(const FleetSample& sample, const NodeSummary& local_summary, bool is_watching) {
  std::vector<NameHash> lost_peers;
  std::set<NameHash> connected_peers;
  for (const PeerStatus& peer : is_watching ? std::span(sample.engine.peers) : std::span<const PeerStatus>()) {
    if (peer.is_connected) {
      connected_peers.insert(compute_name_hash(peer.name));
    } else if (lost_peers.size() < kMaxLostPeerCount) {
      lost_peers.push_back(compute_name_hash(peer.name));
    }
  }
  std::vector<SummaryExchange::Watcher> watchers;
  for (const PeerStatus& peer : sample.engine.peers) {
    const PeerMonitors& monitors = peers_.at(peer.name);
    const Announcement* announcement = sync_.find_announcement(peer.name);
    const bool is_watcher = announcement != nullptr && announcement->is_watching;
    if (!peer.is_connected || (!is_watcher && sample.time - monitors.stream_time > kStreamReceiverTime)) continue;
    NodeSummary summary = local_summary;
    summary.has_failing_commands = !monitors.verdict.failure.empty() && monitors.verdict.delivered_ratio;
    adapt_links(peer, summary.links);
    if (is_watcher) summary.lost_peers = lost_peers;
    if (const auto entry = summaries_.get_summaries().find(peer.name); entry != summaries_.get_summaries().end()) {
      std::ranges::copy_if(entry->second.summary.lost_peers, std::back_inserter(summary.reachable_peers),
                           [&](NameHash hash) { return connected_peers.contains(hash); });
    }
    watchers.push_back({peer.name, std::move(summary), has_free_path(peer, local_summary.links)});
  }
  summaries_.publish_summaries(std::move(watchers), sample.time);
}

NodeView FleetMonitor::create_view(const PeerStatus& peer, const NodeView& local_view, TimePoint now) const {
  const PeerMonitors& monitors = peers_.at(peer.name);
  const auto entry = summaries_.get_summaries().find(peer.name);
  const bool has_summary = entry != summaries_.get_summaries().end();
  NodeView view = create_peer_view(peer, local_view, has_summary ? &entry->second.summary : nullptr,
                                   monitors.streams.get_incoming_video());
  view.commands = monitors.verdict;
  view.contact = classify_contact(peer, now - monitors.disconnect_time);
  if (has_summary) view.summary_age = now - entry->second.receive_time;
  if (const Announcement* announcement = sync_.find_announcement(peer.name)) {
    // Versions rise, so the higher of the two reports is the later.
    const auto raise_version = [&](std::optional<std::uint64_t>& version, DocumentKind kind) {
      version = std::max(version.value_or(0), announcement->documents[to_index(kind)].version);
    };
    raise_version(view.roster_version, DocumentKind::kRoster);
    raise_version(view.priorities_version, DocumentKind::kPriorities);
  }
  return view;
}

void FleetMonitor::add_sample(const FleetSample& sample, Duration command_deadline,
                              const SharedPrefixes& shared_prefixes, FleetStatus& status) {
  const EngineStatus& engine = sample.engine;
  update_peers(sample, command_deadline);
  summaries_.remove_summaries([&](const std::string& name, const NodeSummary& summary) {
    return !peers_.contains(name) ||
           (!status.is_watching && std::ranges::count(summary.streams, engine.name, &StreamSummary::receiver) == 0);
  });
  NodeSummary local_summary = create_local_summary(sample, status);
  local_summary.routes = routes_.add_sample(shared_prefixes, engine.peers, sample.time);
  publish_summaries(sample, local_summary, status.is_watching);

  status.nodes.reserve(engine.peers.size() + 1);
  status.nodes.push_back(create_local_view(engine.name, local_summary));
  std::multimap<NameHash, std::string_view> other_watchers;
  for (const PeerStatus& peer : engine.peers) {
    status.nodes.push_back(create_view(peer, status.nodes.front(), sample.time));
    const auto entry = summaries_.get_summaries().find(peer.name);
    if (!peer.is_connected || entry == summaries_.get_summaries().end()) continue;
    for (const NameHash hash : entry->second.summary.reachable_peers) other_watchers.emplace(hash, peer.name);
  }
  for (NodeView& node : status.nodes) {
    if (node.is_connected) continue;
    const auto [first, last] = other_watchers.equal_range(compute_name_hash(node.name));
    for (auto entry = first; entry != last; ++entry) node.reachable_from.emplace_back(entry->second);
  }
  status.host_drops = sample.host_drops;
  for (std::size_t index = 0; index < host_drops_.size(); ++index) {
    host_drops_[index].add_sample(sample.host_drops[index], sample.time);
    status.has_recent_host_drops[index] =
        sample.time - host_drops_[index].time <
        (is_command_drop(static_cast<HostDrop>(index)) ? kCommandDropAlertTime : kDropAlertTime);
  }
  tracker_.start_sample(sample.time, sample.wall_time);
  report_problems(status, sample.time - start_time_, tracker_);
  std::map<std::string, std::vector<Problem>> problems_by_node;
  for (Problem& problem : tracker_.finish_sample()) problems_by_node[problem.node].push_back(std::move(problem));
  for (NodeView& node : status.nodes) {
    if (auto entry = problems_by_node.extract(node.name)) node.problems = std::move(entry.mapped());
  }
}

}  // namespace kestrel
