#include "daemon/drop_logger.hpp"

#include <spdlog/spdlog.h>

namespace kestrel {
namespace {

constexpr Duration kMinInterval = 10s;
constexpr Duration kMaxInterval = 640s;

constexpr std::array<std::string_view, kHostDropNames.size()> kDescriptions = {
    "packets of lower classes that programs sent faster than the daemon could read",
    "commands that programs sent faster than the daemon could read",
    "datagrams that arrived faster than the daemon could read",
    "datagrams of lower classes that waited too long for a link's interface",
    "datagrams that the kernel refused to send",
    "packets that the tunnel's interface refused",
    "packets that expired just before their delivery",
    "of this daemon's own datagrams, which the host routed into the tunnel; set `interface` on each link, or keep the "
    "peers' endpoints out of `allowed_ips`",
    "packets that one shard passed to another faster than that one could handle them",
    "packets between the hosts on a link and the overlay; name the link's interface as `lan` if they are trusted"};

}  // namespace

bool DropLogger::log_drops(const HostDropCounts& counts, TimePoint now) {
  if (now < next_log_time_ || counts == logged_counts_) return false;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    const std::uint64_t count = counts[index] - std::exchange(logged_counts_[index], counts[index]);
    if (count > 0) spdlog::warn("{}: dropped {} {}", kHostDropNames[index], count, kDescriptions[index]);
  }
  interval_ = now - next_log_time_ < kMinInterval ? std::min(2 * interval_, kMaxInterval) : kMinInterval;
  next_log_time_ = now + interval_;
  return true;
}

}  // namespace kestrel
