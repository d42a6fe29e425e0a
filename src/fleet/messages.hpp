// The messages that carry fleet state between peers. docs/fleet.md gives their layout.
#pragma once

#include <variant>

#include "fleet/document.hpp"
#include "fleet/summary.hpp"

namespace kestrel {

inline constexpr std::size_t kChunkSize = 960;
// Of an announcement's updates and covered peers together. Its other fields take at most 60 bytes.
inline constexpr std::size_t kMaxAnnouncementListSize = 940;

// The documents that the sender has.
struct Announcement {
  bool is_reply = false;  // Any other announcement is answered.
  bool is_watching = false;
  std::uint32_t operator_id = 0;  // The start of the operator's key, or 0. Only one operator's rosters compare.
  std::array<DocumentId, kDocumentKindCount> documents{};
  std::vector<NameHash> covered_peers;  // Other nodes announce to these, so the receiver need not.
  // Each document that the receiver lacks, if it is small when compressed with the receiver's version as a dictionary.
  std::array<Bytes, kDocumentKindCount> updates;

  bool operator==(const Announcement&) const = default;
};

// Asks for the next window of chunks.
struct ChunkRequest {
  DocumentKind kind{};
  DocumentId id;
  std::uint64_t offset = 0;

  bool operator==(const ChunkRequest&) const = default;
};

// A part of a compressed document.
struct Chunk {
  DocumentKind kind{};
  DocumentId id;
  std::uint64_t offset = 0;
  std::uint64_t total_size = 0;
  Bytes bytes;

  bool operator==(const Chunk&) const = default;
};

struct SummaryUpdate {
  std::uint8_t sequence = 0;
  NodeSummary summary;

  bool operator==(const SummaryUpdate&) const = default;
};

struct SummaryAck {
  std::uint8_t sequence = 0;

  bool operator==(const SummaryAck&) const = default;
};

using FleetMessage = std::variant<Announcement, ChunkRequest, Chunk, SummaryUpdate, SummaryAck>;

Bytes encode_fleet_message(const FleetMessage& message);
std::optional<FleetMessage> parse_fleet_message(ByteView bytes);

// Removes the last elements of the longest lists until the summary fits in one message.
void limit_summary_size(NodeSummary& summary);

}  // namespace kestrel
