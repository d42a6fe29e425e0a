// Turns a connection's measurements into the status that an operator reads.
#pragma once

#include "engine/flow/outbound_flows.hpp"

namespace kestrel {

struct CommandAssessment {
  double predicted_miss_ratio = 1;
  std::string warning;  // Empty if 99.9% of commands are expected on time.
};

CommandAssessment assess_commands(const ConnectionState& state, PathSelector& selector, const OutboundFlows& flows);

void fill_peer_status(const ConnectionState& state, PathSelector& selector, const OutboundFlows& flows,
                      PeerStatus& status);

}  // namespace kestrel
