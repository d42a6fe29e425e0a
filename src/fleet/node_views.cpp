#include "fleet/node_views.hpp"

#include <unordered_map>

namespace kestrel {
namespace {

constexpr std::size_t kMaxListedSerialLinkCount = 4;

bool is_alive(const PathStatus& path) { return path.state != PathState::kDead; }

bool carries_commands(const PathStatus& path) {
  return is_alive(path) && path.avoidance_reasons[to_index(TrafficClass::kCommand)].empty();
}

void copy_summary(const NodeSummary& summary, NodeView& view) {
  view.roster_version = summary.roster_version;
  view.priorities_version = summary.priorities_version;
  view.has_failing_commands = summary.has_failing_commands;
  view.refused_source = summary.refused_source;
  view.routes = summary.routes;
  for (const LinkSummary& link : summary.links) view.links.push_back({link, true});
  for (const StreamSummary& stream : summary.streams) view.streams.push_back({stream, true});
}

// The two ends usually give a link one name, except for a hub's serial links.
void merge_path(const PathStatus& path, LinkType type, NodeView& view) {
  auto link = std::ranges::find(view.links, path.link_name, [](const LinkView& entry) { return entry.summary.name; });
  if (link == view.links.end() && type == LinkType::kSerial) {
    link = std::ranges::find_if(view.links, [](const LinkView& entry) {
      return entry.summary.type == LinkType::kSerial && entry.summary.has_watcher_path;
    });
  }
  if (link == view.links.end()) link = view.links.insert(link, LinkView{{path.link_name, type}});
  link->carries_commands_to = carries_commands(path);
  LinkHealth& health = link->summary.health;
  health = is_alive(path) ? LinkHealth::kAlive : health == LinkHealth::kDown ? LinkHealth::kDown : LinkHealth::kDead;
}

// What arrives outranks what the sender last said.
void merge_incoming_video(const std::string& local_name, const std::optional<IncomingVideo>& video, NodeView& view) {
  const auto is_incoming = [&](const StreamView& stream) { return stream.summary.receiver == local_name; };
  if (video && std::ranges::none_of(view.streams, is_incoming)) view.streams.push_back({{local_name}});
  for (StreamView& stream : view.streams) {
    StreamSummary& summary = stream.summary;
    if (is_incoming(stream) && video) {
      stream.received_rate_kbit = video->rate_kbit;
      summary.is_stopped = video->is_stopped || summary.cause == StreamCause::kNoInput;
      if (summary.cause == StreamCause::kUnreachable || summary.cause == StreamCause::kNotArriving) {
        summary.cause = StreamCause::kNone;
      }
      if (summary.is_stopped && summary.cause == StreamCause::kNone) summary.cause = StreamCause::kNotArriving;
    }
    if (!view.is_connected && summary.is_stopped) summary.cause = StreamCause::kUnreachable;
  }
  // Nothing is known of an unreachable node's other streams.
  if (view.is_connected) return;
  std::erase_if(view.streams, [&](const StreamView& stream) { return !is_incoming(stream) || !video; });
}

}  // namespace

std::vector<LinkSummary> summarize_links(const EngineStatus& engine, const MeteredUsage& usage) {
  std::unordered_map<std::string_view, bool> is_alive_by_link;
  for (const PeerStatus& peer : engine.peers) {
    for (const PathStatus& path : peer.paths) is_alive_by_link[path.link_name] |= is_alive(path);
  }
  std::vector<LinkSummary> links;
  for (const LinkStatus& status : engine.links) {
    if (status.type == LinkType::kRelay) continue;
    LinkSummary& link = links.emplace_back(LinkSummary{status.name, status.type});
    if (!status.is_up) {
      link.health = LinkHealth::kDown;
    } else if (const auto entry = is_alive_by_link.find(status.name); entry != is_alive_by_link.end()) {
      link.health = entry->second ? LinkHealth::kAlive : LinkHealth::kDead;
    }
    link.is_metered = status.is_metered;
    if (link.is_metered) usage.fill_summary(link);
  }
  return links;
}

void adapt_links(const PeerStatus& watcher, std::vector<LinkSummary>& links) {
  for (const PathStatus& path : watcher.paths) {
    const auto link = std::ranges::find(links, path.link_name, &LinkSummary::name);
    if (link == links.end()) continue;
    link->has_watcher_path = true;
    link->carries_commands = carries_commands(path);
  }
  if (static_cast<std::size_t>(std::ranges::count(links, LinkType::kSerial, &LinkSummary::type)) >
      kMaxListedSerialLinkCount) {
    std::erase_if(links, [](const LinkSummary& link) {
      return link.type == LinkType::kSerial && !link.has_watcher_path && !link.is_metered;
    });
  }
}

bool has_free_path(const PeerStatus& peer, const std::vector<LinkSummary>& local_links) {
  return std::ranges::any_of(peer.paths, [&](const PathStatus& path) {
    if (!is_alive(path)) return false;
    const auto link = std::ranges::find(local_links, path.link_name, &LinkSummary::name);
    // A relayed path has no local link. One that may carry video has no serial hop.
    if (link == local_links.end()) return path.avoidance_reasons[to_index(TrafficClass::kVideo)].empty();
    return link->type == LinkType::kUdp && !link->is_metered;
  });
}

void refine_stream_cause(StreamSummary& stream, bool is_unfocused, bool is_video_over_allowance) {
  if (is_video_over_allowance && (stream.cause == StreamCause::kNoLink || stream.cause == StreamCause::kTooSlow)) {
    stream.cause = StreamCause::kAllowance;
  }
  if (is_unfocused && (stream.cause == StreamCause::kCongested || stream.cause == StreamCause::kLowerPriority)) {
    stream.cause = StreamCause::kUnfocused;
  }
}

NodeView create_local_view(const std::string& name, const NodeSummary& summary) {
  NodeView view{.name = name, .is_local = true, .is_connected = true};
  copy_summary(summary, view);
  return view;
}

NodeView create_peer_view(const PeerStatus& peer, const NodeView& local_view, const NodeSummary* summary,
                          const std::optional<IncomingVideo>& incoming_video) {
  NodeView view{.name = peer.name, .is_connected = peer.is_connected};
  if (summary != nullptr) copy_summary(*summary, view);
  for (const PathStatus& path : peer.paths) {
    const auto local_link = std::ranges::find_if(
        local_view.links, [&](const LinkView& link) { return link.summary.name == path.link_name; });
    // A local device that is down has its own alert, and says nothing about the peer's.
    if (local_link == local_view.links.end() || local_link->summary.health == LinkHealth::kDown) continue;
    merge_path(path, local_link->summary.type, view);
  }
  for (LinkView& link : view.links) {
    if (!peer.is_connected && link.summary.health == LinkHealth::kAlive) link.summary.health = LinkHealth::kDead;
    link.summary.carries_commands &= link.summary.health == LinkHealth::kAlive;
  }
  merge_incoming_video(local_view.name, incoming_video, view);
  return view;
}

}  // namespace kestrel
