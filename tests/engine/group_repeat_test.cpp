// The deadline of group packets that a gateway repeats, beside the paths from their origin.
#include <gtest/gtest.h>

#include "field_network.hpp"

namespace kestrel {
namespace {

constexpr auto kGroup = "239.2.3.1";
constexpr std::size_t kGateway = 0;
constexpr std::size_t kTalker = 1;
constexpr std::size_t kListener = 2;

class GroupRepeatTest : public testing::Test {
 protected:
  // `get_delay` receives the link, and the lower and the higher index of the two nodes.
  void start_nodes(std::function<std::optional<Duration>(std::size_t, std::size_t, std::size_t)> get_delay,
                   bool is_metered) {
    network_.emplace(4);
    for (FieldNetwork::Host& host : network_->hosts) {
      host.settings.groups = {{*parse_address(kGroup)}};
      for (LinkSettings& link : host.settings.links) link.is_metered = is_metered && host.index != kGateway;
    }
    network_->get_delay = [get_delay = std::move(get_delay)](const FieldNetwork::Datagram& datagram) {
      const auto [low, high] = std::minmax(datagram.source, datagram.destination);
      return datagram.is_broadcast ? std::nullopt : get_delay(datagram.link, low, high);
    };
    network_->start_nodes();
    network_->run_for(10s);
  }

  void send_speech(std::size_t count) { network_->send_stream(kTalker, kGroup, FieldNetwork::kVoicePort, count); }

  std::optional<FieldNetwork> network_;
};

// Link 0 is fast, and link 1 is a satellite link to the gateway.
TEST_F(GroupRepeatTest, SpeechFollowsAFallbackThatPrecededIt) {
  for (const bool has_direct_path : {false, true}) {
    for (const Duration silence : {1s, 3s, 10s}) {
      SCOPED_TRACE(fmt::format("direct path: {}, silence: {} s", has_direct_path, silence / 1s));
      bool is_cut = false;
      start_nodes(
          [&](std::size_t link, std::size_t low, std::size_t high) -> std::optional<Duration> {
            if (link == 1) return delay_if(low == kGateway && high != kListener, 300ms);
            if (low == kTalker && high == kListener) return delay_if(has_direct_path && !is_cut, 30ms);
            if (low != kGateway) return std::nullopt;
            return high == kTalker ? delay_if(!is_cut, 25ms) : delay_if(high == kListener, 5ms);
          },
          has_direct_path);
      send_speech(100);
      network_->expect_arrivals(kListener, 98, 150ms);
      network_->run_for(5s);
      is_cut = true;
      network_->run_for(silence);
      send_speech(100);
      const std::size_t gateway_count = network_->hosts[kGateway].arrivals.size();
      EXPECT_GE(gateway_count, 70);
      network_->expect_arrivals(kListener, gateway_count - 2, 800ms);
    }
  }
}

TEST_F(GroupRepeatTest, TheStatusCoversTheAgeOfForwardedSpeech) {
  for (const Duration hop_delay : {100ms, 300ms, 370ms}) {
    SCOPED_TRACE(fmt::format("twice {} ms", hop_delay / 1ms));
    start_nodes([&](std::size_t link, std::size_t low,
                    std::size_t /*high*/) { return delay_if(link == 0 && low == kGateway, hop_delay); },
                false);
    send_speech(200);
    const FieldNetwork::Host& listener = network_->hosts[kListener];
    const auto status = listener.engine->get_peer_status(*listener.engine->find_peer("node1"), listener.get_now());
    const std::optional<Duration> guaranteed_age = status->guaranteed_ages[to_index(TrafficClass::kVoice)];
    ASSERT_TRUE(guaranteed_age);
    network_->expect_arrivals(kListener, 100, std::min<Duration>(*guaranteed_age, 800ms));
  }
}

TEST_F(GroupRepeatTest, AListenerGetsItsOwnCopiesIfTheDetourIsTooLong) {
  for (const auto& [direct_delay, hop_delay] : {std::pair(85ms, 62ms), {90ms, 70ms}, {105ms, 80ms}}) {
    SCOPED_TRACE(fmt::format("{} ms, or twice {} ms", direct_delay / 1ms, hop_delay / 1ms));
    start_nodes([&](std::size_t link, std::size_t low,
                    std::size_t /*high*/) { return delay_if(link == 0, low == kGateway ? hop_delay : direct_delay); },
                false);
    send_speech(50);
    send_speech(1000);
    network_->expect_arrivals(kListener, 1000, 150ms);
  }
}

// By its round trip the listener is farther from the talker than the gateway is.
TEST_F(GroupRepeatTest, AListenerWithASlowWayBackGetsItsOwnCopies) {
  network_.emplace(3);
  for (FieldNetwork::Host& host : network_->hosts) host.settings.groups = {{*parse_address(kGroup)}};
  const std::array<Duration, 3> uplink_delays = {25ms, 0ms, 350ms};
  const std::array<Duration, 3> downlink_delays = {210ms, 0ms, 25ms};
  network_->get_delay = [&](const FieldNetwork::Datagram& datagram) {
    const bool has_talker = datagram.source == kTalker || datagram.destination == kTalker;
    const Duration satellite_delay = has_talker ? 300ms : 600ms;
    return delay_if(
        !datagram.is_broadcast,
        datagram.link == 1 ? satellite_delay : uplink_delays[datagram.source] + downlink_delays[datagram.destination]);
  };
  network_->start_nodes();
  network_->run_for(10s);
  send_speech(100);
  network_->expect_arrivals(kListener, 50, 150ms);
  send_speech(500);
  network_->expect_arrivals(kListener, 500, 150ms);
}

TEST_F(GroupRepeatTest, AListenerRefusesARepeatedCommand) {
  start_nodes(
      [](std::size_t link, std::size_t low, std::size_t /*high*/) { return delay_if(link == 0 && low == kGateway); },
      true);
  send_speech(50);
  network_->expect_arrivals(kListener, 45, 150ms);
  FieldNetwork::Host& talker = network_->hosts[kTalker];
  talker.settings.rules[0].traffic_class = TrafficClass::kVoice;
  talker.engine->update_settings(talker.settings, talker.get_now());
  network_->send_stream(kTalker, kGroup, FieldNetwork::kCommandPort, 10);
  network_->expect_arrivals(kGateway, 10, 150ms);
  EXPECT_TRUE(network_->hosts[kListener].arrivals.empty());
}

}  // namespace
}  // namespace kestrel
