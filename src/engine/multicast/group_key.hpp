// The keys of broadcast frames. A sender has one for its beacons and one for each group, and grants a member only the
// keys of the member's groups.
#pragma once

#include <map>

#include "base/address.hpp"
#include "base/random.hpp"
#include "crypto/aead.hpp"

namespace kestrel {

// Half the size of a key, so that the seeds of kMaxGroupCount groups fit one message.
using KeySeed = std::array<std::uint8_t, 16>;

struct GroupKey {
  explicit GroupKey(const KeySeed& seed);

  std::uint32_t id;
  Aead cipher;

 private:
  explicit GroupKey(const SecretKey& secret);
};

// The keys under which this node broadcasts on all links.
class GroupKeySet {
 public:
  explicit GroupKeySet(RandomSource& random);

  // Never 0.
  [[nodiscard]] std::uint32_t get_id() const { return id_; }
  // An unset `group` selects the key of beacons.
  [[nodiscard]] KeySeed derive_seed(const std::optional<IpAddress>& group) const;
  GroupKey& find_key(const std::optional<IpAddress>& group);

  std::uint64_t counter = 0;  // Of the last frame under any of the keys.

 private:
  std::uint32_t id_;
  SecretKey secret_;
  std::map<std::optional<IpAddress>, GroupKey> keys_;
};

}  // namespace kestrel
