// The state that a node shares with each connected peer for its groups. hello.cpp has the byte layout.
#pragma once

#include <optional>

#include "group/group_secrets.hpp"
#include "group/key_ring.hpp"
#include "routing/beacon.hpp"

namespace kestrel {

inline constexpr std::size_t kMaxDirectOriginCount = 64;

inline constexpr std::size_t kMaxExactSelectorCount = 128;
inline constexpr std::size_t kMaxStreamPriorityCount = 64;
inline constexpr std::size_t kMaxSeedCount = 50;

// In a StreamSelector, every node but the receiver of the hello.
inline constexpr NodeTag kAnyOrigin{0};

// The packets of one class that one node sends to one group.
struct StreamSelector {
  auto operator<=>(const StreamSelector&) const = default;

  GroupHash group{};
  TrafficClass traffic_class{};  // `video` or `default`.
  NodeTag origin{};
};

// Sorts `selectors`. If they are more than kMaxExactSelectorCount, replaces their origins with kAnyOrigin.
void merge_selectors(std::vector<StreamSelector>& selectors);

// What a rule of the sender gives its video to one port of a group.
struct StreamPriority {
  bool operator==(const StreamPriority&) const = default;

  GroupHash group{};
  std::uint16_t port = 0;
  int priority = 0;
};

// Which of its own packets the receiver of a hello is to send directly.
enum class OwnCopies : std::uint8_t {
  kNone,
  kDense,  // The two share a link without broadcasts.
  kAll,    // They are late along the trees.
};

struct Hello {
  struct Group {
    IpAddress address;
    SecretVersion version;
    std::optional<SecretSeed> seed;
  };
  struct TreeState {
    bool operator==(const TreeState&) const = default;

    Uplink uplink;
    bool is_attached = false;  // The receiver is the sender's parent.
    GroupFilter groups;        // Of the sender and its descendants. Only if `is_attached`.
  };
  struct VideoState {
    bool operator==(const VideoState&) const = default;

    std::vector<StreamSelector> subscriptions;  // Sorted: what the sender needs from the receiver.
    // To the sender's hub.
    std::vector<StreamPriority> priorities;
    bool has_focus = false;
  };
  struct State {
    bool operator==(const State&) const = default;

    InstanceId instance = 0;
    RootRank rank{};
    bool accepts_directed_frames = false;
    bool is_receiver_excluded = false;
    OwnCopies own_copies{};
    bool has_viewers = false;  // The sender passes the receiver's video on.
    std::array<TreeState, kTreeCount> trees;
    std::vector<NodeTag> direct_origins;  // To a parent: the nodes that the sender has asked for their own copies.
    VideoState video;
  };

  std::uint64_t acknowledged_version = 0;
  std::uint64_t version = 0;  // 0 for an acknowledgement alone, which has none of the following.
  State state;
  std::optional<LinkKey> key;
  std::optional<std::vector<Group>> groups;  // Sorted. Omitted unless they or their secrets concern the peer.
};

Bytes encode_hello(const Hello& hello);
std::optional<Hello> decode_hello(ByteView bytes, std::size_t max_group_count);

}  // namespace kestrel
