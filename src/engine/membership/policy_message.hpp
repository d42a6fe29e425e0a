// The messages by which peers compare and fetch policies. policy_message.cpp has the byte layout.
#pragma once

#include <map>
#include <variant>

#include "identity/trust_store.hpp"

namespace kestrel {

struct PolicyId {
  std::uint64_t version = 0;
  std::uint64_t digest = 0;

  auto operator<=>(const PolicyId&) const = default;
};

// Has an entry for each authority that the node trusts, also for one without a policy.
using PolicyInventory = std::map<KeyId, std::set<PolicyId>>;

PolicyInventory list_policy_ids(const TrustStore& trust_store);

struct PolicySummary {
  std::uint64_t revision = 0;  // Counts the changes of the sender's inventory, from 1.
  std::uint64_t acknowledged_revision = 0;
  bool requests_reply = false;
  PolicyInventory inventory;
};

struct PolicyRequest {
  static constexpr std::size_t kMaxSize = 1024;

  std::uint64_t digest = 0;
  std::size_t offset = 0;
  std::size_t size = 0;
};

struct PolicyChunk {
  std::uint64_t digest = 0;
  std::size_t offset = 0;
  bool is_last = false;
  ByteView bytes;
};

using PolicyMessage = std::variant<PolicySummary, PolicyRequest, PolicyChunk>;

Bytes encode_policy_message(const PolicyMessage& message);
// Returns nothing for a malformed message, or one of an unknown type. A chunk refers to `bytes`.
std::optional<PolicyMessage> parse_policy_message(ByteView bytes);

}  // namespace kestrel
