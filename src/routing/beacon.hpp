// What a node tells its neighbors about its place in the two group trees. beacon.cpp has the byte layout.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <functional>

#include "base/address.hpp"
#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

// The trees prefer different roots, gateways and parents, so that one works while the other is repaired.
inline constexpr std::size_t kTreeCount = 2;
inline constexpr std::size_t kMaxGatewayCount = 10;
inline constexpr std::uint8_t kMaxMeshDepth = 32;
inline constexpr std::size_t kMaxEchoCount = 100;
inline constexpr std::size_t kMaxNoticeCount = 2;

// Identifies one run of a daemon among its neighbors. Never 0.
using InstanceId = std::uint32_t;
using GroupHash = std::uint16_t;

GroupHash hash_group(const IpAddress& group);

// A Bloom filter of the groups that have a member in a subtree.
class GroupFilter {
 public:
  void add_group(GroupHash hash) {
    set_bit(hash & 0xff);
    set_bit(hash >> 8);
  }
  void add_groups(const GroupFilter& other) {
    std::ranges::transform(bytes_, other.bytes_, bytes_.begin(), std::bit_or<std::uint8_t>());
  }
  [[nodiscard]] bool may_contain(GroupHash hash) const { return has_bit(hash & 0xff) && has_bit(hash >> 8); }
  bool operator==(const GroupFilter&) const = default;

  void write_filter(ByteWriter& writer) const;
  static GroupFilter read_filter(ByteReader& reader);

 private:
  void set_bit(std::size_t index) { bytes_[index / 8] |= 0x80U >> index % 8; }
  [[nodiscard]] bool has_bit(std::size_t index) const { return (bytes_[index / 8] & 0x80U >> index % 8) != 0; }

  std::array<std::uint8_t, 32> bytes_{};
};

// In ascending order of preference for the root.
enum class RootRank : std::uint8_t { kLeaf, kRelay, kPost };

// The route from a mesh to the root. A mesh is a set of nodes that broadcasts connect, and may be one node.
struct Uplink {
  [[nodiscard]] NodeTag get_root() const { return gateways.front(); }
  [[nodiscard]] bool contains_node(NodeTag node) const { return std::ranges::count(gateways, node) > 0; }
  bool operator==(const Uplink&) const = default;

  RootRank root_rank{};
  Duration cost{};  // The sum for the sessions on the route, in whole milliseconds.
  // The root, and then the node through which each further mesh is attached. Never empty.
  absl::InlinedVector<NodeTag, 4> gateways{NodeTag{}};
};

void write_uplink(ByteWriter& writer, const Uplink& uplink);
Uplink read_uplink(ByteReader& reader);

struct TreePosition {
  bool operator==(const TreePosition&) const = default;

  Uplink uplink;
  InstanceId gateway = 0;      // The last node of `uplink`.
  std::uint32_t sequence = 0;  // The gateway advances it, which shows that a route to it exists.
  std::uint8_t depth = 0;      // In broadcast hops from the gateway.
  InstanceId parent = 0;       // 0 at the gateway.
  GroupFilter groups;          // Of the node and its descendants.
};

// What a node has measured of one neighbor's frames.
struct Echo {
  InstanceId neighbor = 0;
  bool is_heard = false;
  bool has_clock_bound = false;  // The node can prove the age of that neighbor's packets.
  // The lowest receive time less send time, in units of kFineTick, rounded up, modulo 2^32.
  std::uint32_t raw_delay_ticks = 0;
};

// Orders the secrets of one group. A node creates them for all of its groups under one number.
struct SecretVersion {
  [[nodiscard]] bool replaces(const SecretVersion& other) const { return creator != other.creator && *this > other; }
  auto operator<=>(const SecretVersion&) const = default;

  bool is_established = false;
  std::uint32_t creator = 0;
};

// Lets a neighbor notice that it lacks the best secret of a group.
struct SecretNotice {
  GroupHash group = 0;
  SecretVersion version;
};

struct Beacon {
  bool relays_traffic = false;
  std::uint32_t child_count = 0;  // On this link.
  std::array<TreePosition, kTreeCount> positions;
  std::vector<Echo> echoes;
  std::vector<SecretNotice> notices;
  bool has_session_children = false;
};

void write_beacon(ByteWriter& writer, const Beacon& beacon);
// Invalidates `reader` if the beacon is malformed.
Beacon read_beacon(ByteReader& reader);

}  // namespace kestrel
