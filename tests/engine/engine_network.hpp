// Real engines in virtual time. Unlike the simulator, it lets a test forge packets and frames and reload settings.
#pragma once

#include <algorithm>
#include <deque>

#include "delivery_checker.hpp"
#include "test_host.hpp"
#include "traffic/udp_template.hpp"

namespace kestrel {

// A UDP medium joins all nodes. A serial one joins nodes 0 and 1.
struct TestMedium {
  std::string name;
  Duration delay = 10ms;
  double loss = 0;
  double rate_kbit = 50'000;  // Of each sender.
  LinkType type = LinkType::kUdp;
  double asymmetry = 1;  // Multiplies the delay toward a node of lower index.
  Duration jitter{};     // Reorders datagrams.
  double duplication = 0;
  std::size_t mtu = 1500;
  std::size_t path_mtu = SIZE_MAX;  // Larger datagrams are lost.
  bool is_ipv6 = false;
  // Index 0 is the direction toward a node of higher index.
  std::array<bool, 2> is_up = {true, true};
  Duration hold_end{};               // Nothing arrives before this time.
  Duration buffer_duration = 200ms;  // Of each sender.
};

inline TestMedium make_radio(double loss = 0) { return {"radio", 10ms, loss, 64, LinkType::kSerial}; }
inline TestMedium make_mesh(double loss = 0) { return {"mesh", 20ms, loss}; }
inline TestMedium make_lte(double loss = 0) { return {"lte", 35ms, loss, 20'000}; }
inline TestMedium make_satellite(double loss = 0) { return {"satellite", 300ms, loss, 2000}; }

struct TestFlow {
  std::size_t source = 0;
  std::size_t destination = 1;
  TrafficClass traffic_class = TrafficClass::kCommand;
  std::uint16_t source_port = 2000;
  bool is_ipv6 = false;

  [[nodiscard]] UdpTemplate make_template() const;
};

struct WireFrame {
  std::size_t medium = 0;
  std::size_t source = 0;
  std::size_t destination = 0;
  Bytes bytes;  // On a serial medium, encoded.
};

// The rules of every node give this destination port, of any protocol, to `traffic_class`.
constexpr std::uint16_t get_class_port(TrafficClass traffic_class) { return 1000 + to_index(traffic_class); }
std::string get_node_name(std::size_t index);
// Node N has 10.0.0.N+1 and ::N+1.
IpAddress get_node_address(std::size_t index, bool is_ipv6);
IpAddress get_group_address();

class EngineNetwork {
 public:
  // Every node is a peer of every other one on every medium. No engine is started.
  EngineNetwork(std::size_t host_count, std::vector<TestMedium> initial_media, std::uint64_t seed = 1);

  [[nodiscard]] Duration get_time() const { return time_; }
  [[nodiscard]] std::size_t get_host_count() const { return hosts_.size(); }
  [[nodiscard]] TestHost& get_host(std::size_t index) { return hosts_.at(index); }
  [[nodiscard]] Endpoint get_endpoint(std::size_t medium, std::size_t host) const;

  // Makes every node a member of get_group_address(). Call before the engines start.
  void enable_multicast(std::size_t broadcast_medium);
  // Starts all engines, and lets them connect and measure their paths.
  void start_engines(Duration settle_time = 3s);
  void run_for(Duration duration);
  void schedule_action(Duration delay, std::function<void()> action) {
    actions_.emplace(time_ + delay, std::move(action));
  }

  // Returns bytes that start with the low bytes of a counter.
  Bytes make_payload(std::size_t size);
  void send_packet(std::size_t host, const Bytes& packet);
  void send_udp_packet(const TestFlow& flow, std::size_t payload_size);
  // Sends one packet of each flow in each `interval`.
  void run_traffic(const std::vector<TestFlow>& flows, std::size_t payload_size, Duration interval, Duration duration);

  // Passes `frame` to its destination now, whatever the state of the medium.
  void inject_frame(const WireFrame& frame);

  // For hosts.
  void send_datagram(std::size_t medium, std::size_t source, const Endpoint& destination, ByteView datagram);
  void send_serial_bytes(std::size_t medium, std::size_t source, ByteView bytes);
  void check_delivery(std::size_t host, ByteView packet);

  std::vector<TestMedium> media;
  SeededRandom random;
  DeliveryChecker checker;
  // Sees each frame that a host sends, and returns false to drop it.
  std::function<bool(const WireFrame&)> filter_frame = [](const WireFrame&) { return true; };
  std::function<void(ByteView)> observe_delivery = [](ByteView) {};
  // A medium is fast only if it is so with the transmission time of this many bytes.
  std::size_t judged_frame_size = 0;
  // What comes from this node's addresses is not checked.
  std::optional<std::size_t> faulty_index;

 private:
  struct Interval {
    Duration start;
    Duration end;
  };

  // One direction of a medium between two hosts.
  struct ArrivalLog {
    Duration arrival_time{};
    bool has_overflowed = false;     // A full queue has dropped a frame since `arrival_time`.
    std::vector<Interval> silences;  // Gaps between arrivals in which a full queue dropped a frame.
  };

  void transmit_frame(WireFrame frame);
  void record_outages(Duration end);
  [[nodiscard]] bool is_silenced_by_overflow(const ArrivalLog& log, Duration deadline, Duration send_time) const;
  [[nodiscard]] double get_min_rate_kbit(std::size_t medium, Duration start_time) const;
  // The delay plus jitter, or nothing unless the medium worked in this direction from 1 s before `send_time` until the
  // deadline.
  [[nodiscard]] std::optional<Duration> find_working_delay(std::size_t medium, std::size_t source, std::size_t host,
                                                           Duration deadline, Duration send_time) const;
  // Whether a medium was fast in the packet's direction, and any medium worked in the other.
  [[nodiscard]] bool has_fast_medium(std::size_t source, std::size_t host, TrafficClass traffic_class,
                                     Duration send_time) const;

  Duration time_{};
  std::multimap<Duration, std::function<void()>> actions_;
  std::map<std::pair<std::size_t, std::size_t>, Duration> busy_times_;  // By medium and sender.
  std::vector<std::array<std::vector<Interval>, 2>> outages_;  // By medium, and by direction as in TestMedium::is_up.
  std::vector<std::vector<std::pair<Duration, double>>> rate_logs_;  // By medium: the end and the value of each rate.
  std::map<std::array<std::size_t, 3>, ArrivalLog> arrival_logs_;    // By medium, source and destination.
  std::uint64_t payload_count_ = 0;
  std::deque<TestHost> hosts_;
};

}  // namespace kestrel
