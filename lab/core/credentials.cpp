#include "lab/credentials.hpp"

#include "lab/random.hpp"

namespace kestrel::lab {
namespace {

SigningKey make_signing_key(const Scenario& scenario) {
  SecretKey seed;
  Random(scenario.seed, SeedDomain::kAuthority, {}).fill_bytes(seed.bytes);
  return SigningKey(seed);
}

}  // namespace

Authority make_authority(const Scenario& scenario) { return {make_signing_key(scenario).get_public_key()}; }

Certificate make_certificate(const Topology& topology, NodeIndex node) {
  const NodePlan& plan = topology.nodes[node];
  const NodeSpec& spec = topology.scenario.nodes[node];
  Member member{spec.name, plan.public_key, {{plan.overlay_address, 32}, {get_ipv6_address(plan), 128}}, spec.role};
  for (const IpAddress& address : plan.anycast_addresses) member.prefixes.push_back({address, 32});
  return sign_certificate({.member = member, .serial = 1}, make_signing_key(topology.scenario)).value();
}

Bytes make_policy(const Topology& topology, const NodeList& revoked_nodes) {
  MembershipPolicy policy{.version = revoked_nodes.size()};
  for (const NodeIndex node : revoked_nodes) {
    policy.revoked_keys.insert(compute_key_id(topology.nodes[node].public_key));
  }
  return sign_policy(policy, make_signing_key(topology.scenario)).value().bytes;
}

}  // namespace kestrel::lab
