// Links whose rate and delay change under real-time traffic. See docs/testing.md for longer runs.
#include <fmt/core.h>

#include "../traffic/packet_builder.hpp"
#include "deadline/reference_delay.hpp"
#include "network_assertions.hpp"
#include "seed_range.hpp"

namespace kestrel {
namespace {

class ChangingLinkRun {
 public:
  explicit ChangingLinkRun(std::uint64_t seed)
      : random_(seed), network_(draw_chance(0.25) ? 3 : 2, draw_media(), seed), initial_media_(network_.media) {}

  void run_checks() {
    run_changes();
    check_recovery();
    EXPECT_THAT(network_.checker.get_violations(), testing::IsEmpty()) << log_;
  }

  void run_changes() {
    network_.judged_frame_size = kMaxClearFrameSize;
    const bool has_group = draw_chance(0.3);
    if (has_group) network_.enable_multicast(0);
    const bool is_metered = draw_chance(0.15);
    for (std::size_t index = 0; index < network_.get_host_count(); ++index) {
      network_.get_host(index).settings.links[0].is_metered = is_metered;
    }
    network_.start_engines(draw_chance(0.5) ? 0s : 3s);
    add_flow(TrafficClass::kCommand, false);
    for (int count = static_cast<int>(draw_uniform(0, 5)); count > 0; --count) {
      add_flow(static_cast<TrafficClass>(random_.draw_integer() % kRealTimeClassCount), has_group);
    }
    for (const Duration end = network_.get_time() + kChangeDuration; network_.get_time() < end;) {
      network_.run_for(from_seconds(draw_uniform(0.2, 4)));
      change_link();
    }
    network_.run_for(3s);
  }

 private:
  static constexpr Duration kChangeDuration = 15s;

  bool draw_chance(double probability) { return random_.draw_uniform() < probability; }
  double draw_uniform(double low, double high) { return low + (high - low) * random_.draw_uniform(); }
  double draw_logarithmic(double low, double high) { return low * std::pow(high / low, random_.draw_uniform()); }

  std::vector<TestMedium> draw_media() {
    std::vector<TestMedium> media;
    for (int count = draw_chance(0.4) ? 2 : 1; count > 0; --count) {
      TestMedium& medium = media.emplace_back(make_mesh(draw_chance(0.3) ? 0 : draw_uniform(0, 0.3)));
      medium.name += std::to_string(count);
      medium.delay = from_seconds(draw_logarithmic(0.002, draw_chance(0.6) ? 0.06 : 0.4));
      medium.asymmetry = draw_chance(0.5) ? 1 : draw_logarithmic(0.67, 1.5);
      medium.jitter = from_seconds(draw_logarithmic(0.0005, 0.03));
      medium.rate_kbit = draw_logarithmic(2000, 50'000);
      medium.buffer_duration = from_seconds(draw_uniform(0.1, 2));
      log_ += fmt::format("{}: loss {:.2f}, delay {} us, asymmetry {:.2f}, jitter {} us, buffer {} us\n", medium.name,
                          medium.loss, medium.delay.count(), medium.asymmetry, medium.jitter.count(),
                          medium.buffer_duration.count());
    }
    return media;
  }

  void add_flow(TrafficClass traffic_class, bool has_group) {
    TestFlow flow{.source = draw_chance(0.7) ? 0U : 1U, .traffic_class = traffic_class, .source_port = ++port_};
    flow.destination =
        (flow.source + 1 + random_.draw_integer() % (network_.get_host_count() - 1)) % network_.get_host_count();
    UdpTemplate header = flow.make_template();
    const bool is_multicast = has_group && traffic_class != TrafficClass::kCommand && draw_chance(0.7);
    if (is_multicast) header.key.destination = get_group_address();
    const auto size =
        static_cast<std::size_t>(draw_logarithmic(20, traffic_class == TrafficClass::kVideo ? 1200 : 200));
    const Duration interval = draw_chance(0.7) ? 20ms : from_seconds(draw_logarithmic(0.02, 1));
    log_ += fmt::format("flow: {} from {} to {}, multicast {}, {} bytes every {} us\n",
                        kClassNames[to_index(traffic_class)], flow.source, flow.destination, is_multicast, size,
                        interval.count());
    for (Duration time = scale_duration(interval, random_.draw_uniform()); time < kChangeDuration; time += interval) {
      network_.schedule_action(
          time, [=, this] { network_.send_packet(flow.source, make_udp_packet(header, network_.make_payload(size))); });
    }
  }

  // The checker judges a link by its present delay, so the delay only rises.
  void change_link() {
    TestMedium& medium = network_.media[random_.draw_integer() % network_.media.size()];
    const double kind = random_.draw_uniform();
    if (kind < 0.7) {
      medium.rate_kbit = draw_logarithmic(64, draw_chance(0.8) ? 600 : 20'000);
    } else if (kind < 0.85) {
      medium.hold_end = std::max(medium.hold_end, network_.get_time() + from_seconds(draw_logarithmic(0.05, 2)));
    } else if (medium.delay < 300ms) {
      medium.delay += from_seconds(draw_logarithmic(0.005, 0.1));
    }
    log_ += fmt::format("at {} us for {} us: {}, {:.0f} kbit/s, delay {} us\n", network_.get_time().count(),
                        std::max(0us, medium.hold_end - network_.get_time()).count(), medium.name, medium.rate_kbit,
                        medium.delay.count());
  }

  // Once the rate has returned, no class is silent.
  void check_recovery() {
    for (std::size_t index = 0; index < initial_media_.size(); ++index) {
      network_.media[index].rate_kbit = initial_media_[index].rate_kbit;
    }
    network_.run_for(3s);
    std::vector<TestFlow> flows(kRealTimeClassCount);
    for (std::size_t index = 0; index < kRealTimeClassCount; ++index) {
      flows[index] = {0, 1, static_cast<TrafficClass>(index), ++port_};
    }
    network_.run_traffic(flows, 30, 50ms, 2s);
    std::array<int, kRealTimeClassCount> counts{};
    network_.observe_delivery = [&](ByteView packet) {
      ++counts.at(parse_ip_packet(packet).value().key.destination_port - get_class_port(TrafficClass::kCommand));
    };
    network_.run_traffic(flows, 30, 50ms, 2s);
    EXPECT_THAT(counts, testing::Each(testing::Ge(20))) << log_;
  }

  std::string log_;
  SeededRandom random_;
  EngineNetwork network_;
  std::vector<TestMedium> initial_media_;
  std::uint16_t port_ = 2000;
};

class ChangingLinkTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ChangingLinkTest, NoPacketIsLateAndNoClassStaysSilent) { ChangingLinkRun(GetParam()).run_checks(); }

INSTANTIATE_TEST_SUITE_P(Seeds, ChangingLinkTest, make_seed_range(100), testing::PrintToStringParamName());
// A silence behind a queue, a step behind a full buffer, a gap that spans broadcasts, a barely slow path, a
// queue of broadcasts as a step, a shared queue as a private one, and a small rise as a dip.
INSTANTIATE_TEST_SUITE_P(PastFailures, ChangingLinkTest,
                         testing::Values(137, 526, 555, 10450, 11068, 11162, 20226, 20434, 1000065, 5001253, 5001996,
                                         5000460, 5000743, 6000833, 6001089),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel
