// A testbed without daemons. A test decides what becomes of each packet and message.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/experiment.hpp"
#include "lab/ipv4.hpp"
#include "lab/scenario_parser.hpp"

namespace kestrel::lab {

inline Topology make_topology(const std::string& text) {
  Result<Scenario> scenario = parse_scenario(text, "test.toml");
  if (!scenario) throw std::invalid_argument(scenario.error().message);
  return build_topology(std::move(*scenario));
}

// Nodes 0 and 1 are the drones and node 2 is the post. All are on the one medium "air".
inline std::string make_scenario_text(std::string_view medium_keys, std::string_view other_keys = {},
                                      int duration_s = 10) {
  return fmt::format(R"(duration_s = {}
    group = [{{ name = "drone", count = 2, media = "air" }}, {{ name = "post", media = "air" }}]
    medium = [{{ name = "air", {} }}]
    {})",
                     duration_s, medium_keys, other_keys);
}

struct LinkDelivery {
  LabTime time;
  NodeIndex node;
  Bytes bytes;
};

class ScriptedTestbed final : public Testbed {
 public:
  explicit ScriptedTestbed(const std::string& text)
      : topology(make_topology(text)), queue(-topology.scenario.settle), experiment(topology, queue, *this) {}

  Metrics run_scenario() { return run_and_report().metrics; }

  Report run_and_report() {
    experiment.start_scenario();
    while (!experiment.is_finished()) queue.run_until(queue.get_next_time());
    return experiment.build_report();
  }

  void schedule_link_bytes(LabTime time, NodeIndex node, const Bytes& bytes) {
    queue.schedule_event(time, [=, this] { experiment.send_link_bytes(node, 0, bytes); });
  }

  // Sends `count` IP packets of `size` bytes on medium 0, one each `interval`.
  void schedule_packets(LabTime time, NodeIndex source, const Endpoint& destination, std::size_t size, int count = 1,
                        Duration interval = {}, std::uint8_t dscp = 0) {
    for (int index = 0; index < count; ++index) {
      schedule_link_bytes(time + index * interval, source,
                          make_udp_packet({get_link_address(0, source), kLinkPort}, destination,
                                          Bytes(size - kIpv4HeaderBytes - kUdpHeaderBytes), index, dscp));
    }
  }

  void schedule_arrival(const Stream& stream, ByteView payload, Duration delay, std::size_t destination_index = 0) {
    queue.schedule_event(queue.get_time() + delay,
                         [this, &stream, destination_index, copy = Bytes(payload.begin(), payload.end())] {
                           experiment.handle_udp_payload(stream, stream.destinations[destination_index],
                                                         stream.source_endpoint, copy, queue.get_time());
                         });
  }

  void deliver_link_bytes(NodeIndex node, LinkIndex /*link*/, ByteView bytes) override {
    deliveries.push_back({queue.get_time(), node, Bytes(bytes.begin(), bytes.end())});
    if (on_delivery) on_delivery(deliveries.back());
  }
  void set_link_plugged(NodeIndex node, LinkIndex /*link*/, bool is_plugged) override {
    host_calls.push_back(fmt::format("{} plugged {}", node, is_plugged));
  }
  void set_port_stalled(NodeIndex node, LinkIndex /*link*/, bool is_stalled) override {
    host_calls.push_back(fmt::format("{} stalled {}", node, is_stalled));
  }
  void apply_host_event(NodeIndex node, const EventSpec& event) override {
    host_calls.push_back(fmt::format("{} running {}", node, event.action == Action::kStart));
  }
  void set_unlisted_nodes(NodeIndex node, const NodeList& unlisted_nodes) override {
    host_calls.push_back(fmt::format("{} unlists [{}]", node, fmt::join(unlisted_nodes, ", ")));
  }
  void send_udp_payload(const Stream& stream, ByteView payload, FramePosition position) override {
    experiment.handle_udp_send(stream, payload, position, queue.get_time());
    on_payload(stream, payload);
  }
  void request_usable_video_rate(const Stream& stream) override { on_rate_request(stream); }
  void submit_bulk_message(const Stream& stream, const std::string& idempotency_key, Bytes body) override {
    on_message(stream, std::stoi(idempotency_key), body);
  }
  void set_tcp_running(const Stream& /*stream*/, bool /*is_running*/) override {}

  Topology topology;
  EventQueue queue;
  Experiment experiment;
  std::vector<LinkDelivery> deliveries;
  std::vector<std::string> host_calls;
  std::function<void(const LinkDelivery&)> on_delivery;
  std::function<void(const Stream&, ByteView)> on_payload;
  std::function<void(const Stream&)> on_rate_request;
  std::function<void(const Stream&, int index, const Bytes&)> on_message;
};

inline constexpr NodeIndex kPost = 2;

inline Endpoint get_endpoint(NodeIndex node) { return {get_link_address(0, node), kLinkPort}; }

inline std::vector<double> list_times_ms(const ScriptedTestbed& testbed) {
  std::vector<double> times;
  times.reserve(testbed.deliveries.size());
  for (const LinkDelivery& delivery : testbed.deliveries) times.push_back(to_milliseconds(delivery.time));
  return times;
}

inline std::vector<int> list_identifications(const ScriptedTestbed& testbed) {
  std::vector<int> values;
  values.reserve(testbed.deliveries.size());
  for (const LinkDelivery& delivery : testbed.deliveries) values.push_back(delivery.bytes[4] << 8 | delivery.bytes[5]);
  return values;
}

inline double count_packets_from(const ScriptedTestbed& testbed, NodeIndex source, LabTime end_time) {
  return static_cast<double>(std::ranges::count_if(testbed.deliveries, [&](const LinkDelivery& delivery) {
    return delivery.time <= end_time && parse_ipv4_packet(delivery.bytes)->source == get_endpoint(source);
  }));
}

}  // namespace kestrel::lab
