// The authority of a scenario with `certificates = true`, and what it signs.
#pragma once

#include "lab/topology.hpp"

namespace kestrel::lab {

Authority make_authority(const Scenario& scenario);
// Requires the node's key and addresses.
Certificate make_certificate(const Topology& topology, NodeIndex node);
// Its version is the number of `revoked_nodes`.
Bytes make_policy(const Topology& topology, const NodeList& revoked_nodes);

}  // namespace kestrel::lab
