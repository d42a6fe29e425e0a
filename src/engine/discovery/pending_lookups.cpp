#include "engine/discovery/pending_lookups.hpp"

namespace kestrel {

void PendingLookups::add_query(const PeerQuery& query, PeerId asker, TimePoint now) {
  if (!expiry_times_.contains({query, asker})) {
    std::size_t& count = counts_by_asker_[asker];
    if (count >= (expiry_times_.size() < kMaxCount ? kMaxAskerCount : kReservedCount)) return;
    ++count;
  }
  expiry_times_[{query, asker}] = now + kLifetime;
}

PendingLookups::ExpiryTimes::iterator PendingLookups::remove_entry(ExpiryTimes::iterator entry) {
  const PeerId asker = entry->first.second;
  if (--counts_by_asker_.at(asker) == 0) counts_by_asker_.erase(asker);
  return expiry_times_.erase(entry);
}

std::set<PeerId> PendingLookups::take_askers(const Member& member) {
  std::vector<PeerQuery> queries = {make_node_tag(member.public_key), member.name};
  if (member.role) queries.emplace_back(*member.role);
  for (const IpPrefix& prefix : member.prefixes) queries.emplace_back(prefix.get_network_address());
  std::set<PeerId> askers;
  for (const PeerQuery& query : queries) {
    auto entry = expiry_times_.lower_bound({query, PeerId{}});
    for (; entry != expiry_times_.end() && entry->first.first == query; entry = remove_entry(entry)) {
      askers.insert(entry->first.second);
    }
  }
  return askers;
}

void PendingLookups::remove_expired_queries(TimePoint now) {
  for (auto entry = expiry_times_.begin(); entry != expiry_times_.end();) {
    entry = entry->second < now ? remove_entry(entry) : std::next(entry);
  }
}

}  // namespace kestrel
