#include "engine/discovery/announcer.hpp"

#include "engine/node/connection_pool.hpp"

namespace kestrel {
namespace {

using Kind = DiscoveryFrame::Kind;

constexpr std::size_t kMaxHeardCount = 1024;  // On one link.
constexpr Duration kMinAnnouncementInterval = 1s;
// Between two announcements, and between two requests for an idle neighbor's certificate, of all nodes on a medium.
constexpr Duration kMediumAnnouncementInterval = 250ms;
constexpr Duration kMediumRequestInterval = 25ms;
constexpr Duration kMinRequestInterval = 100ms;
// On a link that has a rate, a request and the connection that follows get a tenth of it.
constexpr double kRequestSpacingBytes = 6000;
constexpr int kMaxRequestCount = 4;
// A node is forgotten after this many of its announcements were due.
constexpr int kMaxMissedCount = 8;
constexpr int kMeteredSlowdown = 10;
constexpr Duration kMinPostQueryInterval = 250ms;
constexpr Duration kMaxPostQueryInterval = 2s;

}  // namespace

Announcer::Announcer(DiscoveryContext& context, CertificateExchange& exchange)
    : context_(context), exchange_(exchange), timer_(context.node.timers, [this] { review_links(); }) {}

void Announcer::handle_new_settings() {
  std::erase_if(links_, [&](const auto& entry) { return context_.find_link(entry.first) == nullptr; });
  for (const auto& link : context_.links) {
    if (link) handle_link_state(*link);
  }
}

void Announcer::handle_link_state(const Link& link) {
  if (!context_.is_primary()) return;
  if (!link.is_up()) {
    links_.erase(link.get_id());
    return;
  }
  const auto [entry, is_new] = links_.try_emplace(link.get_id());
  LinkState& state = entry->second;
  // Nodes that boot together must not announce themselves together.
  if (is_new) {
    state.announcement_time =
        context_.node.now + scale_duration(kMinAnnouncementInterval, context_.node.jitter.draw_uniform());
    state.census_end = context_.node.now + (link.is_direct_radio() ? 0us : kMinAnnouncementInterval);
  }
  const std::vector<Endpoint>& endpoints = link.get_settings().post_endpoints;
  std::erase_if(state.posts, [&](const auto& post) { return std::ranges::count(endpoints, post.first) == 0; });
  for (const Endpoint& endpoint : endpoints) state.posts.try_emplace(endpoint);
  timer_.schedule(context_.node.now);
}

void Announcer::record_sender(const DiscoveryFrame& frame, const PathHint& source) {
  const auto entry = links_.find(source.link);
  if (entry == links_.end()) return;
  LinkState& state = entry->second;
  if (state.nodes.size() == kMaxHeardCount && !state.nodes.contains(frame.sender)) {
    const auto victim = state.nodes.lower_bound(static_cast<NodeTag>(context_.node.jitter.draw_integer()));
    state.nodes.erase(victim == state.nodes.end() ? state.nodes.begin() : victim);
  }
  // The answers to this node's requests must not cause further ones, since their certificate may be refused.
  HeardNode& node = state.nodes[frame.sender];
  node = {source.endpoint, frame.role, context_.node.now, frame.has_receiver() ? node.request_count : 0};
  Link& link = *context_.find_link(source.link);
  if (!frame.has_receiver() && link.get_settings().type == LinkType::kUdp) {
    link.get_overhead_budget().set_heard_node_count(state.nodes.size() / context_.node.shards.count);
  }
  if (state.request_time != kNever || state.first_turn_time == kNever ||
      context_.node.directory.find_peer(frame.sender)) {
    return;
  }
  state.request_time = context_.node.now + context_.draw_interval(get_request_interval(link, state));
  timer_.schedule(state.request_time);
}

void Announcer::record_post_contact(const PathHint& path) {
  const auto state = links_.find(path.link);
  if (state == links_.end() || !state->second.posts.contains(path.endpoint)) return;
  std::vector<Endpoint> endpoints = {path.endpoint};
  for (const std::vector<Endpoint>& aliases : context_.find_link(path.link)->get_settings().post_aliases) {
    if (std::ranges::count(aliases, path.endpoint) > 0) endpoints = aliases;
  }
  for (const Endpoint& endpoint : endpoints) {
    state->second.posts[endpoint] = {.query_time = context_.node.now + kMaxPostQueryInterval};
  }
}

bool Announcer::broadcast_query(const PeerQuery& query, bool uses_radios) {
  bool has_listener = false;
  for (const auto& [id, state] : links_) {
    const Link& link = *context_.find_link(id);
    // The only other node of any other radio is found without a query.
    if (link.is_serial() ? uses_radios && link.get_settings().is_multipoint : !link.get_settings().is_metered) {
      broadcast_frame(link, {.kind = Kind::kQuery, .query = query});
      has_listener |= link.get_settings().broadcast_endpoint && !state.nodes.empty();
    }
  }
  return has_listener;
}

std::vector<PathHint> Announcer::list_hints(NodeTag tag) const {
  std::vector<PathHint> hints;
  for (const auto& [id, state] : links_) {
    if (const auto node = state.nodes.find(tag); node != state.nodes.end()) {
      hints.push_back({id, node->second.endpoint});
    }
  }
  return hints;
}

bool Announcer::awaits_first_turn() const {
  return std::ranges::any_of(links_, [&](const auto& entry) {
    return !entry.second.nodes.empty() && context_.node.now < entry.second.first_turn_time &&
           context_.find_link(entry.first)->get_settings().broadcast_endpoint;
  });
}

std::size_t Announcer::get_max_node_count() const {
  std::size_t count = 0;
  for (const auto& [id, state] : links_) count = std::max(count, state.nodes.size());
  return count;
}

Duration Announcer::get_announcement_interval(const Link& link, const LinkState& state) const {
  const auto node_count = static_cast<Duration::rep>(state.nodes.size());
  return std::max(kMinAnnouncementInterval, kMediumAnnouncementInterval * node_count) *
         (link.get_settings().is_metered ? kMeteredSlowdown : 1);
}

Duration Announcer::get_request_interval(const Link& link, const LinkState& state) {
  const Duration medium_interval =
      std::max(kMediumRequestInterval,
               link.is_direct_radio() ? 0us : from_seconds(kRequestSpacingBytes / link.get_configured_rate()));
  return std::max(kMinRequestInterval, medium_interval * static_cast<Duration::rep>(state.nodes.size()));
}

void Announcer::broadcast_frame(const Link& link, const DiscoveryFrame& frame) const {
  const std::optional<Endpoint> endpoint = link.is_serial() ? Endpoint{} : link.get_settings().broadcast_endpoint;
  if (endpoint) context_.send_frame({{link.get_id(), *endpoint}}, context_.encode_frame(frame));
}

void Announcer::review_links() {
  for (auto& [id, state] : links_) {
    Link& link = *context_.find_link(id);
    if (state.census_end <= context_.node.now) {
      state.census_end = kNever;
      state.request_time = state.first_turn_time =
          context_.node.now + scale_duration(get_request_interval(link, state), context_.node.jitter.draw_uniform());
    }
    if (state.announcement_time <= context_.node.now) announce_node(link, state);
    if (state.request_time <= context_.node.now) request_next_certificate(link, state);
    query_posts(link, state);
    timer_.schedule(std::min({state.census_end, state.announcement_time, state.request_time}));
  }
}

void Announcer::announce_node(const Link& link, LinkState& state) {
  const TimePoint now = context_.node.now;
  const Duration interval = get_announcement_interval(link, state);
  std::erase_if(state.nodes, [&](const auto& entry) { return now - entry.second.time > kMaxMissedCount * interval; });
  // Every node needs the posts, which are few.
  const bool is_post = context_.node.settings.role == Role::kPost && !link.get_settings().is_metered;
  state.announcement_time = now + context_.draw_interval(is_post ? kMinAnnouncementInterval : interval);
  if (!link.is_direct_radio() || now - link.receive_time > interval) broadcast_frame(link, {});
}

void Announcer::request_next_certificate(Link& link, LinkState& state) {
  const NodeContext& node = context_.node;
  const bool seeks_neighbors = node.pool.seeks_neighbors() || link.is_direct_radio();
  std::pair<const NodeTag, HeardNode>* choice = nullptr;
  std::tuple<bool, double> choice_rank;
  for (auto& entry : state.nodes) {
    const bool is_essential = is_essential_role(node.settings.role, entry.second.role);
    if (entry.second.request_count >= kMaxRequestCount || !(is_essential || seeks_neighbors) ||
        node.directory.find_peer(entry.first)) {
      continue;
    }
    const std::tuple rank(is_essential, context_.node.jitter.draw_uniform());
    if (choice == nullptr || rank > choice_rank) std::tie(choice, choice_rank) = std::tuple(&entry, rank);
  }
  state.request_time =
      choice == nullptr ? kNever : node.now + context_.draw_interval(get_request_interval(link, state));
  if (choice == nullptr ||
      !(std::get<bool>(choice_rank) || link.get_overhead_budget().try_acquire_turn(OverheadPurpose::kFirstContact))) {
    return;
  }
  ++choice->second.request_count;
  exchange_.request_certificate(choice->first, {{link.get_id(), choice->second.endpoint}});
}

void Announcer::query_posts(const Link& link, LinkState& state) {
  const Duration max_interval = kMaxPostQueryInterval * (link.get_settings().is_metered ? kMeteredSlowdown : 1);
  for (auto& [endpoint, post] : state.posts) {
    if (post.query_time <= context_.node.now) {
      context_.send_frame({{link.get_id(), endpoint}}, context_.encode_frame({.kind = Kind::kQuery}));
      post.interval = std::clamp(post.interval + post.interval / 8, kMinPostQueryInterval, max_interval);
      post.query_time = context_.node.now + context_.draw_interval(post.interval);
    }
    timer_.schedule(post.query_time);
  }
}

}  // namespace kestrel
