// FleetNodes that exchange messages in virtual time, over connections that a test makes and breaks.
#pragma once

#include <gtest/gtest.h>

#include "crypto/keys.hpp"
#include "engine/engine.hpp"
#include "fleet/fleet_node.hpp"
#include "fleet/signature.hpp"
#include "memory_storage.hpp"

namespace kestrel {

class FleetNetwork {
 public:
  static constexpr Duration kSampleInterval = 500ms;
  static constexpr WallTime kStartWallTime = 1'800'000'000'000;

  class Host final : public FleetOutput {
   public:
    Host(FleetNetwork& network, std::size_t index) : network_(network), index_(index) {}

    void send_message(const std::string& peer, Bytes message) override {
      EXPECT_LE(message.size(), kMaxMessageSize);
      ++sent_count;
      sent_bytes += message.size();
      const std::size_t receiver = std::stoul(peer.substr(1));
      if (!network_.is_connected(index_, receiver) || network_.random.draw_uniform() < network_.loss_ratio) return;
      network_.messages_.push_back({network_.now + network_.delay, index_, receiver, std::move(message)});
    }

    // Only the rosters that create_roster made count as signed.
    Result<std::shared_ptr<const Roster>> parse_roster(std::string text, const Key& operator_key) override {
      const auto entry = network_.rosters_.find(text);
      if (entry == network_.rosters_.end() || entry->second->operator_key != operator_key) {
        return make_error("not signed");
      }
      return entry->second;
    }

    void apply_roster(std::shared_ptr<const Roster> roster) override {
      was_roster_stored_first = storage.read_file(kRosterFileName) == roster->text;
      applied_roster = std::move(roster);
    }

    void apply_controls(const FleetControls& new_controls) override { controls = new_controls; }

    [[nodiscard]] const NodeView& find_view(std::string_view name) const {
      return *std::ranges::find(node->get_status()->nodes, name, &NodeView::name);
    }

    FleetSettings settings;
    MemoryStorage storage;
    std::optional<FleetNode> node;
    FleetSample sample;  // The network sets the times, and whether each peer is connected.
    std::shared_ptr<const Roster> applied_roster;
    bool was_roster_stored_first = false;
    FleetControls controls;
    std::size_t sent_count = 0;
    std::size_t sent_bytes = 0;

   private:
    FleetNetwork& network_;
    std::size_t index_;
  };

  explicit FleetNetwork(std::size_t node_count, std::uint64_t seed = 1) : random(seed) {
    for (std::size_t index = 0; index < node_count; ++index) {
      Host& host = hosts.emplace_back(*this, index);
      host.settings = {get_name(index), generate_private_key(random), operator_keys_.signing_key.get_public_key()};
      public_keys_.push_back(derive_public_key(host.settings.private_key));
      host.sample.engine = {.name = get_name(index), .links = {{.name = "mesh", .is_up = true}}};
      sample_times_.push_back(now + scale_duration(kSampleInterval, random.draw_uniform()));
      start_node(index);
    }
  }

  static std::string get_name(std::size_t index) { return "n" + std::to_string(index); }

  void add_peers(std::size_t left, std::size_t right) {
    if (left == right || !peer_pairs_.insert(std::minmax(left, right)).second) return;
    for (const auto& [from, to] : {std::pair(left, right), std::pair(right, left)}) {
      hosts[from].sample.engine.peers.push_back(
          {.name = get_name(to), .silence = 0s, .paths = {{.link_name = "mesh", .state = PathState::kAlive}}});
    }
  }

  PeerStatus& get_peer_status(std::size_t index, std::size_t peer) {
    return *std::ranges::find(hosts[index].sample.engine.peers, get_name(peer), &PeerStatus::name);
  }

  void set_blocked(std::size_t left, std::size_t right, bool is_blocked) {
    if (is_blocked) {
      blocked_pairs_.insert(std::minmax(left, right));
    } else {
      blocked_pairs_.erase(std::minmax(left, right));
    }
  }

  [[nodiscard]] bool is_connected(std::size_t left, std::size_t right) const {
    return hosts[left].node && hosts[right].node && peer_pairs_.contains(std::minmax(left, right)) &&
           !blocked_pairs_.contains(std::minmax(left, right));
  }

  // Starts from the host's disk, as the daemon does.
  void start_node(std::size_t index) {
    Host& host = hosts[index];
    FleetSettings settings = host.settings;
    settings.roster = host.parse_roster(host.storage.read_file(kRosterFileName), settings.operator_key.value_or(Key{}))
                          .value_or(nullptr);
    host.applied_roster = settings.roster;
    host.controls = {};
    host.node.emplace(settings, host, host.storage, now, get_wall_time());
  }

  // Its text has 64 random bytes for each node, which is about what a real one compresses to, and 200 that
  // differ from the other rosters'.
  std::shared_ptr<const Roster> create_roster(std::uint64_t version, const std::set<std::size_t>& operators = {},
                                              std::set<Key> revoked_keys = {}) {
    Roster roster{.version = version,
                  .operator_key = operator_keys_.signing_key.get_public_key(),
                  .agreement_key = derive_public_key(operator_keys_.agreement_key.bytes),
                  .revoked_keys = std::move(revoked_keys)};
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      RosterNode& node = roster.nodes.emplace_back(RosterNode{get_name(index), public_keys_[index]});
      node.is_operator = operators.contains(index);
      if (!node.is_operator) continue;
      node.signing_key = derive_node_signing_key(operator_keys_.agreement_key.bytes, node.public_key)->get_public_key();
    }
    Bytes bytes(200 + 64 * hosts.size());
    SeededRandom(1).fill_bytes(bytes);
    random.fill_bytes(std::span(bytes).first(200));
    roster.text = to_text(bytes);
    return rosters_[roster.text] = std::make_shared<const Roster>(roster);
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms) {
      for (; !messages_.empty() && messages_.front().time <= now; messages_.pop_front()) {
        const Message message = messages_.front();
        if (!is_connected(message.sender, message.receiver)) continue;
        hosts[message.receiver].node->advance_time(now, get_wall_time());
        hosts[message.receiver].node->handle_message(get_name(message.sender), message.bytes);
      }
      for (std::size_t index = 0; index < hosts.size(); ++index) {
        if (now >= sample_times_[index]) add_sample(index);
      }
    }
  }

  // Returns how long it took until `predicate` held for every running host, or `timeout`.
  template <typename Predicate>
  Duration run_until(Duration timeout, Predicate predicate) {
    const TimePoint start_time = now;
    while (now - start_time < timeout &&
           !std::ranges::all_of(hosts, [&](const Host& host) { return !host.node || predicate(host); })) {
      run_for(10ms);
    }
    return now - start_time;
  }

  Duration run_until_applied(const std::shared_ptr<const Roster>& roster, Duration timeout = 120s) {
    return run_until(timeout, [&](const Host& host) { return host.applied_roster == roster; });
  }

  // Resets the counts.
  std::size_t take_sent_count() {
    std::size_t count = 0;
    for (Host& host : hosts) count += std::exchange(host.sent_count, 0);
    return count;
  }

  [[nodiscard]] WallTime get_wall_time() const { return kStartWallTime + now.time_since_epoch() / 1ms; }

  SeededRandom random;
  TimePoint now;
  Duration delay = 40ms;
  double loss_ratio = 0;  // Of whole messages, after the engine's resends.
  std::function<void(std::size_t index)> update_sample;
  std::deque<Host> hosts;

 private:
  struct Message {
    TimePoint time;
    std::size_t sender = 0;
    std::size_t receiver = 0;
    Bytes bytes;
  };

  void add_sample(std::size_t index) {
    sample_times_[index] += kSampleInterval;
    Host& host = hosts[index];
    if (!host.node) return;
    if (update_sample) update_sample(index);
    for (PeerStatus& peer : host.sample.engine.peers) {
      peer.is_connected = is_connected(index, std::stoul(peer.name.substr(1)));
    }
    host.sample.time = now;
    host.sample.wall_time = get_wall_time();
    host.node->add_sample(host.sample);
  }

  OperatorKeys operator_keys_{Key{7}};
  std::vector<Key> public_keys_;
  std::vector<TimePoint> sample_times_;
  std::set<std::pair<std::size_t, std::size_t>> peer_pairs_;
  std::set<std::pair<std::size_t, std::size_t>> blocked_pairs_;
  std::map<std::string, std::shared_ptr<const Roster>> rosters_;
  std::deque<Message> messages_;
};

}  // namespace kestrel
