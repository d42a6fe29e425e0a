// The look-ups that found no live subject, so that its arrival can answer them ahead of the asker's next one.
#pragma once

#include <map>
#include <set>

#include "engine/discovery/discovery_message.hpp"

namespace kestrel {

class PendingLookups {
 public:
  // An asker always has room for kReservedCount queries, and for kMaxAskerCount while all have fewer than kMaxCount.
  static constexpr std::size_t kReservedCount = 16;
  static constexpr std::size_t kMaxAskerCount = 1024;
  static constexpr std::size_t kMaxCount = 32'768;
  // Exceeds the interval of the queries of an asker with a few dozen absent peers.
  static constexpr Duration kLifetime = 1800s;

  // Renews the query if `asker` has it, and ignores it if `asker` has no room.
  void add_query(const PeerQuery& query, PeerId asker, TimePoint now);
  // Removes the queries that `member` answers, and returns their askers.
  std::set<PeerId> take_askers(const Member& member);
  void remove_expired_queries(TimePoint now);

 private:
  using ExpiryTimes = std::map<std::pair<PeerQuery, PeerId>, TimePoint>;

  ExpiryTimes::iterator remove_entry(ExpiryTimes::iterator entry);

  ExpiryTimes expiry_times_;
  std::map<PeerId, std::size_t> counts_by_asker_;
};

}  // namespace kestrel
