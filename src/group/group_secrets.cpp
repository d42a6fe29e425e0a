#include "group/group_secrets.hpp"

#include <algorithm>

#include "crypto/kdf.hpp"

namespace kestrel {
namespace {

// A secret is provisional for this long, so that those of a node that has just started do not replace the fleet's.
constexpr Duration kProvisionalDuration = 15s;
// Lets the other members get a secret before it is used.
constexpr Duration kSwitchDelay = 3s;
constexpr std::uint32_t kListedFlag = 1U << 31;
constexpr Duration kUseMemory = 10s;
constexpr std::size_t kMaxSecretCount = 6;  // For each group.
// Only a holder of the link key can attempt a forgery, so a short tag suffices.
constexpr CipherKind kCipher = CipherKind::kSerial;

std::uint32_t derive_id(const SecretKey& key, std::string_view label) {
  return static_cast<std::uint32_t>(ByteReader(derive_key(key, label).bytes).read_integer(sizeof(std::uint32_t)));
}

SecretKey expand_seed(const SecretSeed& seed, const IpAddress& group) {
  SecretKey padded_seed{};
  copy_bytes(seed, padded_seed.bytes);
  return derive_key(padded_seed, "kestrel group " + format_address(group));
}

AeadNonce make_nonce(const GroupPacket& packet) {
  AeadNonce nonce;
  ByteWriter writer(nonce);
  writer.write_integer(packet.stream.id, sizeof(packet.stream.id));
  writer.write_integer(packet.sequence, writer.get_remaining_size());
  return nonce;
}

ByteView write_associated_data(const StreamHeader& stream, MutableByteView buffer) {
  ByteWriter writer(buffer);
  write_stream_header(writer, stream);
  return writer.get_written_bytes();
}

}  // namespace

GroupSecrets::Secret::Secret(const SecretSeed& secret_seed, const SecretKey& key)
    : seed(secret_seed),
      id(derive_id(key, "kestrel group secret id")),
      seal_cipher(kCipher, key),
      open_cipher(kCipher, key) {}

GroupSecrets::GroupSecrets(const SecretKey& master)
    : master_(master), creator_(derive_id(master, "kestrel group secret creator")) {}

std::vector<IpAddress> GroupSecrets::list_groups() const {
  std::vector<IpAddress> groups;
  groups.reserve(groups_.size());
  for (const auto& [address, group] : groups_) groups.push_back(address);
  return groups;
}

std::vector<IpAddress> GroupSecrets::list_groups(GroupHash hash) const {
  std::vector<IpAddress> groups;
  const auto [first, last] = groups_by_hash_.equal_range(hash);
  for (auto entry = first; entry != last; ++entry) groups.push_back(entry->second->address);
  return groups;
}

bool GroupSecrets::is_in_use(const IpAddress& group, TimePoint now) const {
  return now - groups_.at(group).seal_time < kUseMemory;
}

bool GroupSecrets::is_better(const SecretNotice& notice) const {
  const auto [first, last] = groups_by_hash_.equal_range(notice.group);
  return std::any_of(first, last,
                     [&](const auto& entry) { return notice.version.replaces(entry.second->best_version); });
}

void GroupSecrets::remove_group(const IpAddress& group) {
  const auto removed = groups_.extract(group);
  absl::erase_if(groups_by_hash_, [&](const auto& entry) { return removed && entry.second == &removed.mapped(); });
}

void GroupSecrets::add_group(const IpAddress& address, bool is_listed, TimePoint now) {
  const auto [entry, is_new] = groups_.try_emplace(address);
  if (!is_new) return;
  SecretSeed seed;
  copy_bytes(ByteView(derive_key(master_, format_address(address)).bytes).first(seed.size()), seed);
  Group& group = entry->second;
  group.address = address;
  group.hash = hash_group(address);
  groups_by_hash_.emplace(group.hash, &group);
  review_time_ = now;
  group.send_secret = &group.secrets.emplace_back(seed, expand_seed(seed, address));
  group.best_version = {false, is_listed ? creator_ | kListedFlag : creator_ & ~kListedFlag};
  group.adoption_time = now;
}

bool GroupSecrets::add_secret(const IpAddress& address, SecretVersion version, const std::optional<SecretSeed>& seed,
                              TimePoint now) {
  const auto entry = groups_.find(address);
  if (entry == groups_.end()) return false;
  Group& group = entry->second;
  const bool is_better = version.replaces(group.best_version);
  if (version.creator == group.best_version.creator) group.best_version.is_established |= version.is_established;
  if (!seed) {
    group.is_unshared &= is_better;
    return false;
  }
  auto secret = std::ranges::find(group.secrets, *seed, &Secret::seed);
  const bool is_new = secret == group.secrets.end();
  if (is_new) secret = group.secrets.emplace(std::prev(group.secrets.end()), *seed, expand_seed(*seed, address));
  if (is_better) {
    // Only the best secret is passed on, so the members could not get one that has hardly spread.
    const bool is_send_secret_new =
        group.send_secret == &group.secrets.back() && now - group.adoption_time < kSwitchDelay;
    group.secrets.splice(group.secrets.end(), group.secrets, secret);
    if (group.is_unshared || is_send_secret_new || !is_in_use(address, now)) group.send_secret = &*secret;
    group.best_version = version;
    group.adoption_time = now;
    group.is_announced = false;
    review_time_ = now;
  }
  group.is_unshared = false;
  if (group.secrets.size() > kMaxSecretCount) {
    group.secrets.erase(std::next(group.secrets.begin(), &group.secrets.front() == group.send_secret ? 1 : 0));
  }
  return is_new;
}

void GroupSecrets::run_timeouts(TimePoint now) {
  if (now < review_time_) return;
  review_time_ = kNever;
  for (auto& [address, group] : groups_) {
    if (now - group.adoption_time < kProvisionalDuration) review_time_ = now;
    if (now - group.adoption_time >= kSwitchDelay) group.send_secret = &group.secrets.back();
    if (now - group.adoption_time >= kProvisionalDuration) group.best_version.is_established = true;
  }
}

std::vector<SecretNotice> GroupSecrets::take_notices(std::size_t count) {
  std::vector<SecretNotice> notices;
  for (auto& [address, group] : groups_) {
    if (!std::exchange(group.is_announced, true) && notices.size() < count) {
      notices.push_back({group.hash, group.best_version});
    }
  }
  while (notices.size() < std::min(count, groups_.size())) {
    auto entry = groups_.upper_bound(notice_cursor_);
    if (entry == groups_.end()) entry = groups_.begin();
    notice_cursor_ = entry->first;
    notices.push_back({entry->second.hash, entry->second.best_version});
  }
  return notices;
}

GroupPacket GroupSecrets::seal_packet(const GroupPacket& packet, const IpAddress& address, Bytes& storage,
                                      TimePoint now) {
  Group& group = groups_.at(address);
  group.seal_time = now;
  GroupPacket sealed = packet;
  sealed.stream.secret_id = group.send_secret->id;
  storage = copy_bytes(packet.bytes);
  storage.resize(storage.size() + get_tag_size(kCipher));
  std::array<std::uint8_t, kMaxStreamHeaderSize> header;
  group.send_secret->seal_cipher.seal(make_nonce(sealed), write_associated_data(sealed.stream, header), storage);
  sealed.bytes = storage;
  return sealed;
}

std::variant<GroupPacket, GroupSecrets::OpenError> GroupSecrets::open_packet(const GroupPacket& packet,
                                                                             Bytes& storage) {
  const std::optional<UdpTemplate>& udp_template = packet.stream.udp_template;
  const auto [first, last] =
      udp_template ? groups_.equal_range(udp_template->key.destination) : std::pair(groups_.begin(), groups_.end());
  for (auto entry = first; entry != last; ++entry) {
    const auto secret = std::ranges::find(entry->second.secrets, packet.stream.secret_id, &Secret::id);
    if (secret == entry->second.secrets.end()) continue;
    storage.resize(packet.bytes.size());
    std::array<std::uint8_t, kMaxStreamHeaderSize> header;
    if (!secret->open_cipher.open(make_nonce(packet), write_associated_data(packet.stream, header), packet.bytes,
                                  storage)) {
      return OpenError::kForged;
    }
    GroupPacket opened = packet;
    opened.stream.secret_id.reset();
    opened.bytes = ByteView(storage).first(storage.size() - get_tag_size(kCipher));
    // A member of one group must not be able to send to another.
    if (find_destination(opened) != entry->first) return OpenError::kForged;
    return opened;
  }
  return OpenError::kUnknownSecret;
}

}  // namespace kestrel
