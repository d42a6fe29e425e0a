// The content of a RelayRecord. docs/protocol.md has the byte layout.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/bytes.hpp"
#include "base/identifiers.hpp"
#include "base/time.hpp"
#include "wire/extensions.hpp"

namespace kestrel {

inline constexpr std::size_t kMaxRelayCount = 2;
inline constexpr std::size_t kMaxRelayedFrameSize = 2040;

// The first four bytes of a node's public key.
enum class NodeTag : std::uint32_t {};

inline NodeTag make_node_tag(const Key& public_key) {
  return static_cast<NodeTag>(ByteReader(public_key).read_integer(sizeof(NodeTag)));
}

// One step of a route: the next node, and the id under which the previous node knows the path to it.
struct Hop {
  NodeTag node{};
  std::uint8_t path_id = 0;

  bool operator==(const Hop&) const = default;
};

using HopList = absl::InlinedVector<Hop, kMaxRelayCount + 1>;

// Of the route back to a message's origin. Each node on the way adds its own hop.
struct RouteProperties {
  std::size_t max_frame_size = kMaxRelayedFrameSize;
  double serial_rate_kbit = 0;  // Of the slowest serial hop, or 0 if there is none.
  bool is_metered = false;
};

struct RelayMessage {
  enum class Kind : std::uint8_t {
    kFrame,  // Carries an end-to-end frame.
    kQuery,  // Asks for routes to `target`.
    kOffer,  // Answers a query. It travels as if it came from the target.
  };

  Kind kind = Kind::kFrame;
  HopList onward_hops;  // From the receiver of this record to the destination.
  HopList return_hops;  // From the sender of this record to the origin.
  RouteProperties properties;

  // kFrame only.
  bool renews_route = false;               // The origin has no adequate direct path.
  bool is_train_ping = false;              // It measures jitter, so it shares no hop's frame with the previous ping.
  std::optional<Duration> remaining_time;  // Until the frame's data is late.
  ByteView frame;

  // kQuery only.
  NodeTag target{};
  bool allows_second_relay = false;
  bool allows_serial = false;
  bool allows_metered = false;

  Duration cost{};  // kOffer only: of the route back to the origin.

  ExtensionList extensions;  // A relay forwards those that it does not know.
};

// Returns the size of a kFrame message without its frame and extensions.
constexpr std::size_t get_relay_header_size(std::size_t relay_count) { return 5 + relay_count * (sizeof(NodeTag) + 1); }

Bytes encode_relay_message(const RelayMessage& message);
// `message` is encoded.
bool is_train_ping(ByteView message);
// Returns nothing if `bytes` is malformed, or its route has too many or too few relays.
std::optional<RelayMessage> decode_relay_message(ByteView bytes);

}  // namespace kestrel
