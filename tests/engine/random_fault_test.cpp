// Random links, policies, traffic and faults. See docs/testing.md for longer runs.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "../traffic/packet_builder.hpp"
#include "engine_network.hpp"
#include "seed_range.hpp"

namespace kestrel {
namespace {

class RandomRun {
 public:
  explicit RandomRun(std::uint64_t seed) : random_(seed), network_(draw_index(4) == 0 ? 3 : 2, draw_media(), seed) {}

  void run_checks() {
    configure_hosts();
    for (std::size_t count = 1 + draw_index(10); count > 0; --count) add_flow();
    network_.start_engines(0s);
    while (network_.get_time() < kFaultDuration) {
      network_.run_for(draw_duration(2500ms));
      start_fault();
    }
    // Every fault ends by itself, and every channel must then complete.
    for (int second = 0; second < 20 || (second < 600 && !are_channels_complete()); ++second) network_.run_for(1s);
    check_every_class_flows();
    EXPECT_THAT(network_.checker.get_violations(), testing::IsEmpty()) << describe_run();
    EXPECT_TRUE(are_channels_complete()) << describe_run();
  }

 private:
  static constexpr Duration kFaultDuration = 15s;

  std::size_t draw_index(std::size_t count) { return random_.draw_integer() % count; }
  Duration draw_duration(Duration limit) { return scale_duration(limit, random_.draw_uniform()); }
  template <typename Value>
  Value draw_value(std::initializer_list<Value> values) {
    return values.begin()[draw_index(values.size())];
  }

  std::vector<TestMedium> draw_media() {
    std::vector<TestMedium> media;
    for (std::size_t count = 1 + draw_index(4); count > 0; --count) {
      TestMedium& medium = media.emplace_back(draw_value({make_radio(), make_mesh(), make_lte(), make_satellite()}));
      medium.name += std::to_string(count);
      medium.loss = draw_value({0.0, 0.02, 0.1, 0.3});
      medium.asymmetry = draw_value({1.0, 1.0, 0.5, 2.0});
      if (medium.type == LinkType::kSerial) continue;
      medium.rate_kbit = draw_value({medium.rate_kbit, medium.rate_kbit, 500.0});
      medium.jitter = draw_value<Duration>({0ms, 0ms, 3ms, 20ms});
      medium.duplication = draw_value({0.0, 0.0, 0.1});
      medium.mtu = draw_value<std::size_t>({1500, 1500, 1280, 576, 9000});
      medium.path_mtu = draw_value<std::size_t>({SIZE_MAX, SIZE_MAX, SIZE_MAX, 1000});
      medium.is_ipv6 = draw_index(4) == 0;
    }
    return media;
  }

  [[nodiscard]] bool has_udp_medium() const {
    return std::ranges::count(network_.media, LinkType::kUdp, &TestMedium::type) > 0;
  }

  void configure_hosts() {
    const bool has_udp = has_udp_medium();
    channel_size_ = has_udp ? draw_value({0, 20'000, 300'000}) : draw_value({0, 5000});
    connected_count_ = has_udp ? network_.get_host_count() : 2;
    has_group_ = network_.media[0].type == LinkType::kUdp && draw_index(3) == 0;
    if (has_group_) network_.enable_multicast(0);
    for (std::size_t index = 0; index < network_.get_host_count(); ++index) {
      TestHost& host = network_.get_host(index);
      host.drift = draw_value({-200e-6, 0.0, 200e-6});
      host.settings.rekey_interval = draw_value<Duration>({2s, 600s});
      for (ClassSettings& settings : host.settings.classes) {
        if (draw_index(2) == 0) settings.policy = static_cast<Policy>(draw_index(kPolicyNames.size()));
        settings.survives_link_loss = draw_index(8) == 0;
      }
      for (LinkSettings& link : host.settings.links) link.is_metered = draw_index(8) == 0;
      host.set_channel_size(channel_size_);
    }
  }

  void add_flow() {
    TestFlow flow{.source = draw_index(network_.get_host_count()),
                  .traffic_class = static_cast<TrafficClass>(draw_index(7) % 5),
                  .source_port = ++port_,
                  .is_ipv6 = draw_index(4) == 0};
    flow.destination = (flow.source + 1 + draw_index(network_.get_host_count() - 1)) % network_.get_host_count();
    UdpTemplate udp_template = flow.make_template();
    if (has_group_ && !flow.is_ipv6 && draw_index(2) == 0) udp_template.key.destination = get_group_address();
    const auto max_size = draw_value<std::size_t>({4, 30, 300, kMaxTunMtu - 48});
    const auto max_interval = draw_value<Duration>({20ms, 40ms, 200ms, 3s});
    const auto max_burst = draw_value<std::size_t>({1, 1, 1, 12});
    for (Duration time{}; time < kFaultDuration + 2s; time += draw_duration(max_interval)) {
      network_.schedule_action(time, [=, this]() mutable {
        for (std::size_t count = 1 + draw_index(max_burst); count > 0; --count) {
          // A packet that differs from its flow's template is sent uncompressed.
          udp_template.hop_limit = draw_index(16) == 0 ? 63 : 64;
          network_.send_packet(flow.source,
                               make_udp_packet(udp_template, network_.make_payload(4 + draw_index(max_size - 3))));
        }
      });
    }
  }

  void start_fault() {
    const Duration duration = draw_duration(draw_value<Duration>({100ms, 1s, 5s}));
    TestMedium& medium = network_.media[draw_index(network_.media.size())];
    TestHost& host = network_.get_host(draw_index(network_.get_host_count()));
    const std::size_t kind = draw_index(8);
    fault_log_ += fmt::format("at {} us for {} us: fault {}, {}, {}\n", network_.get_time().count(), duration.count(),
                              kind, medium.name, host.settings.name);
    switch (kind) {
      case 0:
        medium.hold_end = std::max(medium.hold_end, network_.get_time() + duration);
        return;
      case 1:
        host.pause_engine();
        return network_.schedule_action(duration, [&] { host.resume_engine(); });
      case 2:
        host.stop_engine();
        return network_.schedule_action(duration, [&] { host.start_engine(); });
      case 3:
        return remove_link(host, medium.name, duration);
      case 4:
        medium.is_up[draw_index(2)] = false;
        break;
      default:
        medium.is_up = {false, false};
    }
    network_.schedule_action(duration, [&] { medium.is_up = {true, true}; });
  }

  void remove_link(TestHost& host, const std::string& name, Duration duration) {
    if (host.settings.links.size() < network_.media.size()) return;
    network_.schedule_action(duration, [&host, settings = host.settings] {
      host.settings = settings;
      host.reload_settings();
    });
    host.remove_link(name);
  }

  // A light flow of each class between each connected pair must deliver nine tenths of its packets if no medium loses
  // any. Otherwise a third, which even a policy without repairs far exceeds.
  void check_every_class_flows() {
    constexpr std::size_t kPacketCount = 40;
    constexpr Duration kInterval = 250ms;
    std::vector<TestFlow> flows;
    for (std::size_t source = 0; source < connected_count_; ++source) {
      for (std::size_t destination = 0; destination < connected_count_; ++destination) {
        for (std::size_t index = 0; index <= kRealTimeClassCount && source != destination; ++index) {
          if (index == to_index(TrafficClass::kVideo) && !has_udp_medium()) continue;  // No radio carries video.
          flows.push_back({source, destination, static_cast<TrafficClass>(index), ++port_});
        }
      }
    }
    std::map<std::uint16_t, std::size_t> delivered_counts;  // By source port.
    network_.observe_delivery = [&](ByteView packet) {
      ++delivered_counts[parse_ip_packet(packet).value().key.source_port];
    };
    network_.run_traffic(flows, 20, kInterval, kPacketCount * kInterval);
    network_.run_for(3s);
    network_.observe_delivery = [](ByteView) {};
    const bool is_lossless = std::ranges::max(network_.media, {}, &TestMedium::loss).loss == 0;
    for (const TestFlow& flow : flows) {
      EXPECT_GE(delivered_counts[flow.source_port], is_lossless ? kPacketCount * 9 / 10 : kPacketCount / 3)
          << kClassNames[to_index(flow.traffic_class)] << " from node " << flow.source << " to " << flow.destination
          << '\n'
          << describe_run();
    }
  }

  bool are_channels_complete() {
    for (std::size_t index = 0; index < connected_count_; ++index) {
      const auto& channels = network_.get_host(index).channels;
      const auto is_complete = [&](const auto& entry) { return entry.second.received_bytes == channel_size_; };
      if (channels.size() + 1 != connected_count_ || !std::ranges::all_of(channels, is_complete)) return false;
    }
    return true;
  }

  std::string describe_run() {
    std::string text = fault_log_;
    for (const TestMedium& medium : network_.media) {
      text +=
          fmt::format("{}: loss {}, {} kbit/s, asymmetry {}, jitter {} us, MTU {}\n", medium.name, medium.loss,
                      medium.rate_kbit, medium.asymmetry, medium.jitter.count(), std::min(medium.mtu, medium.path_mtu));
    }
    for (std::size_t index = 0; index < network_.get_host_count(); ++index) {
      const TestHost& host = network_.get_host(index);
      text += get_node_name(index) + ":";
      for (const ClassSettings& settings : host.settings.classes) {
        text += fmt::format(" {}", kPolicyNames[to_index(settings.policy)]);
      }
      for (const LinkSettings& link : host.settings.links) text += link.is_metered ? ", metered " + link.name : "";
      for (const auto& [peer, channel] : host.channels) {
        text += fmt::format("; node-{}: {} sent, {} received", peer, channel.sent_bytes, channel.received_bytes);
      }
      text += "\n";
    }
    return text;
  }

  std::string fault_log_;
  SeededRandom random_;
  EngineNetwork network_;
  std::uint64_t channel_size_ = 0;
  std::size_t connected_count_ = 0;
  std::uint16_t port_ = 2000;
  bool has_group_ = false;
};

class RandomFaultTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomFaultTest, DeliversOnceInOrderOnTimeAndIntact) { RandomRun(GetParam()).run_checks(); }

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, make_seed_range(40), testing::PrintToStringParamName());
// A queue that stands when a node restarts, and a sender that stops after it has reported a failure.
INSTANTIATE_TEST_SUITE_P(PastFailures, RandomFaultTest, testing::Values(485, 1125, 5000735, 5000759, 5000847, 5000899),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel
