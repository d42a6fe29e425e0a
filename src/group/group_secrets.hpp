// The secrets that seal the packets of each group from member to member. See journal/group-tree.md.
//
// They pass only between nodes that list the group or send to it. Each node starts with its own, and adopts any better
// one. They need no rotation, because every frame is also sealed under the LinkKey, which a removed node loses.
#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <map>
#include <variant>

#include "crypto/aead.hpp"
#include "group/group_packet.hpp"

namespace kestrel {

// Half the size of a key, so that many fit one message.
using SecretSeed = std::array<std::uint8_t, 16>;

class GroupSecrets {
 public:
  // `master` is random, and the node's own secrets derive from it.
  explicit GroupSecrets(const SecretKey& master);

  // Sorted.
  [[nodiscard]] std::vector<IpAddress> list_groups() const;
  [[nodiscard]] std::vector<IpAddress> list_groups(GroupHash hash) const;
  [[nodiscard]] bool has_group(const IpAddress& group) const { return groups_.contains(group); }
  // Each requires the group, and describes its best secret.
  [[nodiscard]] SecretVersion get_version(const IpAddress& group) const { return groups_.at(group).best_version; }
  [[nodiscard]] SecretSeed get_seed(const IpAddress& group) const { return groups_.at(group).secrets.back().seed; }
  // Of the secret under which this node seals its packets.
  [[nodiscard]] SecretSeed get_send_seed(const IpAddress& group) const { return groups_.at(group).send_secret->seed; }
  // True if a packet has recently been sealed under a secret of the group.
  [[nodiscard]] bool is_in_use(const IpAddress& group, TimePoint now) const;
  // True until a member has sent a secret for the group, or has been found to have a worse one.
  [[nodiscard]] bool is_unshared(const IpAddress& group) const { return groups_.at(group).is_unshared; }
  // Returns true if `notice` names a group of this node, and a better secret than its best one.
  [[nodiscard]] bool is_better(const SecretNotice& notice) const;

  // The secret of a node that only sends to the group, and does not list it, yields to those of the members.
  void add_group(const IpAddress& group, bool is_listed, TimePoint now);
  void remove_group(const IpAddress& group);
  // A member has a secret of `version`. Ignores other groups. Returns true if `seed` is set and was unknown.
  bool add_secret(const IpAddress& group, SecretVersion version, const std::optional<SecretSeed>& seed, TimePoint now);
  void run_timeouts(TimePoint now);
  // Returns the notices for the next beacon: those of new secrets first, and then all in turn.
  std::vector<SecretNotice> take_notices(std::size_t count);

  // `packet` is not sealed, and is for `group`, which this node has. The result points into `storage`.
  GroupPacket seal_packet(const GroupPacket& packet, const IpAddress& group, Bytes& storage, TimePoint now);
  enum class OpenError : std::uint8_t { kUnknownSecret, kForged };
  // The result points into `storage`.
  std::variant<GroupPacket, OpenError> open_packet(const GroupPacket& packet, Bytes& storage);

 private:
  struct Secret {
    Secret(const SecretSeed& secret_seed, const SecretKey& key);

    SecretSeed seed;
    std::uint32_t id;
    Aead seal_cipher;
    Aead open_cipher;
  };
  struct Group {
    IpAddress address;
    GroupHash hash = 0;
    std::list<Secret> secrets;  // The best is last.
    SecretVersion best_version;
    TimePoint adoption_time;
    Secret* send_secret = nullptr;
    TimePoint seal_time = kDistantPast;
    bool is_unshared = true;
    bool is_announced = true;
  };

  SecretKey master_;
  std::uint32_t creator_;
  std::map<IpAddress, Group> groups_;
  absl::btree_multimap<GroupHash, const Group*> groups_by_hash_;
  TimePoint review_time_ = kDistantPast;  // No group has a timeout before then.
  IpAddress notice_cursor_;
};

}  // namespace kestrel
