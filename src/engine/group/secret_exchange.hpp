// Decides which group secrets a session carries.
#pragma once

#include "group/group_secrets.hpp"
#include "group/hello.hpp"

namespace kestrel {

// The groups of one peer, and its secrets for them.
class SecretExchange {
 public:
  [[nodiscard]] bool has_group(const IpAddress& group) const { return find_group(group) != nullptr; }
  // A Bloom filter of the same.
  [[nodiscard]] const GroupFilter& get_filter() const { return filter_; }
  // True if the peer lacks a secret of a common group.
  [[nodiscard]] bool owes_seeds(const GroupSecrets& secrets, TimePoint now) const;

  // Returns true if `secrets` has gained one.
  bool handle_groups(const std::vector<Hello::Group>& groups, GroupSecrets& secrets, TimePoint now);
  // Returns this node's groups with the seeds that the peer lacks, which then count as given.
  std::vector<Hello::Group> make_groups(const GroupSecrets& secrets, TimePoint now);
  // The message with the last result of make_groups has been replaced before its acknowledgement.
  void forget_given_seeds();

 private:
  struct RemoteGroup {
    IpAddress address;
    SecretVersion version;
    std::optional<std::uint32_t> given_creator;
  };

  [[nodiscard]] const RemoteGroup* find_group(const IpAddress& group) const;
  [[nodiscard]] static bool needs_seed(const RemoteGroup& group, const GroupSecrets& secrets, TimePoint now);

  std::vector<RemoteGroup> groups_;  // Sorted.
  GroupFilter filter_;
};

}  // namespace kestrel
