// Group voice on idle links whose two directions differ, and change. See docs/testing.md for longer runs.
#include <gmock/gmock.h>

#include "field_network.hpp"
#include "seed_range.hpp"

namespace kestrel {
namespace {

constexpr auto kGroup = "239.2.3.1";
constexpr Duration kPacketInterval = 20ms;
constexpr Duration kDeadline = 150ms;
constexpr Duration kMaxDeadline = 800ms;
constexpr Duration kMaxFastDelay = kDeadline * 3 / 4;
// What the deadline adds to the best link's delay even beyond kMaxDeadline, for the copies of a packet.
constexpr Duration kMinRepairWindow = 80ms;
constexpr Duration kPhaseDuration = 6s;
constexpr Duration kMaxRecoveryTime = 3500ms;
constexpr std::size_t kPhaseCount = 3;
constexpr std::size_t kPhasePacketCount = kPhaseDuration / kPacketInterval;
constexpr std::size_t kCellularLink = 0;
constexpr std::size_t kSatelliteLink = 1;
constexpr Duration kNoDelay = 1h;  // Of a direction that is down.

// Each link is an access network, to which node 0 is wired. One direction of one node changes in each later phase.
class GroupAsymmetryRun {
 public:
  explicit GroupAsymmetryRun(std::uint64_t seed) : random_(seed), network_(3 + draw_index(3)) {
    jitter_ = draw_duration(0ms, 10ms);
    network_.loss = draw_chance(0.5) ? 0 : 0.05 * random_.draw_uniform();
    talker_ = draw_index(network_.hosts.size());
    draw_phases();
    const bool is_metered = draw_chance(0.2);
    for (FieldNetwork::Host& host : network_.hosts) {
      host.settings.groups = {{*parse_address(kGroup)}};
      for (LinkSettings& link : host.settings.links) link.is_metered = is_metered && host.index != 0;
    }
    network_.get_delay = [this](const FieldNetwork::Datagram& datagram) {
      const Duration delay = get_delay(phase_, datagram.link, datagram.source, datagram.destination);
      return delay_if(!datagram.is_broadcast && delay < kNoDelay, delay + draw_duration(0ms, jitter_));
    };
    log_ += fmt::format("talker {}, jitter {} ms, loss {:.2f}, metered {}\n", talker_, jitter_ / 1ms, network_.loss,
                        is_metered);
  }

  void run_checks() {
    network_.start_nodes();
    network_.run_for(5s);
    for (std::size_t index = 0; index < kPhaseCount * kPhasePacketCount; ++index) {
      phase_ = index / kPhasePacketCount;
      network_.send_packet(talker_, kGroup, FieldNetwork::kVoicePort);
      network_.run_for(kPacketInterval);
    }
    network_.run_for(2s);
    std::size_t arrival_count = 0;
    for (std::size_t member = 0; member < network_.hosts.size(); ++member) {
      if (member == talker_) continue;
      check_ages(member);
      check_continuity(member);
      arrival_count += network_.hosts[member].arrivals.size();
    }
    EXPECT_GE(arrival_count, (network_.hosts.size() - 1) * kPhaseCount * kPhasePacketCount * 3 / 4) << log_;
  }

 private:
  struct AccessDelays {
    Duration uplink{};
    Duration downlink{};
  };
  using Phase = std::vector<std::array<AccessDelays, FieldNetwork::kLinkCount>>;  // By node.

  bool draw_chance(double probability) { return random_.draw_uniform() < probability; }
  std::size_t draw_index(std::size_t count) { return random_.draw_integer() % count; }
  Duration draw_duration(Duration low, Duration high) {
    return low + scale_duration(high - low, random_.draw_uniform());
  }
  Duration draw_cellular_delay() { return draw_chance(0.6) ? draw_duration(5ms, 55ms) : draw_duration(55ms, 600ms); }

  void draw_phases() {
    Phase phase(network_.hosts.size());
    for (std::size_t node = 1; node < phase.size(); ++node) {
      phase[node][kCellularLink] = draw_chance(0.2) ? AccessDelays{kNoDelay, kNoDelay}
                                                    : AccessDelays{draw_cellular_delay(), draw_cellular_delay()};
      phase[node][kSatelliteLink] = {draw_duration(270ms, 320ms), draw_duration(270ms, 320ms)};
    }
    while (phases_.size() < kPhaseCount) {
      phases_.push_back(phase);
      for (std::size_t node = 1; node < phase.size(); ++node) {
        const AccessDelays& delays = phase[node][kCellularLink];
        log_ += fmt::format("node {}: up {} ms, down {} ms; ", node, delays.uplink / 1ms, delays.downlink / 1ms);
      }
      log_ += "\n";
      AccessDelays& delays = phase[1 + draw_index(phase.size() - 1)][kCellularLink];
      if (draw_chance(0.2)) {
        delays = {kNoDelay, kNoDelay};
      } else if (delays.uplink == kNoDelay) {
        delays = {draw_cellular_delay(), draw_cellular_delay()};
      } else {
        (draw_chance(0.5) ? delays.uplink : delays.downlink) = draw_cellular_delay();
      }
    }
  }

  [[nodiscard]] Duration get_delay(std::size_t phase, std::size_t link, std::size_t source,
                                   std::size_t destination) const {
    return phases_[phase][source][link].uplink + phases_[phase][destination][link].downlink;
  }

  // Includes the jitter, and the time step of FieldNetwork.
  [[nodiscard]] Duration get_best_delay(std::size_t phase, std::size_t member) const {
    return jitter_ + 1ms +
           std::min(get_delay(phase, kCellularLink, talker_, member),
                    get_delay(phase, kSatelliteLink, talker_, member));
  }

  // Returns the highest delay of the best link in the phases that overlap the times from `start` to `end`.
  [[nodiscard]] Duration get_worst_delay(std::size_t member, Duration start, Duration end) const {
    const auto get_phase = [](Duration time) {
      return static_cast<std::size_t>(std::clamp<std::int64_t>(time / kPhaseDuration, 0, kPhaseCount - 1));
    };
    return std::max(get_best_delay(get_phase(start), member), get_best_delay(get_phase(end), member));
  }

  void check_ages(std::size_t member) const {
    const std::vector<FieldNetwork::Arrival>& arrivals = network_.hosts[member].arrivals;
    EXPECT_EQ(std::ranges::adjacent_find(arrivals, std::greater_equal(), &FieldNetwork::Arrival::number),
              arrivals.end());
    std::vector<std::string> late_packets;
    for (const FieldNetwork::Arrival& arrival : arrivals) {
      const Duration send_time = arrival.number * kPacketInterval;
      const bool is_fast = get_worst_delay(member, send_time - 1s, send_time + kDeadline) <= kMaxFastDelay;
      const Duration slow_delay = get_worst_delay(member, send_time - 1s, send_time + kMaxDeadline);
      const Duration limit = is_fast ? kDeadline : std::max(kMaxDeadline, slow_delay + kMinRepairWindow);
      if (arrival.age <= limit) continue;
      late_packets.push_back(fmt::format("at {} ms: {} of {} ms", send_time / 1ms, arrival.age / 1ms, limit / 1ms));
    }
    EXPECT_TRUE(late_packets.empty()) << late_packets.size() << " late packets at node " << member << ", from "
                                      << late_packets.front() << " to " << late_packets.back() << "\n"
                                      << log_;
  }

  // The satellite can always carry the speech within kMaxDeadline. A phase's last packets meet the next change. In 3%
  // of the runs, a path still loses part of its packets this long after a change, and as often with unicast speech.
  void check_continuity(std::size_t member) const {
    constexpr std::size_t kFirstIndex = kMaxRecoveryTime / kPacketInterval;
    constexpr std::size_t kEndIndex = (kPhaseDuration - kMaxDeadline) / kPacketInterval;
    std::array<std::size_t, kPhaseCount> counts{};
    for (const FieldNetwork::Arrival& arrival : network_.hosts[member].arrivals) {
      const std::size_t index = arrival.number % kPhasePacketCount;
      if (index >= kFirstIndex && index < kEndIndex) ++counts[arrival.number / kPhasePacketCount];
    }
    EXPECT_THAT(counts, testing::Each(testing::Ge((kEndIndex - kFirstIndex) / 4)))
        << "blackout at node " << member << "\n"
        << log_;
  }

  SeededRandom random_;
  FieldNetwork network_;
  std::vector<Phase> phases_;
  std::size_t phase_ = 0;
  std::size_t talker_ = 0;
  Duration jitter_{};
  std::string log_;
};

class GroupAsymmetryTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(GroupAsymmetryTest, NoPacketIsLateAndSpeechRecovers) { GroupAsymmetryRun(GetParam()).run_checks(); }

INSTANTIATE_TEST_SUITE_P(Seeds, GroupAsymmetryTest, make_seed_range(90), testing::PrintToStringParamName());
// A new route that is slower than the satellite, on the last hop.
INSTANTIATE_TEST_SUITE_P(PastFailures, GroupAsymmetryTest, testing::Values(5000188, 5001107),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel
