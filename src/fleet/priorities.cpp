#include "fleet/priorities.hpp"

#include <nlohmann/json.hpp>

#include "base/strings.hpp"
#include "crypto/keys.hpp"
#include "fleet/signature.hpp"

// The document is a signature of 64 bytes, or as many zeros, and then a JSON object.
namespace kestrel {
namespace {

constexpr std::string_view kPrioritiesDomain = "kestrel priorities";
constexpr std::size_t kMaxDocumentSize = 128 << 10;

bool has_operators(const Roster* roster) {
  return roster && std::ranges::any_of(roster->nodes, &RosterNode::is_operator);
}

}  // namespace

Result<> check_priorities(const VideoPriorities& priorities) {
  if (std::max(priorities.focus.size(), priorities.weights.size()) > kMaxPriorityEntryCount) {
    return make_error("the focus and the weights may each name at most {} nodes", kMaxPriorityEntryCount);
  }
  for (const auto& [name, weight] : priorities.weights) {
    if (weight >= kMinVideoWeight && weight <= kMaxVideoWeight) continue;
    return make_error("the weight of {:?} is {}; use {} to {}", name, weight, kMinVideoWeight, kMaxVideoWeight);
  }
  return {};
}

Result<std::string> encode_priorities(const VideoPriorities& priorities, const Roster* roster, const Key& private_key) {
  const std::string body = nlohmann::json{
      {"version", priorities.version},
      {"issuer", priorities.issuer},
      {"focus", priorities.focus},
      {"weights",
       priorities.weights}}.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  Signature signature{};
  if (has_operators(roster)) {
    const RosterNode* node = roster->find_node(derive_public_key(private_key));
    const auto key = derive_node_signing_key(private_key, roster->agreement_key);
    if (node == nullptr || !node->is_operator || !key) {
      return make_error("{:?} lacks the role \"operator\" in roster version {}; run this on a node that has it",
                        priorities.issuer, roster->version);
    }
    signature = key->sign_message(kPrioritiesDomain, to_bytes(body));
  }
  return std::string(to_text(signature)) + body;
}

std::optional<VideoPriorities> parse_priorities(std::string_view text, const Roster* roster) try {
  Signature signature{};
  if (text.size() < signature.size() || text.size() > kMaxDocumentSize) return std::nullopt;
  copy_bytes(to_bytes(text).first(signature.size()), signature);
  const std::string_view body = text.substr(signature.size());
  const auto is_signer = [&](const RosterNode& node) {
    return node.is_operator && verify_signature(node.signing_key, kPrioritiesDomain, to_bytes(body), signature);
  };
  if (has_operators(roster) && std::ranges::none_of(roster->nodes, is_signer)) return std::nullopt;
  const auto json = nlohmann::json::parse(body);
  if (!json.at("version").is_number_unsigned()) return std::nullopt;
  VideoPriorities priorities{json.at("version"), json.at("issuer"), json.at("focus"), json.at("weights")};
  if (priorities.version > INT64_MAX || !check_priorities(priorities)) return std::nullopt;
  return priorities;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace kestrel
