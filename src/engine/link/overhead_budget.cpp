#include "engine/link/overhead_budget.hpp"

#include <numeric>

#include "base/averages.hpp"

namespace kestrel {
namespace {

struct TurnLimit {
  double medium_rate;  // Turns a second, for a medium whose nodes all have as many peers as this one.
  Duration min_interval;
  Duration max_interval;
  double burst_count;
  double multipoint_share;  // Of the channel's rate, for one node.
};

// Indexed by OverheadPurpose. A turn is one frame and its answer, so 100 turns a second take about 4% of a Wi-Fi
// channel. min_interval also spreads the key agreements, of which an initiation takes about 0.2 ms.
constexpr std::array<TurnLimit, 9> kTurnLimits = {{
    {4000, 2ms, 5ms, 16, 0.5},
    {2000, 2ms, 20ms, 16, 0.25},
    {1000, 2ms, 50ms, 8, 0.25},
    {500, 2ms, 100ms, 8, 0.1},
    {200, 2ms, 250ms, 4, 0.1},
    {1000, 5ms, 250ms, 1, 0.03},
    {100, 5ms, 1s, 2, 0.008},
    {50, 5ms, 2s, 4, 0.008},
    {100, 5ms, 1s, 2, 0.008},
}};

// The turns that follow a handshake: the first probes of both ends, and their multicast subscriptions.
constexpr double kTurnsPerConnection = 6;
constexpr double kTurnsPerGroupExchange = 12;
constexpr double kMinNeighborCount = 3;
constexpr double kMaxContactSlowdown = 8;
// Positions and elastic data may address every peer at once, so their queues pay this share of those turns too.
constexpr double kDataConnectionShare = 0.4;
// The rates hold at this queue delay, and are inversely proportional to it within the limits below.
constexpr double kNominalQueueDelay = 0.002;
constexpr double kMaxSlowdown = 4;
constexpr double kCongestedQueueDelay = 0.012;
// Limits the weight of one sample.
constexpr double kMaxQueueDelay = 0.05;
// First contacts and waits of data end, so they may use a medium that has room. With many peers a node has few turns,
// and measures the queue too rarely to go faster safely.
constexpr double kMaxSpeedup = 5;
constexpr double kMaxSpeedupPeerCount = 250;

constexpr double kMultipointTurnBytes = 125;
constexpr double kMultipointBudgetShare = 0.035;
constexpr double kMaxChannelDebtSeconds = 10;
// A channel that is busy with data still gives each node a turn this often.
constexpr Duration kMaxMultipointInterval = 30s;

}  // namespace

OverheadPurpose get_overhead_purpose(TrafficClass waiting_class) {
  if (waiting_class == TrafficClass::kCommand) return OverheadPurpose::kCommand;
  if (waiting_class == TrafficClass::kPosition) return OverheadPurpose::kPosition;
  return is_real_time(waiting_class) ? OverheadPurpose::kMedia : OverheadPurpose::kElastic;
}

OverheadBudget::OverheadBudget(NodeContext& node, const LinkSettings& settings, const LinkStatus& statistics,
                               const AirtimeBudget& airtime, const std::function<void(PeerId)>& run_peer)
    : node_(node),
      settings_(settings),
      statistics_(statistics),
      airtime_(airtime),
      run_peer_(run_peer),
      timer_(node.timers, [this] { serve_queues(); }),
      queue_delay_(kNominalQueueDelay),
      channel_time_(node.now) {}

Duration OverheadBudget::get_turn_interval(OverheadPurpose purpose) const {
  const TurnLimit& limit = kTurnLimits[to_index(purpose)];
  if (settings_.is_multipoint) {
    return from_seconds(kMultipointTurnBytes / (limit.multipoint_share * 125 * settings_.rate_kbit));
  }
  // The shards divide the turns of the node, but each has its own thread for key agreements.
  const auto shard_count = static_cast<double>(settings_.type == LinkType::kUdp ? node_.shards.count : 1);
  const auto peer_count = static_cast<double>(get_peer_count()) * shard_count;
  const double min_factor = purpose <= OverheadPurpose::kFirstContact
                                ? std::clamp(peer_count / kMaxSpeedupPeerCount, 1 / kMaxSpeedup, 1.0)
                                : 1;
  double factor = std::clamp(queue_delay_ / kNominalQueueDelay, min_factor, kMaxSlowdown);
  // A quarter of the rates still fills a mesh of 1 Mbit/s, and nothing waits for an idle peer.
  if (purpose >= OverheadPurpose::kFirstContact) factor *= std::max(1.0, queue_delay_ / kCongestedQueueDelay);
  const Duration interval = from_seconds(
      std::max(peer_count, purpose == OverheadPurpose::kKeepalive ? static_cast<double>(remote_peer_count_) : 0) /
      limit.medium_rate);
  return std::max(limit.min_interval, scale_duration(std::min(interval, limit.max_interval), factor * shard_count));
}

double OverheadBudget::get_connection_cost() const {
  return kTurnsPerConnection + (node_.settings.groups.empty() ? 0 : kTurnsPerGroupExchange);
}

void OverheadBudget::charge_turns(OverheadPurpose purpose, double turn_count) {
  Queue& queue = queues_[to_index(purpose)];
  const Duration interval = get_turn_interval(purpose);
  const double credit = kTurnLimits[to_index(purpose)].burst_count - 1;
  queue.ready_time = std::max(queue.ready_time, node_.now - scale_duration(interval, credit)) +
                     scale_duration(interval, turn_count * (0.5 + node_.jitter.draw_uniform()));
}

// The nodes of a multipoint radio may have one peer each, but all hear the channel's load.
bool OverheadBudget::is_turn_due(OverheadPurpose purpose) {
  Queue& queue = queues_[to_index(purpose)];
  // Nodes that start together must not take their first turns together.
  if (queue.ready_time == kDistantPast && purpose >= OverheadPurpose::kFirstContact && get_peer_count() > 1) {
    const double turn_count = purpose == OverheadPurpose::kFirstContact ? get_connection_cost() : 1;
    queue.ready_time = node_.now + scale_duration(get_turn_interval(purpose), turn_count * node_.jitter.draw_uniform());
  }
  if (purpose > OverheadPurpose::kMedia) {
    queue.ready_time =
        std::max(queue.ready_time, airtime_.get_ready_time({FrameKind::kHandshake, TrafficClass::kVideo}, node_.now));
  }
  if (queue.ready_time > node_.now) return false;
  if (!settings_.is_multipoint || purpose <= OverheadPurpose::kFirstContact) return true;
  const double rate = kMultipointBudgetShare * 125 * settings_.rate_kbit;
  const std::uint64_t byte_count =
      std::accumulate(statistics_.sent_bytes.begin(), statistics_.sent_bytes.end(), statistics_.received_bytes);
  channel_debt_ += static_cast<double>(byte_count - std::exchange(channel_bytes_, byte_count)) -
                   rate * to_seconds(node_.now - std::exchange(channel_time_, node_.now));
  channel_debt_ = std::clamp(channel_debt_, -rate, rate * kMaxChannelDebtSeconds);
  if (channel_debt_ <= 0 || node_.now - queue.turn_time >= kMaxMultipointInterval) return true;
  charge_turns(purpose, 1);
  return false;
}

bool OverheadBudget::is_congested() const {
  if (const OverheadBudget* first_hop = find_first_hop_ ? find_first_hop_() : nullptr) return first_hop->is_congested();
  return !settings_.is_multipoint && get_peer_count() > 1 &&
         (queue_delay_ > kCongestedQueueDelay ||
          (airtime_.is_limited(node_.now) && airtime_.get_load().has_several_talkers(node_.now)));
}

bool OverheadBudget::try_acquire_turn(OverheadPurpose purpose) {
  if (!is_turn_due(purpose)) return false;
  charge_turns(purpose, 1);
  queues_[to_index(purpose)].turn_time = node_.now;
  return true;
}

// On a refusal, postpones the queue of `purpose` to about the first hop's next turn.
bool OverheadBudget::acquire_first_hop(OverheadPurpose purpose) {
  OverheadBudget* first_hop = find_first_hop_ ? find_first_hop_() : nullptr;
  if (first_hop == nullptr || (purpose <= OverheadPurpose::kMedia && !first_hop->is_congested())) return true;
  const OverheadPurpose hop_purpose = purpose == OverheadPurpose::kCommand       ? purpose
                                      : purpose < OverheadPurpose::kFirstContact ? OverheadPurpose::kRelayedData
                                                                                 : OverheadPurpose::kRelayedIdle;
  if (first_hop->try_acquire_turn(hop_purpose)) return true;
  queues_[to_index(purpose)].ready_time =
      node_.now + scale_duration(first_hop->get_turn_interval(hop_purpose), 0.5 + node_.jitter.draw_uniform());
  return false;
}

bool OverheadBudget::acquire_turn(PeerId peer, OverheadPurpose purpose) {
  Queue& queue = queues_[to_index(purpose)];
  bool& is_waiting = waiting_purposes_[peer][to_index(purpose)];
  const bool is_granted = granted_turn_ == std::pair(peer, purpose);
  if (is_granted) granted_turn_.reset();
  if ((is_granted || (queue.peers.empty() && is_turn_due(purpose))) && acquire_first_hop(purpose)) {
    charge_turns(purpose, 1);
    queue.turn_time = node_.now;
    return true;
  }
  if (std::exchange(is_waiting, true)) return false;
  queue.peers.push_back(peer);
  // All nodes list their peers in one order, and must not all contact the same one first.
  if (purpose == OverheadPurpose::kFirstContact) {
    std::swap(queue.peers.back(), queue.peers[node_.jitter.draw_integer() % queue.peers.size()]);
  }
  timer_.schedule(std::max(queue.ready_time, node_.now + 1us));
  return false;
}

void OverheadBudget::serve_queues() {
  for (std::size_t index = 0; index < kPurposeCount; ++index) {
    const auto purpose = static_cast<OverheadPurpose>(index);
    Queue& queue = queues_[index];
    for (std::size_t count = queue.peers.size(); count > 0 && is_turn_due(purpose); --count) {
      const PeerId peer = queue.peers.front();
      queue.peers.pop_front();
      const auto entry = waiting_purposes_.find(peer);
      if (entry == waiting_purposes_.end()) continue;
      entry->second[index] = false;
      granted_turn_ = {peer, purpose};
      run_peer_(peer);
      granted_turn_.reset();
    }
    if (!queue.peers.empty()) timer_.schedule(std::max(queue.ready_time, node_.now + 1us));
  }
}

void OverheadBudget::charge_connection() {
  // A few sessions with neighbors give routes to all others, and the trees need none.
  const double slowdown =
      node_.connects_on_demand() ? std::clamp(++connection_count_ / kMinNeighborCount, 1.0, kMaxContactSlowdown) : 1;
  charge_turns(OverheadPurpose::kFirstContact, slowdown * get_connection_cost());
  for (const OverheadPurpose purpose : {OverheadPurpose::kPosition, OverheadPurpose::kElastic}) {
    charge_turns(purpose, get_connection_cost() * kDataConnectionShare);
  }
}

void OverheadBudget::add_first_round_trip(Duration round_trip) {
  // The first one is its own minimum, and says nothing.
  if (min_round_trip_ != Duration::max()) add_queue_delay(std::max(0us, round_trip - min_round_trip_) / 2);
  min_round_trip_ = std::min(min_round_trip_, round_trip);
}

void OverheadBudget::add_queue_delay(Duration queue_delay) {
  update_average(queue_delay_, std::min(to_seconds(queue_delay), kMaxQueueDelay), 0.3);
}

}  // namespace kestrel
