// In a random fleet with certificates, every pair and every member that the links connect exchanges its traffic.
#include "discovery_network.hpp"
#include "seed_range.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

constexpr std::size_t kMesh = 0;
constexpr std::size_t kLte = 1;
constexpr Duration kSettleTime = 20s;
constexpr Duration kDeliveryTimeout = 15s;
constexpr IpAddress kChannel{{239, 1, 1, 2}};

IpAddress get_tablet_address(std::size_t gateway) { return {{192, 168, static_cast<std::uint8_t>(100 + gateway), 20}}; }

class RandomFleetTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  std::size_t draw_index(std::size_t count) { return random_.draw_integer() % count; }
  bool draw_chance(double probability) { return random_.draw_uniform() < probability; }

  // Each node hears an earlier one, on the mesh or by LTE to the post, and some hear further ones.
  void draw_links() {
    for (std::size_t host = 1; host < host_count_; ++host) {
      const bool has_lte = has_post_ && draw_chance(0.3);
      if (has_lte) lte_hosts_.insert(host);
      if (has_lte && draw_chance(0.5)) continue;
      const std::size_t parent = is_star_ ? 0 : host - 1 - draw_index(std::min<std::size_t>(host, 3));
      parents_.insert(parent);
      mesh_pairs_.emplace(parent, host);
      if (draw_chance(0.3)) mesh_pairs_.emplace(draw_index(host), host);
    }
    network_.add_post(kLte);
    if (draw_chance(0.5)) network_.set_metered(kLte);
    for (std::size_t host = 0; host < host_count_; ++host) {
      if (!lte_hosts_.contains(host) || !has_post_) network_.get_settings(host).links.pop_back();
    }
    // Behind carrier NAT, only the post has a public address.
    network_.filter_frame = [this, has_nat = draw_chance(0.5)](const WireFrame& frame) {
      const auto [first, second] = std::minmax(frame.source, frame.destination);
      if (frame.medium == kMesh) return mesh_pairs_.contains({first, second});
      return lte_hosts_.contains(second) && (first == 0 || (!has_nat && lte_hosts_.contains(first)));
    };
  }

  void draw_settings() {
    network_.set_idle_peer_count(draw_chance(0.5) ? 8 : 64);
    for (std::size_t host = 0; host < host_count_; ++host) {
      constexpr std::array kRoles = {Role::kCrew, Role::kCrew, Role::kCrew, Role::kPilot, Role::kDrone};
      Certificate fields = network_.make_fields(host, host == 0 && has_post_ ? Role::kPost : kRoles[draw_index(5)]);
      if (is_star_) fields.peer_patterns = {get_node_name(0)};
      network_.set_certificate(host, fields);
      EngineSettings& settings = network_.get_settings(host);
      settings.overlay_networks = {{get_node_address(host, false), 24}};
      settings.relays_traffic = parents_.contains(host) || draw_chance(0.7);
      if (draw_chance(0.6)) settings.groups.push_back({get_group_address()});
      if (draw_chance(0.3)) settings.groups.push_back({kChannel});
      if (draw_chance(0.2)) add_lan(host);
    }
    if (has_post_ && draw_chance(0.3)) network_.add_prefix(0, "0.0.0.0/0");
  }

  void add_lan(std::size_t host) {
    if (gateways_.insert(host).second) network_.add_prefix(host, fmt::format("192.168.{}.0/24", 100 + host));
  }

  // A node gains a LAN, restarts, or is replaced by a spare.
  void apply_random_change() {
    const std::size_t index = draw_index(host_count_);
    TestHost& host = network_.get_host(index);
    const std::size_t kind = draw_index(3);
    if (kind == 0) {
      add_lan(index);
      host.reload_settings();
    } else if (kind == 1) {
      host.restart_engine();
    } else {
      network_.replace_key(index);
      host.start_engine();
    }
    network_.run_for(kSettleTime);
  }

  // The node itself, or a tablet on its LAN.
  IpAddress draw_address(std::size_t host) {
    return gateways_.contains(host) && draw_chance(0.5) ? get_tablet_address(host) : get_node_address(host, false);
  }

  void expect_unicast() {
    std::size_t sender = draw_index(host_count_);
    std::size_t receiver = (sender + 1 + draw_index(host_count_ - 1)) % host_count_;
    if (is_star_ && sender != 0 && receiver != 0) (draw_chance(0.5) ? sender : receiver) = 0;
    auto traffic_class = static_cast<TrafficClass>(draw_index(to_index(kBulk) + 1));
    const std::optional<Role> role = network_.get_settings(sender).role;
    const bool may_command =
        network_.get_settings(receiver).role != Role::kDrone || role == Role::kPost || role == Role::kPilot;
    if (traffic_class == kCommand && !may_command) traffic_class = kVoice;
    SCOPED_TRACE(fmt::format("class {} from {} to {}", to_index(traffic_class), sender, receiver));
    if (traffic_class == kBulk) {
      const auto is_connected = [&] { return network_.is_connected(sender, receiver); };
      EXPECT_LT(network_.report_demand_until(sender, {.waiting_peers = {get_node_name(receiver)}}, kDeliveryTimeout,
                                             is_connected),
                kDeliveryTimeout);
      return;
    }
    const UdpTemplate flow = make_flow(draw_address(sender), draw_address(receiver), traffic_class);
    EXPECT_LT(network_.measure_arrival(sender, flow, receiver, kDeliveryTimeout), kDeliveryTimeout)
        << format_flow(flow.key);
  }

  void expect_multicast(const IpAddress& group) {
    std::vector<std::size_t> members;
    for (std::size_t host = 0; host < host_count_; ++host) {
      if (std::ranges::count(network_.get_settings(host).groups, group, &GroupSettings::address) > 0) {
        members.push_back(host);
      }
    }
    if (members.empty()) return;
    const std::size_t sender = members[draw_index(members.size())];
    const UdpTemplate flow = make_flow(draw_address(sender), group, draw_chance(0.5) ? kVoice : kPosition);
    for (const std::size_t member : members) {
      if (member == sender) continue;
      EXPECT_LT(network_.measure_arrival(sender, flow, member, kDeliveryTimeout), kDeliveryTimeout)
          << format_flow(flow.key) << " at " << member;
    }
  }

  std::string describe_fleet() {
    std::string text = fmt::format("post {}, star {}, mesh", has_post_, is_star_);
    for (const auto& [first, second] : mesh_pairs_) text += fmt::format(" {}-{}", first, second);
    for (std::size_t host = 0; host < host_count_; ++host) {
      const EngineSettings& settings = network_.get_settings(host);
      text += fmt::format("; {}: {} links, {} groups{}", host, settings.links.size(), settings.groups.size(),
                          settings.relays_traffic ? "" : ", no relay");
    }
    return text;
  }

  SeededRandom random_{GetParam()};
  const std::size_t host_count_ = 3 + draw_index(10);
  const bool has_post_ = draw_chance(0.7);
  const bool is_star_ = has_post_ && draw_chance(0.2);  // Each certificate permits only the post as a peer.
  DiscoveryNetwork network_{host_count_, {{"mesh", 3ms, draw_chance(0.5) ? 0.05 : 0}, {"lte", 15ms}}, GetParam()};
  std::set<std::pair<std::size_t, std::size_t>> mesh_pairs_;
  std::set<std::size_t> lte_hosts_{0};
  std::set<std::size_t> parents_{0};  // The fleet is connected through them.
  std::set<std::size_t> gateways_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFleetTest, make_seed_range(30));

TEST_P(RandomFleetTest, ConnectedNodesExchangeEachClass) {
  draw_links();
  draw_settings();
  SCOPED_TRACE(describe_fleet());
  network_.start_engines(kSettleTime);
  for (int round = 0; round < 3; ++round) {
    SCOPED_TRACE(round);
    if (round > 0) apply_random_change();
    for (int count = 0; count < 4; ++count) expect_unicast();
    for (const IpAddress& group : {get_group_address(), kChannel}) expect_multicast(group);
  }
  expect_delivery(network_, 0);
}

}  // namespace
}  // namespace kestrel
