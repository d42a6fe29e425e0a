#include "fleet/document_sync.hpp"

#include <zstd.h>

#include "fleet/roster.hpp"

namespace kestrel {
namespace {

constexpr std::array kKinds = {DocumentKind::kRoster, DocumentKind::kPriorities};
constexpr std::size_t kWindowSize = 8 * kChunkSize;
constexpr int kCompressionLevel = 9;

constexpr std::size_t kMaxCoveredPeerCount = 128;

Bytes compress_text(std::string_view text, std::string_view dictionary) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, !dictionary.empty());
  ZSTD_CCtx_refPrefix(context.get(), dictionary.data(), dictionary.size());
  Bytes bytes(ZSTD_compressBound(text.size()));
  const std::size_t size = ZSTD_compress2(context.get(), bytes.data(), bytes.size(), text.data(), text.size());
  KESTREL_CHECK(!ZSTD_isError(size));
  return {bytes.data(), bytes.data() + size};
}

// A dictionary that the compressor did not use does no harm.
std::optional<std::string> decompress_text(ByteView bytes, std::string_view dictionary) {
  const auto size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > kMaxRosterSize) return std::nullopt;
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), dictionary.data(), dictionary.size());
  std::string text(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), text.data(), size, bytes.data(), bytes.size()) != size) return std::nullopt;
  return text;
}

}  // namespace

DocumentSync::DocumentSync(std::string_view node_name, MessageSender send_message, DocumentHandler handle_document)
    : send_message_(std::move(send_message)),
      handle_document_(std::move(handle_document)),
      random_(compute_name_hash(node_name)) {}

void DocumentSync::set_identity(std::uint32_t operator_id, bool is_watching) {
  if (operator_id == operator_id_ && is_watching == is_watching_) return;
  operator_id_ = operator_id;
  is_watching_ = is_watching;
  for (auto& [name, peer] : peers_) {
    peer.knows_identity = false;
    peer.retry = {};
  }
}

void DocumentSync::set_document(DocumentKind kind, std::uint64_t version, std::string_view text) {
  const DocumentId id = version == 0 ? DocumentId() : make_document_id(version, text);
  if (id == get_document_id(kind)) return;
  Document& document = documents_[to_index(kind)];
  document = {id, std::string(text), compress_text(text, ""), document.id, compress_text(text, document.text)};
  if (fetches_[to_index(kind)].id <= id) fetches_[to_index(kind)] = {};
  inherited_cover_.emplace();
  if (kind != DocumentKind::kRoster) return;
  for (auto& [name, peer] : peers_) peer.rejected_ids = {};  // The roles may have changed.
}

void DocumentSync::set_peers(const std::map<std::string, bool>& connections) {
  std::erase_if(peers_, [&](const auto& entry) { return !connections.contains(entry.first); });
  for (const auto& [name, is_connected] : connections) {
    Peer& peer = peers_[name];
    if (std::exchange(peer.is_connected, is_connected) || !is_connected) continue;
    peer.is_covered = false;
    peer.retry = {};
  }
}

const Announcement* DocumentSync::find_announcement(const std::string& peer) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && entry->second.announcement ? &*entry->second.announcement : nullptr;
}

// Compares the peer's document with this node's. Documents that cannot replace each other count as equal.
std::strong_ordering DocumentSync::compare_document(const Peer& peer, DocumentKind kind) const {
  if (!peer.announcement ||
      (kind == DocumentKind::kRoster && (operator_id_ == 0 || peer.announcement->operator_id != operator_id_))) {
    return std::strong_ordering::equal;
  }
  return peer.announcement->documents[to_index(kind)] <=> get_document_id(kind);
}

bool DocumentSync::is_behind(const Peer& peer) const {
  return std::ranges::any_of(kKinds, [&](DocumentKind kind) { return std::is_lt(compare_document(peer, kind)); });
}

bool DocumentSync::offers_document(const Peer& peer, DocumentKind kind) const {
  return peer.is_connected && std::is_gt(compare_document(peer, kind)) &&
         peer.announcement->documents[to_index(kind)] != peer.rejected_ids[to_index(kind)];
}

void DocumentSync::send_announcement(const std::string& name, const Peer& peer, bool is_reply,
                                     std::vector<NameHash> covered_peers) {
  Announcement announcement{
      is_reply, is_watching_, operator_id_, {documents_[0].id, documents_[1].id}, std::move(covered_peers)};
  std::size_t free_size = kMaxAnnouncementListSize;
  for (const DocumentKind kind : kKinds) {
    if (!std::is_lt(compare_document(peer, kind))) continue;
    const Document& document = documents_[to_index(kind)];
    const bool has_base = peer.announcement->documents[to_index(kind)] == document.base_id;
    const Bytes& update = has_base ? document.delta : document.compressed_text;
    if (update.size() > free_size) continue;
    announcement.updates[to_index(kind)] = update;
    free_size -= update.size();
  }
  announcement.covered_peers.resize(std::min(announcement.covered_peers.size(), free_size / sizeof(NameHash)));
  send_message_(name, announcement);
}

void DocumentSync::handle_announcement(const std::string& name, Announcement announcement, TimePoint now) {
  Peer& peer = peers_[name];
  const std::vector<NameHash> covered_peers = std::exchange(announcement.covered_peers, {});
  const auto updates = std::exchange(announcement.updates, {});
  // A peer repeats its announcement until it has the reply, which also introduces this node.
  peer.knows_identity |= announcement.is_reply || (!peer.announcement && !is_watching_);
  peer.announcement = announcement;
  peer.is_connected = peer.has_answered = true;
  peer.is_covered = false;
  // An update fails if this node no longer has its base. The whole document is then fetched.
  for (const DocumentKind kind : kKinds) {
    if (updates[to_index(kind)].empty() || !offers_document(peer, kind)) continue;
    receive_document(kind, announcement.documents[to_index(kind)], updates[to_index(kind)], covered_peers);
  }
  if (!announcement.is_reply) {
    send_announcement(name, peer, /*is_reply=*/true, {});
    if (peer.retry.is_due(now)) peer.retry.record_attempt(now);
  }
  for (const DocumentKind kind : kKinds) {
    if (offers_document(peer, kind) && announcement.documents[to_index(kind)] > fetches_[to_index(kind)].id) {
      start_fetch(kind, name, covered_peers, now);
    }
  }
}

void DocumentSync::start_fetch(DocumentKind kind, const std::string& name, std::vector<NameHash> covered_peers,
                               TimePoint now) {
  Fetch& fetch = fetches_[to_index(kind)] = {.peer = name,
                                             .id = peers_.at(name).announcement->documents[to_index(kind)],
                                             .covered_peers = std::move(covered_peers)};
  fetch.retry.record_attempt(now);
  send_message_(name, ChunkRequest{kind, fetch.id});
}

// A stalled transfer moves to another peer that has the document, if there is one.
void DocumentSync::retry_fetch(DocumentKind kind, TimePoint now) {
  Fetch& fetch = fetches_[to_index(kind)];
  const auto source = peers_.find(fetch.peer);
  const bool has_source = source != peers_.end() && offers_document(source->second, kind) &&
                          source->second.announcement->documents[to_index(kind)] == fetch.id;
  if (has_source && !fetch.retry.is_due(now)) return;
  std::vector<std::string> names;
  for (const auto& [name, peer] : peers_) {
    if (offers_document(peer, kind) && !(has_source && name == fetch.peer)) names.push_back(name);
  }
  if (!names.empty()) {
    const Backoff retry = has_source ? fetch.retry : Backoff();
    start_fetch(kind, names[random_.draw_integer() % names.size()], {}, now);
    fetch.retry = retry;
  } else if (has_source) {
    send_message_(fetch.peer, ChunkRequest{kind, fetch.id, fetch.bytes.size()});
  } else {
    fetch = {};
    return;
  }
  fetch.retry.record_attempt(now);
}

void DocumentSync::handle_request(const std::string& name, const ChunkRequest& request) {
  const DocumentId id = get_document_id(request.kind);
  const Bytes& bytes = documents_[to_index(request.kind)].compressed_text;
  if (request.id != id) return send_announcement(name, peers_[name], /*is_reply=*/true, {});
  if (request.offset >= bytes.size()) return;
  const std::size_t end_offset = std::min(bytes.size(), (request.offset / kWindowSize + 1) * kWindowSize);
  for (std::size_t offset = request.offset; offset < end_offset; offset += kChunkSize) {
    const ByteView part = ByteView(bytes).subspan(offset, std::min(kChunkSize, end_offset - offset));
    send_message_(name, Chunk{request.kind, id, offset, bytes.size(), {part.begin(), part.end()}});
  }
}

void DocumentSync::handle_chunk(const std::string& name, const Chunk& chunk, TimePoint now) {
  Fetch& fetch = fetches_[to_index(chunk.kind)];
  const auto source = peers_.find(name);
  if (name != fetch.peer || source == peers_.end() || !source->second.announcement || chunk.id != fetch.id ||
      chunk.offset != fetch.bytes.size() || chunk.total_size > kMaxRosterSize ||
      chunk.bytes.size() < std::min(kChunkSize, chunk.total_size - chunk.offset)) {
    return;
  }
  fetch.bytes.insert(fetch.bytes.end(), chunk.bytes.begin(), chunk.bytes.end());
  fetch.retry = {};
  fetch.retry.record_attempt(now);
  if (fetch.bytes.size() < chunk.total_size) {
    if (fetch.bytes.size() % kWindowSize == 0) {
      send_message_(name, ChunkRequest{chunk.kind, fetch.id, fetch.bytes.size()});
    }
    return;
  }
  Fetch finished = std::exchange(fetch, {});
  if (!receive_document(chunk.kind, finished.id, finished.bytes, std::move(finished.covered_peers))) {
    source->second.rejected_ids[to_index(chunk.kind)] = finished.id;
  }
  send_announcement(name, source->second, /*is_reply=*/true, {});
}

bool DocumentSync::receive_document(DocumentKind kind, DocumentId id, ByteView compressed_text,
                                    std::vector<NameHash> covered_peers) {
  const bool has_other_change = inherited_cover_.has_value();
  std::optional<std::string> text = decompress_text(compressed_text, documents_[to_index(kind)].text);
  if (text) handle_document_(kind, std::move(*text));
  if (get_document_id(kind) < id) return false;
  if (!has_other_change) inherited_cover_ = std::move(covered_peers);
  return true;
}

// A message wakes every path to an idle peer, so each change is announced to each node about once: the announcement
// lists the nodes that have been told, and its receiver tells only the others.
void DocumentSync::send_announcements(TimePoint now) {
  std::vector<NameHash> covered_peers;
  if (inherited_cover_) {
    covered_peers = *std::exchange(inherited_cover_, {});
    const std::set<NameHash> inherited_peers(covered_peers.begin(), covered_peers.end());
    for (auto& [name, peer] : peers_) {
      const NameHash hash = compute_name_hash(name);
      peer.is_covered = inherited_peers.contains(hash);
      peer.retry = {};
      if (peer.is_connected && !peer.is_covered) covered_peers.push_back(hash);
    }
    covered_peers.resize(std::min(covered_peers.size(), kMaxCoveredPeerCount));
    cover_check_ = {};
    cover_check_.record_attempt(now);
  }
  for (auto& [name, peer] : peers_) {
    if (!peer.is_connected || !peer.retry.is_due(now)) continue;
    if (peer.knows_identity && (peer.is_covered || !is_behind(peer))) continue;
    // A peer that answers and stays behind is fetching the document, or refuses it.
    peer.retry.record_attempt(
        now, std::exchange(peer.has_answered, false) ? Backoff::kMaxCheckInterval : Backoff::kMaxInterval);
    send_announcement(name, peer, /*is_reply=*/false, covered_peers);
  }
}

// The node that covers a peer may fail first. Each node therefore checks its covered peers, one at a time and ever more
// slowly. A peer that learns of the change this way tells all of its own.
void DocumentSync::check_covered_peer(TimePoint now) {
  if (!cover_check_.is_due(now)) return;
  cover_check_.record_attempt(now, Backoff::kMaxCheckInterval);
  std::vector<Peer*> candidates;
  for (auto& [name, peer] : peers_) {
    if (peer.is_covered && peer.is_connected && is_behind(peer)) candidates.push_back(&peer);
  }
  if (!candidates.empty()) candidates[random_.draw_integer() % candidates.size()]->is_covered = false;
}

void DocumentSync::send_messages(TimePoint now) {
  check_covered_peer(now);
  send_announcements(now);
  for (const DocumentKind kind : kKinds) retry_fetch(kind, now);
}

}  // namespace kestrel
