// The state that a node shares with each connected peer for its groups. hello.cpp has the byte layout.
#pragma once

#include <optional>

#include "group/group_secrets.hpp"
#include "group/key_ring.hpp"
#include "routing/beacon.hpp"

namespace kestrel {

inline constexpr std::size_t kMaxDirectOriginCount = 64;

inline constexpr std::size_t kMaxVideoOriginCount = 32;
inline constexpr std::size_t kMaxSeedCount = 50;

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
    std::vector<NodeTag> video_origins;   // The nodes whose video the sender needs from the receiver.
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
