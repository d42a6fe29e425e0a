#include "engine/group/secret_exchange.hpp"

namespace kestrel {

const SecretExchange::RemoteGroup* SecretExchange::find_group(const IpAddress& group) const {
  const auto entry = std::ranges::lower_bound(groups_, group, {}, &RemoteGroup::address);
  return entry != groups_.end() && entry->address == group ? &*entry : nullptr;
}

// A worse secret is needed too while packets are sealed under it.
bool SecretExchange::needs_seed(const RemoteGroup& group, const GroupSecrets& secrets, TimePoint now) {
  if (!secrets.has_group(group.address)) return false;
  const SecretVersion version = secrets.get_version(group.address);
  return version.creator != group.version.creator && version.creator != group.given_creator &&
         (version.replaces(group.version) || secrets.is_in_use(group.address, now));
}

bool SecretExchange::owes_seeds(const GroupSecrets& secrets, TimePoint now) const {
  return std::ranges::any_of(groups_, [&](const RemoteGroup& group) { return needs_seed(group, secrets, now); });
}

bool SecretExchange::handle_groups(const std::vector<Hello::Group>& groups, GroupSecrets& secrets, TimePoint now) {
  // A list without seeds is a request, which may follow the loss of a secret. One with seeds is an answer.
  const bool is_answer = std::ranges::any_of(groups, [](const Hello::Group& group) { return group.seed.has_value(); });
  std::vector<RemoteGroup> remote_groups;
  bool has_new_secret = false;
  filter_ = {};
  for (const Hello::Group& group : groups) {
    const RemoteGroup* previous = is_answer ? find_group(group.address) : nullptr;
    remote_groups.push_back(
        {group.address, group.version, previous != nullptr ? previous->given_creator : std::nullopt});
    filter_.add_group(hash_group(group.address));
    has_new_secret |= secrets.add_secret(group.address, group.version, group.seed, now);
  }
  groups_ = std::move(remote_groups);
  return has_new_secret;
}

std::vector<Hello::Group> SecretExchange::make_groups(const GroupSecrets& secrets, TimePoint now) {
  std::vector<Hello::Group> groups;
  std::size_t seed_count = 0;
  for (const IpAddress& address : secrets.list_groups()) {
    Hello::Group& group = groups.emplace_back(address, secrets.get_version(address));
    const auto remote = std::ranges::lower_bound(groups_, address, {}, &RemoteGroup::address);
    if (remote == groups_.end() || remote->address != address || !needs_seed(*remote, secrets, now) ||
        ++seed_count > kMaxSeedCount) {
      continue;
    }
    group.seed = secrets.get_seed(address);
    remote->given_creator = group.version.creator;
  }
  return groups;
}

void SecretExchange::forget_given_seeds() {
  for (RemoteGroup& group : groups_) group.given_creator.reset();
}

}  // namespace kestrel
