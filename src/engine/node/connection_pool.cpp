#include "engine/node/connection_pool.hpp"

#include "base/arithmetic.hpp"

namespace kestrel {
namespace {

constexpr Duration kReviewInterval = 1s;
// A node that seeks neighbors must stop soon after it has enough.
constexpr Duration kConnectionReviewDelay = 100ms;
// Other nodes connect to this one too, so a release at the number that it seeks would start another handshake.
constexpr std::size_t kReleaseFactor = 2;
constexpr std::size_t kMaxReleasesPerReview = 16;

}  // namespace

bool is_essential_role(std::optional<Role> own_role, std::optional<Role> role) {
  return role == Role::kPost || (own_role == Role::kPilot && role == Role::kDrone) ||
         (own_role == Role::kDrone && role == Role::kPilot);
}

// A link with few peers is how a vehicle reaches its posts, which may have no other way to find it. The choice
// among peers with one prefix needs measured paths.
void ConnectionPool::update_peers() {
  const EngineSettings& settings = node_.settings;
  std::map<std::string_view, std::size_t> peer_counts_by_link;
  std::map<std::pair<IpAddress, std::uint8_t>, std::size_t> peer_counts_by_prefix;
  const auto get_peer_count = [&](const IpPrefix& prefix) -> std::size_t& {
    return peer_counts_by_prefix[{prefix.get_network_address(), prefix.length}];
  };
  for (const PeerSettings& peer : settings.peers) {
    for (const PathSettings& path : peer.paths) ++peer_counts_by_link[path.link_name];
    for (const IpPrefix& prefix : peer.allowed_ips) ++get_peer_count(prefix);
  }
  const auto has_few_peers = [&](const PathSettings& path) {
    return peer_counts_by_link[path.link_name] <= settings.max_pinned_peer_count;
  };
  const auto is_shared = [&](const IpPrefix& prefix) { return get_peer_count(prefix) > 1; };
  const std::size_t configured_count = std::ranges::count(settings.peers, false, &PeerSettings::is_certified);
  needs_reviews_ = false;
  for (const auto& peer : peers_) {
    if (!peer) continue;
    if (peer->get_settings().is_certified) {
      peer->set_pinned(std::ranges::any_of(peer->get_settings().allowed_ips, is_shared));
      update_certified_peer(*peer);
      continue;
    }
    const bool is_pinned = configured_count <= settings.max_pinned_peer_count ||
                           is_essential_role(settings.role, peer->get_settings().role) ||
                           std::ranges::any_of(peer->get_settings().paths, has_few_peers) ||
                           std::ranges::any_of(peer->get_settings().allowed_ips, is_shared);
    peer->set_pinned(is_pinned);
    needs_reviews_ |= !is_pinned;
  }
  // A pinned peer of a large fleet may leave the range of the beacons, and only the reviews show that it is idle.
  needs_reviews_ |= configured_count > settings.idle_peer_count && !settings.groups.empty();
  if (needs_reviews_) timer_.schedule(node_.now);
}

void ConnectionPool::update_certified_peer(Peer& peer) {
  if (!peer.is_pinned() &&
      (peer.is_at_post_endpoint() || is_essential_role(node_.settings.role, peer.get_settings().role))) {
    peer.set_pinned(true);
    peer.schedule_pass();
  }
  if (!std::exchange(needs_reviews_, true)) timer_.schedule(node_.now);
}

void ConnectionPool::handle_connection() {
  if (needs_reviews_ && node_.pool.seeks_neighbors()) timer_.schedule(node_.now + kConnectionReviewDelay);
}

void ConnectionPool::review_connections() {
  if (!needs_reviews_) return;
  timer_.schedule(node_.now + kReviewInterval);
  const std::size_t target_count = (node_.settings.idle_peer_count + node_.shards.count - 1) / node_.shards.count;
  const auto is_counted = [](const auto& peer) {
    return peer && peer->has_optional_connection() && !peer->is_releasing();
  };
  std::vector<Peer*> idle_peers;
  for (const auto& peer : peers_) {
    if (peer) peer->review_use();
    if (is_counted(peer) && peer->may_request_release()) idle_peers.push_back(peer.get());
  }
  const std::size_t excess_count = subtract_saturating(idle_peers.size(), kReleaseFactor * target_count);
  release_connections(std::move(idle_peers), std::min(excess_count, kMaxReleasesPerReview));

  const PoolCounts previous = std::exchange(node_.pool, {target_count});
  for (const auto& peer : peers_) {
    if (!is_counted(peer)) continue;
    ++node_.pool.connection_count;
    node_.pool.neighbor_count += peer->is_neighbor() ? 1 : 0;
  }
  if (node_.pool.seeks_neighbors() == previous.seeks_neighbors() &&
      node_.pool.seeks_routes() == previous.seeks_routes()) {
    return;
  }
  for (const auto& peer : peers_) {
    if (peer && peer->get_connection() == nullptr) peer->schedule_pass();
  }
}

void ConnectionPool::release_connections(std::vector<Peer*> idle_peers, std::size_t count) {
  const auto end = idle_peers.begin() + static_cast<std::ptrdiff_t>(count);
  std::ranges::partial_sort(idle_peers, end, {}, [](const Peer* peer) {
    return std::tuple(peer->is_reachable(), peer->is_neighbor(), peer->get_use_time(), peer->get_id());
  });
  std::for_each(idle_peers.begin(), end, [](Peer* peer) { peer->request_release(); });
}

}  // namespace kestrel
