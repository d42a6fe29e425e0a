// An EngineNetwork whose nodes have certificates and no configured peer.
#pragma once

#include "crypto/keys.hpp"
#include "network_assertions.hpp"

namespace kestrel {

inline SigningKey make_signing_key(std::uint8_t seed) { return SigningKey(SecretKey{{seed}}); }

class CertifiedNetwork : public EngineNetwork {
 public:
  // Every node has the role kCrew. Each UDP medium carries broadcasts.
  CertifiedNetwork(std::size_t host_count, std::vector<TestMedium> initial_media, std::uint64_t seed = 1)
      : EngineNetwork(host_count, std::move(initial_media), seed) {
    for (std::size_t host = 0; host < host_count; ++host) {
      EngineSettings& settings = get_settings(host);
      configured_peers.push_back(std::exchange(settings.peers, {}));
      settings.trust_store = std::make_shared<const TrustStore>(std::vector{Authority{signing_key.get_public_key()}});
      set_certificate(host, make_fields(host));
      for (std::size_t medium = 0; medium < media.size(); ++medium) {
        if (media[medium].type == LinkType::kUdp) settings.links[medium].broadcast_endpoint = get_endpoint(medium, 254);
      }
    }
  }

  EngineSettings& get_settings(std::size_t host) { return get_host(host).settings; }

  Certificate make_fields(std::size_t host, Role role = Role::kCrew) {
    return {.member = {get_node_name(host),
                       derive_public_key(get_settings(host).private_key),
                       {{get_node_address(host, false), 32}, {get_node_address(host, true), 128}},
                       role},
            .serial = 1};
  }

  void set_certificate(std::size_t host, const Certificate& fields) { set_certificate(host, fields, signing_key); }
  void set_certificate(std::size_t host, const Certificate& fields, const SigningKey& key) {
    get_settings(host).certificate = sign_certificate(fields, key).value();
    get_settings(host).role = fields.member.role;
  }

  // Makes node 0 a post, which is all that the others know of `medium`.
  void add_post(std::size_t medium) {
    set_certificate(0, make_fields(0, Role::kPost));
    for (std::size_t host = 0; host < get_host_count(); ++host) {
      get_settings(host).links[medium].broadcast_endpoint.reset();
      if (host > 0) get_settings(host).links[medium].post_endpoints = {get_endpoint(medium, 0)};
    }
  }

  bool has_peer(std::size_t host, std::size_t peer) {
    return get_host(host).get_engine().find_peer(get_node_name(peer)).has_value();
  }
  bool is_connected(std::size_t host, std::size_t peer) {
    return has_peer(host, peer) && get_host(host).get_peer_status(peer).is_connected;
  }
  std::size_t count_live_paths(std::size_t host, std::size_t peer, std::string_view link_name) {
    if (!has_peer(host, peer)) return 0;
    return std::ranges::count_if(get_host(host).get_peer_status(peer).paths, [&](const PathStatus& path) {
      return path.link_name.starts_with(link_name) && path.state == PathState::kAlive;
    });
  }

  // Sends 20 packets a second, and returns the time until the first arrives, or `timeout`.
  Duration measure_first_delivery(const TestFlow& flow, Duration timeout = 10s) {
    const Duration start_time = get_time();
    const std::size_t delivered_count = checker.get_delivered_count();
    while (get_time() - start_time < timeout && checker.get_delivered_count() == delivered_count) {
      run_traffic({flow}, 20, 50ms, 50ms);
    }
    const Duration duration = get_time() - start_time;
    run_for(1s);
    return duration;
  }

  SigningKey signing_key = make_signing_key(1);
  std::vector<std::vector<PeerSettings>> configured_peers;  // Those that each node would have without certificates.
};

}  // namespace kestrel
