// Packets that are lost between the engine and the host's programs or interfaces.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace kestrel {

enum class HostDrop : std::uint8_t {
  kTunQueue,            // Programs sent faster than the daemon read. Commands have a queue of their own.
  kCommandQueue,        // That queue overflowed.
  kReceiveQueue,        // Datagrams arrived on a link faster than the daemon read.
  kSendQueue,           // A lower class waited too long for a link's interface.
  kSendError,           // The kernel refused a datagram. The log has the reason.
  kDeliveryError,       // The TUN device refused a packet.
  kExpiredBeforeWrite,  // Its deadline passed between the engine's check and the write to the TUN device.
  kRoutingLoop,         // The host routed the daemon's own datagram into the tunnel.
  kShardQueue,          // One shard passed packets to another faster than that one handled them.
  kLinkFilter,          // The packet filter forwards nothing between the hosts on a link and the overlay.
};
inline constexpr std::array<std::string_view, 10> kHostDropNames = {
    "tun_queue",      "command_queue",        "receive_queue", "send_queue",  "send_error",
    "delivery_error", "expired_before_write", "routing_loop",  "shard_queue", "link_filter"};

// Totals since the start of the daemon, indexed by HostDrop.
using HostDropCounts = std::array<std::uint64_t, kHostDropNames.size()>;

// Whether the reason applies to commands alone. The engine never sees those, so its counters omit them.
constexpr bool is_command_drop(HostDrop reason) { return reason == HostDrop::kCommandQueue; }

}  // namespace kestrel
