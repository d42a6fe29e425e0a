// What identifies messages that the store may no longer hold: the idempotency keys that this node's clients have used,
// and the keys and ids of the messages that they have acknowledged. Every method throws StoreError if it fails.
//
// All times are in uptime (StoreContext::get_uptime), so no wall clock can shorten a retention.
#pragma once

#include "bulk/database.hpp"
#include "bulk/records.hpp"

namespace kestrel {

// For the lifetime plus this long, a key is refused with another body.
inline constexpr Duration kKeyRetention = std::chrono::hours(24);

struct PostedKey {
  MessageId id;
  std::uint64_t body_hash = 0;  // 0 for a key of format 1.
  Duration uptime{};            // Of the post.
};

class IdentityTables {
 public:
  explicit IdentityTables(Database& database) : database_(database) {}

  std::optional<PostedKey> find_posted_key(const StreamAddress& address, std::string_view name);
  void save_posted_key(const StreamAddress& address, std::string_view name, const PostedKey& key);
  // Leaves each key that `new_peer` has too.
  void move_posted_keys(const std::string& peer, const std::string& new_peer);

  // False if the sender may have deleted its own record of the key in between, because `key` is then a new message's.
  bool has_acknowledged_key(const StreamAddress& address, const MessageKey& key);
  void save_acknowledged_key(const StreamAddress& address, const MessageKey& key, Duration uptime);

  bool has_acknowledged_id(const StreamAddress& address, MessageId id);
  void save_acknowledged_id(const StreamAddress& address, MessageId id);

  // Deletes up to `max_count` keys of each table that are due. The newest `kept_count` never are. Returns the uptime at
  // which the next one is due.
  std::optional<Duration> prune_keys(Duration uptime, Duration lifetime, std::uint64_t kept_count,
                                     std::size_t max_count);

 private:
  Database& database_;
};

}  // namespace kestrel
