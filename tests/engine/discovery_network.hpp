// A CertifiedNetwork in the layouts in which nodes do not meet by themselves.
#pragma once

#include "../traffic/packet_builder.hpp"
#include "bulk/status.hpp"
#include "certified_network.hpp"

namespace kestrel {

inline bool is_chain_hop(const WireFrame& frame) {
  return frame.source + 1 == frame.destination || frame.destination + 1 == frame.source;
}

class DiscoveryNetwork : public CertifiedNetwork {
 public:
  using CertifiedNetwork::CertifiedNetwork;

  void set_idle_peer_count(std::size_t count) {
    for (std::size_t host = 0; host < get_host_count(); ++host) get_settings(host).idle_peer_count = count;
  }
  void set_metered(std::size_t medium) {
    for (std::size_t host = 0; host < get_host_count(); ++host) get_settings(host).links[medium].is_metered = true;
  }
  // Each node hears only the previous and the next one, and seeks few others.
  void arrange_chain() {
    filter_frame = is_chain_hop;
    set_idle_peer_count(2);
  }
  // As in a cellular fleet of more than idle_peer_count nodes, each vehicle connects to the post alone.
  void arrange_star() {
    add_post(0);
    set_idle_peer_count(0);
  }

  // Signs a later certificate for `host`, with `edit` applied to the fields of its present one.
  void renew_certificate(std::size_t host, const std::function<void(Certificate&)>& edit) {
    Certificate fields = *get_settings(host).certificate;
    ++fields.serial;
    edit(fields);
    set_certificate(host, fields);
  }
  void add_prefix(std::size_t host, std::string_view prefix) {
    renew_certificate(host, [&](Certificate& fields) { fields.member.prefixes.push_back(*parse_prefix(prefix)); });
  }
  void replace_key(std::size_t host) {
    get_settings(host).private_key = generate_private_key(random);
    renew_certificate(host, [&](Certificate& fields) {
      fields.member.public_key = derive_public_key(get_settings(host).private_key);
    });
  }

  // Starts the engine again with its certificates. The endpoints that it had learned are of no use.
  void restart_without_endpoints(std::size_t index) {
    TestHost& host = get_host(index);
    RegistryChange change;
    for (const PeerEntry& peer : host.get_engine().list_peer_entries()) change.additions.push_back(peer.certificate);
    host.start_engine();
    host.get_engine().apply_registry_change(change, host.get_time());
  }

  // Reports `demand` on `host` until `is_done` returns true. Returns the elapsed time, which is at most `timeout`.
  Duration report_demand_until(
      std::size_t host, const ConnectionDemand& demand, Duration timeout,
      const std::function<bool()>& is_done = [] { return false; }) {
    const Duration start_time = get_time();
    while (get_time() - start_time < timeout && !is_done()) {
      get_host(host).get_engine().report_demand(demand, get_host(host).get_time());
      run_for(kBacklogReportInterval);
    }
    return get_time() - start_time;
  }

  // Sends ten packets a second from `sender`, until `receiver` has delivered one. Returns the elapsed time, which is at
  // most `timeout`.
  Duration measure_arrival(std::size_t sender, const UdpTemplate& flow, std::size_t receiver, Duration timeout) {
    const auto count_packets = [&] {
      std::uint64_t count = 0;
      for (const ClassCounters& counters : get_host(receiver).get_engine().get_node_status().classes) {
        count += counters.delivered_packets;
      }
      return count;
    };
    run_for(1s);  // Earlier packets arrive.
    const std::uint64_t initial_count = count_packets();
    const Duration start_time = get_time();
    while (get_time() - start_time < timeout && count_packets() == initial_count) {
      send_packet(sender, make_udp_packet(flow, make_payload(40)));
      run_for(100ms);
    }
    return get_time() - start_time;
  }
};

inline UdpTemplate make_flow(const IpAddress& source, const IpAddress& destination, TrafficClass traffic_class) {
  UdpTemplate flow = TestFlow{.traffic_class = traffic_class}.make_template();
  flow.key.source = source;
  flow.key.destination = destination;
  return flow;
}

inline UdpTemplate make_group_voice(std::size_t talker, const IpAddress& group = get_group_address()) {
  return make_flow(get_node_address(talker, group.is_ipv6), group, TrafficClass::kVoice);
}

}  // namespace kestrel
