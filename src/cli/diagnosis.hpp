// The checks of `kestrel doctor`. They change nothing and send no packet.
#pragma once

#include "api/json.hpp"
#include "config/config.hpp"

namespace kestrel {

struct Finding {
  std::string check;
  std::string state;  // "ok", "warning" or "failing".
  std::string message;
  std::string remedy;  // Empty if the state is "ok".
};

using Findings = std::vector<Finding>;

// Returns a line for each, with a newline before it.
std::string format_warnings(const std::vector<std::string>& warnings);
// The subnets of this host's interfaces.
std::vector<IpPrefix> list_local_prefixes();

// Whether peers would accept the node's certificate now. Requires that there is one.
Finding diagnose_certificate(const EngineSettings& settings);
// Whether an endpoint is a broadcast address.
Findings diagnose_endpoints(const Config& config);
// The TUN device, the links and the disk. `sysctl_directory` is normally /proc/sys.
Findings diagnose_host(const Config& file_config, const std::filesystem::path& sysctl_directory);
// Whether the kernel routes each peer's allowed_ips into the tunnel, and its endpoints outside it. The daemon must run.
Findings diagnose_routes(const Config& config);
// Removes each [[peer]] table that the daemon's `status` lacks, such as one that a policy has revoked.
Config remove_inactive_peers(Config config, const Json& status);
// `status` is the answer to GET /v1/status. `config` may be null.
Findings diagnose_daemon(const Json& status, const Config* config);

}  // namespace kestrel
