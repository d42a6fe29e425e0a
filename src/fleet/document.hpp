// The identity of a versioned document that spreads to every node.
#pragma once

#include <filesystem>

#include "crypto/kdf.hpp"

namespace kestrel {

enum class DocumentKind : std::uint8_t { kRoster, kPriorities };
inline constexpr std::size_t kDocumentKindCount = 2;

// The highest wins. The digest decides between equal versions, which two sides of a partition can both issue.
struct DocumentId {
  std::uint64_t version = 0;  // 0: no document.
  std::uint64_t digest = 0;

  auto operator<=>(const DocumentId&) const = default;
};

inline DocumentId make_document_id(std::uint64_t version, std::string_view text) {
  const Digest digest = compute_digest(to_bytes(text), {});
  return {version, ByteReader(digest).read_integer(sizeof(DocumentId::digest))};
}

// Holds the documents, the metered totals and the events.
inline std::filesystem::path get_fleet_directory(const std::filesystem::path& state_directory) {
  return state_directory / "fleet";
}

}  // namespace kestrel
