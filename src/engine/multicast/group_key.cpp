#include "engine/multicast/group_key.hpp"

#include "crypto/kdf.hpp"

namespace kestrel {
namespace {

SecretKey expand_seed(const KeySeed& seed) {
  SecretKey padded_seed{};
  std::ranges::copy(seed, padded_seed.bytes.begin());
  return derive_key(padded_seed, "kestrel group key");
}

}  // namespace

GroupKey::GroupKey(const KeySeed& seed) : GroupKey(expand_seed(seed)) {}

GroupKey::GroupKey(const SecretKey& secret)
    : id(static_cast<std::uint32_t>(ByteReader(derive_key(secret, "kestrel group key id").bytes).read_integer(4))),
      cipher(CipherKind::kDatagram, secret) {}

GroupKeySet::GroupKeySet(RandomSource& random) : id_(1 + random.draw_integer() % UINT32_MAX) {
  random.fill_bytes(secret_.bytes);
}

KeySeed GroupKeySet::derive_seed(const std::optional<IpAddress>& group) const {
  const SecretKey key = derive_key(secret_, group ? format_address(*group) : "beacon");
  KeySeed seed;
  std::copy_n(key.bytes.begin(), seed.size(), seed.begin());
  return seed;
}

GroupKey& GroupKeySet::find_key(const std::optional<IpAddress>& group) {
  const auto entry = keys_.find(group);
  return entry != keys_.end() ? entry->second : keys_.try_emplace(group, derive_seed(group)).first->second;
}

}  // namespace kestrel
