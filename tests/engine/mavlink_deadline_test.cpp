// The deadlines of MAVLink messages of each kind.
#include <fmt/format.h>

#include "../traffic/classifier_fixture.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

constexpr std::uint16_t kMavlinkPort = 14550;
constexpr std::uint32_t kUnknownMessage = 50'001;

class MavlinkDeadlineTest : public testing::Test {
 protected:
  void start_network(std::vector<TestMedium> media, std::uint64_t seed = 1) {
    send_times_.clear();
    ages_.clear();
    network_.emplace(2, std::move(media), seed);
    network_->start_engines();
    network_->observe_delivery = [this](ByteView packet) {
      const ByteView payload = parse_ip_packet(packet).value().payload;
      const auto sent = send_times_.find({payload.begin(), payload.end()});
      if (sent != send_times_.end()) ages_[sent->second.first].push_back(network_->get_time() - sent->second.second);
    };
  }

  void send_message(std::uint16_t port, std::uint32_t id, MavlinkSender sender, std::size_t size = 9) {
    UdpTemplate header = TestFlow{}.make_template();
    header.key.destination_port = port;
    const Bytes frame = make_mavlink_frame(id, sender, network_->make_payload(size));
    send_times_[frame] = {id, network_->get_time()};
    network_->send_packet(0, make_udp_packet(header, frame));
  }

  // Sends each message at 10 Hz, while each host in turn pauses for 1.2 s.
  void expect_deadline(std::uint16_t port, MavlinkSender sender, const std::vector<std::uint32_t>& ids,
                       TrafficClass traffic_class) {
    start_network({make_mesh(), make_lte()});
    for (std::size_t step = 0; step < 100; ++step, network_->run_for(100ms)) {
      if (step % 50 == 20) network_->get_host(step / 50).pause_engine();
      if (step % 50 == 32) network_->get_host(step / 50).resume_engine();
      for (const std::uint32_t id : ids) send_message(port, id, sender);
    }
    for (const std::uint32_t id : ids) {
      ASSERT_GE(ages_[id].size(), 70U) << "message " << id;
      EXPECT_LE(std::ranges::max(ages_[id]), EngineSettings{}.classes[to_index(traffic_class)].deadline)
          << "message " << id;
    }
  }

  // Sends 156 bytes of state at `rate_hz`, beside events at 1 Hz and a position at 5 Hz.
  void expect_events_under_overload(const TestMedium& medium, int rate_hz) {
    SCOPED_TRACE(fmt::format("{} rate_kbit={} rate_hz={}", medium.name, medium.rate_kbit, rate_hz));
    start_network({medium});
    for (int step = 0; step < 40 * rate_hz; ++step, network_->run_for(1'000'000us / rate_hz)) {
      // The rate of a UDP link is measured first.
      if (step == 10 * rate_hz) {
        ages_.clear();
        send_times_.clear();
      }
      for (const std::uint8_t system_id : {1, 2, 3}) send_message(kMavlinkPort, kAttitude, {system_id}, 40);
      if (step % rate_hz == 0) send_message(kMavlinkPort, kHeartbeat, {});
      if (step % rate_hz == 13) send_message(kMavlinkPort, kCommandAck, {});
      if (step % (rate_hz / 5) == 1) send_message(kMavlinkPort, kGlobalPosition, {}, 28);
    }
    network_->run_for(2s);
    EXPECT_EQ(ages_[kHeartbeat].size(), 30U);
    EXPECT_EQ(ages_[kCommandAck].size(), 30U);
    EXPECT_GE(ages_[kGlobalPosition].size(), 25U);
  }

  std::optional<EngineNetwork> network_;
  std::map<Bytes, std::pair<std::uint32_t, Duration>> send_times_;  // With the message id.
  std::map<std::uint32_t, std::vector<Duration>> ages_;             // By message id.
};

TEST_F(MavlinkDeadlineTest, RequestsDelayNoStickInputAndKeepTheirOrderOnAFastLink) {
  for (const TestMedium& medium : {make_radio(), make_mesh()}) {
    SCOPED_TRACE(medium.name);
    start_network({medium});
    for (std::size_t step = 0; step < 1000; ++step, network_->run_for(20ms)) {
      send_message(kMavlinkPort, kManualControl, kGroundStation, 11);
      for (int count = step % 250 == 100 ? 20 : 0; count > 0; --count) {
        send_message(kMavlinkPort, kParamRequestList, kGroundStation, 20);
      }
    }
    network_->run_for(1s);
    EXPECT_EQ(std::ranges::count_if(ages_[kManualControl], [](Duration age) { return age <= 80ms; }), 1000);
    EXPECT_EQ(ages_[kParamRequestList].size(), 80U);
    const PeerStatus status = network_->get_host(0).get_peer_status(1);
    EXPECT_EQ(status.classes[to_index(kCommand)].offered_packets, medium.type == LinkType::kSerial ? 1000U : 1080U);
  }
}

TEST_F(MavlinkDeadlineTest, SignedStickInputDoesNotExpireBehindAMissionItemAndAGap) {
  constexpr MavlinkSender kSignedStation{255, 190, true};
  start_network({make_radio(0.1)});
  for (std::size_t step = 0; step < 6000; ++step, network_->run_for(20ms)) {
    send_message(kMavlinkPort, kManualControl, kSignedStation, 11);
    if (step % 5 == 0) send_message(kMavlinkPort, kMissionItemInt, kSignedStation, 35);
  }
  network_->run_for(2s);
  EXPECT_GE(std::ranges::count_if(ages_[kManualControl], [](Duration age) { return age <= 80ms; }), 6000 * 0.99);
  EXPECT_GE(ages_[kMissionItemInt].size(), 1200 * 0.97);
}

TEST_F(MavlinkDeadlineTest, NoMessageOfAGroundStationIsLateBesideAFastLink) {
  for (const std::uint16_t port : {kMavlinkPort, get_class_port(kCommand)}) {
    expect_deadline(port, kGroundStation, {kHeartbeat, kUnknownMessage, kMissionItemInt, kAttitude}, kCommand);
  }
}

TEST_F(MavlinkDeadlineTest, NoEventOrStateOfAVehicleIsLateBesideAFastLink) {
  expect_deadline(kMavlinkPort, {}, {kHeartbeat, kCommandAck, kAttitude}, kPosition);
}

TEST_F(MavlinkDeadlineTest, ARuleGivesTransfersTheDeadlineOfItsClass) {
  start_network({make_mesh()});
  TestHost& host = network_->get_host(0);
  host.settings.rules.push_back({.traffic_class = kPosition, .destination_ports = {{kMavlinkPort, kMavlinkPort}}});
  host.reload_settings();
  network_->get_host(1).pause_engine();
  for (int step = 0; step < 30; ++step, network_->run_for(100ms)) {
    if (step == 12) network_->get_host(1).resume_engine();
    send_message(kMavlinkPort, kLogData, {});
  }
  ASSERT_GE(ages_[kLogData].size(), 15U);
  EXPECT_LE(std::ranges::max(ages_[kLogData]), 500ms);
}

TEST_F(MavlinkDeadlineTest, ALongRequestUnderARuleCrossesASlowRadio) {
  start_network({{"radio", 10ms, 0, 23, LinkType::kSerial}});
  TestHost& host = network_->get_host(0);
  host.settings.rules.push_back({.traffic_class = kCommand, .destination_ports = {{kMavlinkPort, kMavlinkPort}}});
  host.reload_settings();
  for (int step = 0; step < 10; ++step, network_->run_for(1s)) {
    send_message(kMavlinkPort, kUnknownMessage, kGroundStation, 250);
  }
  EXPECT_EQ(ages_[kUnknownMessage].size(), 10U);
}

TEST_F(MavlinkDeadlineTest, EventsBesideStateSurviveALossySatellite) {
  for (const bool has_radio : {false, true}) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      start_network(has_radio ? std::vector{make_radio(0.1), make_satellite(0.1)} : std::vector{make_satellite(0.1)},
                    seed);
      network_->run_for(3s);
      for (int step = 0; step < 400; ++step, network_->run_for(100ms)) {
        send_message(kMavlinkPort, kAttitude, {});
        if (step % 2 == 0) send_message(kMavlinkPort, kCommandAck, {});
      }
      network_->run_for(2s);
      EXPECT_GE(ages_[kCommandAck].size(), 197U) << "has_radio=" << has_radio << " seed=" << seed;
    }
  }
}

TEST_F(MavlinkDeadlineTest, OverloadByStateKeepsEventsAndRareState) {
  for (const int rate_hz : {50, 100, 250}) {
    expect_events_under_overload(make_radio(), rate_hz);
    expect_events_under_overload({"radio", 10ms, 0, 24, LinkType::kSerial}, rate_hz);
    expect_events_under_overload({"lte", 35ms, 0, 1.28 * rate_hz}, rate_hz);
  }
}

// An open bug; see tests/cases/overload-positions-queue-in-thin-link.sh.
TEST_F(MavlinkDeadlineTest, DISABLED_OverloadOfAThinUdpLinkKeepsEventsAndRareState) {
  for (const int rate_hz : {50, 100, 250}) {
    expect_events_under_overload({"lte", 35ms, 0, 64}, rate_hz);
    expect_events_under_overload({"satellite", 300ms, 0, 1.28 * rate_hz}, rate_hz);
  }
}

TEST_F(MavlinkDeadlineTest, OverloadByDistinctStateKeepsEventsAndFillsTheRadio) {
  constexpr std::uint32_t kAdsbVehicle = 246;
  for (const int rate_hz : {200, 500}) {
    start_network({make_radio()});
    for (int step = 0; step < 30 * rate_hz; ++step, network_->run_for(1'000'000us / rate_hz)) {
      send_message(kMavlinkPort, kAdsbVehicle, {}, 38);
      if (step % rate_hz == 0) send_message(kMavlinkPort, kHeartbeat, {});
    }
    network_->run_for(2s);
    EXPECT_EQ(ages_[kHeartbeat].size(), 30U) << "rate_hz=" << rate_hz;
    EXPECT_GE(ages_[kAdsbVehicle].size() * 50, 30U * 8000 * 3 / 4) << "rate_hz=" << rate_hz;
  }
}

TEST_F(MavlinkDeadlineTest, TransferThatArrivesAfterTheStateBehindItCountsAsDiscarded) {
  start_network({make_satellite(0.1)});
  for (int step = 0; step < 400; ++step, network_->run_for(100ms)) {
    send_message(kMavlinkPort, kAttitude, {});
    send_message(kMavlinkPort, kLogData, {});
  }
  network_->run_for(3s);
  const ClassCounters counters = network_->get_host(0).get_peer_status(1).classes[to_index(kPosition)];
  EXPECT_LE(counters.acknowledged_packets - counters.dropped_packets[to_index(DropReason::kDiscardedByPeer)],
            ages_[kAttitude].size() + ages_[kLogData].size());
}

TEST_F(MavlinkDeadlineTest, HeartbeatInALargeDatagramCrossesARadio) {
  start_network({make_radio()});
  UdpTemplate header = TestFlow{}.make_template();
  header.key.destination_port = kMavlinkPort;
  for (int step = 0; step < 20; ++step, network_->run_for(250ms)) {
    Bytes datagram = make_mavlink_frame(kHeartbeat, {}, network_->make_payload(9));
    while (datagram.size() < 600) {
      datagram = concatenate_bytes({datagram, make_mavlink_frame(kAttitude, {}, Bytes(28))});
    }
    network_->send_packet(0, make_udp_packet(header, datagram));
  }
  EXPECT_EQ(network_->get_host(1).get_peer_status(0).classes[to_index(kPosition)].delivered_packets, 20U);
}

}  // namespace
}  // namespace kestrel
