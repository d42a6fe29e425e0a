// The destinations whose route has a prefix for more than one host, which may hide an unknown node's longer prefix.
//
// A packet from such an address shows that its route is right. One that stays silent is looked up, ever more rarely.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/address.hpp"
#include "base/time.hpp"

namespace kestrel {

class CoveredDestinations {
 public:
  struct Query {
    IpAddress address;
    unsigned attempt_count = 0;  // Of the earlier queries.
  };

  void record_sent_packet(const IpAddress& destination, TimePoint now);
  void record_received_packet(const IpAddress& source);
  // Call periodically. Returns the look-ups that are due, the youngest first.
  std::vector<Query> take_due_queries(TimePoint now);

 private:
  using Key = std::pair<std::array<std::uint8_t, 16>, bool>;

  struct Destination {
    TimePoint send_time;
    TimePoint silence_start = kNever;  // Of the first packet since the last answer.
    TimePoint query_time = kDistantPast;
    unsigned attempt_count = 0;
    bool has_answered = false;
  };

  absl::flat_hash_map<Key, Destination> destinations_;
};

}  // namespace kestrel
