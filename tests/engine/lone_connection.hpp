// The state of one connection without an engine, for tests of its parts.
#pragma once

#include "engine/connection/connection_state.hpp"

namespace kestrel {

class LoneConnection final : EngineOutput, DeliveryHandler {
 public:
  LoneConnection() {
    state.clock.add_inbound_sample(10ms, node.now);
    state.clock.add_outbound_sample(10ms, node.now);
  }

  [[nodiscard]] std::uint64_t get_delivered_count(TrafficClass traffic_class) const {
    return counters[to_index(traffic_class)].delivered_packets;
  }

  SeededRandom random{1};
  NodeContext node{{}, *this, nullptr, *this, random, TimePoint{1h}};
  std::string peer_name = "peer";
  std::array<ClassCounters, kClassCount> counters{};
  ConnectionState state{node, PeerId{}, peer_name, counters, node.now};
  std::size_t datagram_count = 0;

 private:
  void send_datagram(LinkId /*link*/, const Endpoint& /*destination*/, ByteView /*datagram*/,
                     TrafficClass /*traffic_class*/) override {
    ++datagram_count;
  }
  bool send_serial_frame(LinkId /*link*/, ByteView /*frame*/) override { return true; }
  void deliver_packet(ByteView /*packet*/, TimePoint /*expiry_time*/) override {}
  std::optional<DropReason> handle_ip_packet(const Delivery& /*delivery*/) override { return std::nullopt; }
  void handle_service_packet(Service /*service*/, const Delivery& /*delivery*/) override {}
  void handle_relay_record(PeerId /*peer*/, std::uint8_t /*return_path_id*/, const RelayRecord& /*record*/,
                           TimePoint /*receive_time*/) override {}
  void handle_extension(PeerId /*peer*/, const Extension& /*extension*/) override {}
};

}  // namespace kestrel
