// Engines on broadcast media in virtual time, for tests of relays, multicast and changing paths.
#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>

#include "../traffic/packet_builder.hpp"
#include "crypto/keys.hpp"
#include "sharded_engine.hpp"

namespace kestrel {

// Every node has the links "link0" and "link1", and every other node as a peer on both. All clocks differ.
class FieldNetwork {
 public:
  static constexpr std::uint16_t kPort = 7470;
  static constexpr std::uint16_t kAlternatePort = 50000;
  static constexpr std::size_t kLinkCount = 2;
  // Destination ports that select a class.
  static constexpr std::uint16_t kCommandPort = 100;
  static constexpr std::uint16_t kVoicePort = 101;
  static constexpr std::uint16_t kPositionPort = 102;
  static constexpr std::uint16_t kVideoPort = 103;
  static constexpr std::uint16_t kDefaultPort = 104;

  struct Datagram {
    std::size_t link = 0;
    std::size_t source = 0;
    std::size_t destination = 0;
    std::uint16_t source_port = 0;
    std::uint16_t destination_port = 0;
    bool is_broadcast = false;
    Bytes bytes;
  };

  struct Arrival {
    std::uint32_t number = 0;
    Duration age{};
    std::size_t size = 0;
  };

  struct Host final : ShardedOutput {
    Host(FieldNetwork& owner, std::size_t host_index) : network(owner), index(host_index), random(host_index + 1) {}

    void send_datagram(LinkId link, const Endpoint& destination, ByteView datagram,
                       TrafficClass /*traffic_class*/) override {
      network.transmit_datagram(index, to_index(link), kPort, destination, datagram);
    }
    void send_alternate_datagram(LinkId link, const Endpoint& destination, ByteView datagram,
                                 TrafficClass /*traffic_class*/) override {
      network.transmit_datagram(index, to_index(link), kAlternatePort, destination, datagram);
    }
    bool send_serial_frame(LinkId /*link*/, ByteView /*frame*/) override { return false; }
    void deliver_packet(ByteView packet, TimePoint /*expiry_time*/) override {
      ByteReader reader(parse_ip_packet(packet)->payload);
      const auto number = static_cast<std::uint32_t>(reader.read_integer(4));
      arrivals.push_back({number, network.time_ - network.send_times_.at(number), packet.size()});
    }
    [[nodiscard]] TimePoint get_now() const { return TimePoint(network.time_ + 1000s * (index + 1)); }

    FieldNetwork& network;
    std::size_t index;
    SeededRandom random;
    EngineSettings settings;
    std::optional<ShardedEngine> engine;
    std::vector<Arrival> arrivals;
  };

  explicit FieldNetwork(std::size_t node_count) {
    for (std::size_t index = 0; index < node_count; ++index) {
      Host& host = hosts.emplace_back(*this, index);
      host.settings.name = fmt::format("node{}", index);
      host.settings.private_key = generate_private_key(host.random);
    }
    for (Host& host : hosts) configure_host(host);
  }

  static std::string get_address(std::size_t node) { return fmt::format("10.99.0.{}", node + 1); }

  void start_node(std::size_t node) {
    Host& host = hosts[node];
    host.engine.emplace(host.settings, host, nullptr, host.random, host.get_now());
    for (std::size_t link = 0; link < kLinkCount; ++link) {
      host.engine->set_link_state(static_cast<LinkId>(link), true, 1500, host.get_now());
    }
  }

  void start_nodes() {
    for (const Host& host : hosts) start_node(host.index);
    run_for(5s);
  }

  void remove_peer(std::size_t node, std::size_t peer) {
    Host& host = hosts[node];
    std::erase_if(host.settings.peers,
                  [&](const PeerSettings& other) { return other.name == hosts[peer].settings.name; });
    if (host.engine) host.engine->update_settings(host.settings, host.get_now());
  }

  void run_for(Duration duration) {
    for (const Duration end = time_ + duration; time_ < end; time_ += 1ms) {
      while (!in_flight_.empty() && in_flight_.begin()->first <= time_) {
        receive_datagram(in_flight_.extract(in_flight_.begin()).mapped());
      }
      for (Host& host : hosts) {
        if (host.engine) host.engine->process_timeouts(host.get_now());
      }
    }
  }

  // Packets are numbered in the order of these calls.
  void send_packet(std::size_t source, const std::string& destination, std::uint16_t port, std::size_t size = 40) {
    send_packet({source}, make_template(get_address(source) + ":9", fmt::format("{}:{}", destination, port)), size);
  }

  // Each running node of `gateways` reads the same packet, as from a LAN that they share.
  void send_packet(const std::vector<std::size_t>& gateways, const UdpTemplate& flow, std::size_t size) {
    Bytes payload = encode_integer(send_times_.size(), 4);
    payload.resize(size);
    send_times_.push_back(time_);
    for (const std::size_t gateway : gateways) {
      Host& host = hosts[gateway];
      if (host.engine) host.engine->handle_host_packet(make_udp_packet(flow, payload), host.get_now(), host.get_now());
    }
  }

  // Sends `count` packets at 50 Hz, after clearing every host's arrivals, and waits for the last one.
  void send_stream(std::size_t source, const std::string& destination, std::uint16_t port, std::size_t count,
                   std::size_t size = 40) {
    for (Host& host : hosts) host.arrivals.clear();
    for (std::size_t index = 0; index < count; ++index) {
      send_packet(source, destination, port, size);
      run_for(20ms);
    }
    run_for(500ms);
  }

  // Expects at least `min_count` arrivals, each once, in order and within `deadline`.
  void expect_arrivals(std::size_t node, std::size_t min_count, Duration deadline) const {
    const std::vector<Arrival>& arrivals = hosts[node].arrivals;
    EXPECT_GE(arrivals.size(), min_count) << "at node " << node;
    EXPECT_EQ(std::ranges::adjacent_find(arrivals, std::greater_equal(), &Arrival::number), arrivals.end());
    for (const Arrival& arrival : arrivals) EXPECT_LE(arrival.age, deadline) << "packet " << arrival.number;
  }

  [[nodiscard]] std::vector<PathStatus> list_paths(std::size_t node, std::size_t peer) const {
    const Host& host = hosts[node];
    return host.engine->get_peer_status(*host.engine->find_peer(hosts[peer].settings.name), host.get_now())->paths;
  }

  // Delivers a datagram at once, whatever `get_delay` says.
  void receive_datagram(const Datagram& datagram) {
    Host& host = hosts[datagram.destination];
    if (!host.engine) return;
    host.engine->handle_datagram(static_cast<LinkId>(datagram.link),
                                 make_endpoint(datagram.link, datagram.source, datagram.source_port), datagram.bytes,
                                 host.get_now(), host.get_now(), datagram.destination_port == kAlternatePort);
  }

  std::deque<Host> hosts;
  // Returns nothing if the datagram is lost. Called for each receiver of a broadcast.
  std::function<std::optional<Duration>(const Datagram&)> get_delay;
  double loss = 0;

 private:
  static constexpr std::size_t kBroadcastIndex = 254;

  static Endpoint make_endpoint(std::size_t link, std::size_t node, std::uint16_t port = kPort) {
    return {*parse_address(fmt::format("10.{}.0.{}", link, node + 1)), port};
  }

  void configure_host(Host& host) {
    EngineSettings& settings = host.settings;
    settings.links = {{.name = "link0", .broadcast_endpoint = make_endpoint(0, kBroadcastIndex)}, {.name = "link1"}};
    for (std::uint16_t port = kCommandPort; port <= kDefaultPort; ++port) {
      settings.rules.push_back(
          {.traffic_class = static_cast<TrafficClass>(port - kCommandPort), .destination_ports = {{port, port}}});
    }
    for (const Host& other : hosts) {
      if (other.index == host.index) continue;
      settings.peers.push_back({other.settings.name,
                                derive_public_key(other.settings.private_key),
                                {*parse_prefix(get_address(other.index))},
                                {{"link0", make_endpoint(0, other.index)}, {"link1", make_endpoint(1, other.index)}}});
    }
  }

  void transmit_datagram(std::size_t source, std::size_t link, std::uint16_t port, const Endpoint& destination,
                         ByteView bytes) {
    const std::size_t target = destination.address.bytes[3] - 1;
    for (const Host& host : hosts) {
      if (host.index == source || (target != host.index && target != kBroadcastIndex)) continue;
      Datagram datagram{
          link, source, host.index, port, destination.port, target == kBroadcastIndex, {bytes.begin(), bytes.end()}};
      const std::optional<Duration> delay = get_delay(datagram);
      if (delay && random_.draw_uniform() >= loss) in_flight_.emplace(time_ + *delay, std::move(datagram));
    }
  }

  Duration time_{};
  std::multimap<Duration, Datagram> in_flight_;
  std::vector<Duration> send_times_;
  SeededRandom random_{1};
};

inline std::optional<Duration> delay_if(bool is_heard, Duration delay = 10ms) {
  return is_heard ? std::optional(delay) : std::nullopt;
}

}  // namespace kestrel
