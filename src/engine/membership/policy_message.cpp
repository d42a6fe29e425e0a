// The byte layout of each message, by its type:
// - 0 and 1, summary, where 1 requests a reply: the revision, the acknowledged revision, and for each trusted authority
//   its key id and the version and digest of each policy.
// - 2, request: digest, offset, size.
// - 3 and 4, chunk, where 4 is the last: digest, offset, bytes.
//
// Messages travel in the position class, or in the command class after a failure while only radios are alive. A reply
// has the class of its request.
#include "engine/membership/policy_message.hpp"

namespace kestrel {
namespace {

enum MessageType : std::uint8_t { kSummary, kSummaryWithRequest, kRequest, kChunk, kLastChunk };

constexpr std::size_t kIdSize = 8;
constexpr std::size_t kMaxVarintSize = get_varint_size(UINT64_MAX);
constexpr std::size_t kMaxMessageSize =
    1 + 3 * kMaxVarintSize +
    kMaxAuthorityCount * (kIdSize + 1 + TrustStore::kMaxPolicyCount * (kMaxVarintSize + kIdSize));
static_assert(kMaxMessageSize >= 1 + kIdSize + kMaxVarintSize + PolicyRequest::kMaxSize);

void write_message(ByteWriter& writer, const PolicySummary& summary) {
  writer.write_byte(summary.requests_reply ? kSummaryWithRequest : kSummary);
  writer.write_varint(summary.revision);
  writer.write_varint(summary.acknowledged_revision);
  writer.write_varint(summary.inventory.size());
  for (const auto& [authority_id, ids] : summary.inventory) {
    writer.write_integer(static_cast<std::uint64_t>(authority_id), kIdSize);
    writer.write_varint(ids.size());
    for (const PolicyId& id : ids) {
      writer.write_varint(id.version);
      writer.write_integer(id.digest, kIdSize);
    }
  }
}

void write_message(ByteWriter& writer, const PolicyRequest& request) {
  writer.write_byte(kRequest);
  writer.write_integer(request.digest, kIdSize);
  writer.write_varint(request.offset);
  writer.write_varint(request.size);
}

void write_message(ByteWriter& writer, const PolicyChunk& chunk) {
  writer.write_byte(chunk.is_last ? kLastChunk : kChunk);
  writer.write_integer(chunk.digest, kIdSize);
  writer.write_varint(chunk.offset);
  writer.write_bytes(chunk.bytes);
}

PolicyInventory read_inventory(ByteReader& reader) {
  PolicyInventory inventory;
  for (std::uint64_t count = reader.read_varint(kMaxAuthorityCount); count > 0; --count) {
    std::set<PolicyId>& ids = inventory[KeyId{reader.read_integer(kIdSize)}];
    ids.clear();
    for (std::uint64_t id_count = reader.read_varint(TrustStore::kMaxPolicyCount); id_count > 0; --id_count) {
      ids.insert({reader.read_varint(), reader.read_integer(kIdSize)});
    }
  }
  return inventory;
}

}  // namespace

PolicyInventory list_policy_ids(const TrustStore& trust_store) {
  PolicyInventory inventory;
  for (const Authority& authority : trust_store.get_authorities()) inventory[compute_key_id(authority.public_key)];
  for (const auto& policy : trust_store.get_policies()) {
    inventory[policy->authority_id].insert({policy->version, policy->digest});
  }
  return inventory;
}

Bytes encode_policy_message(const PolicyMessage& message) {
  std::array<std::uint8_t, kMaxMessageSize> buffer{};
  ByteWriter writer(buffer);
  std::visit([&](const auto& content) { write_message(writer, content); }, message);
  return copy_bytes(writer.get_written_bytes());
}

std::optional<PolicyMessage> parse_policy_message(ByteView bytes) {
  ByteReader reader(bytes);
  std::optional<PolicyMessage> message;
  const std::uint8_t type = reader.read_byte();
  if (type == kSummary || type == kSummaryWithRequest) {
    message =
        PolicySummary{reader.read_varint(), reader.read_varint(), type == kSummaryWithRequest, read_inventory(reader)};
  } else if (type == kRequest) {
    message = PolicyRequest{reader.read_integer(kIdSize), reader.read_varint(kMaxPolicySize),
                            reader.read_varint(PolicyRequest::kMaxSize)};
  } else if (type == kChunk || type == kLastChunk) {
    message = PolicyChunk{reader.read_integer(kIdSize), reader.read_varint(kMaxPolicySize), type == kLastChunk,
                          reader.read_remaining_bytes()};
    if (std::get<PolicyChunk>(*message).bytes.size() > PolicyRequest::kMaxSize) reader.invalidate();
  }
  return reader.is_valid() ? message : std::nullopt;
}

}  // namespace kestrel
