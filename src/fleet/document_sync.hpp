// Spreads versioned documents to every node, and sends nothing once all peers agree. See journal/fleet-state.md.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/random.hpp"
#include "fleet/backoff.hpp"
#include "fleet/messages.hpp"

namespace kestrel {

using MessageSender = std::function<void(const std::string& peer, const FleetMessage& message)>;

class DocumentSync {
 public:
  // Verifies a document from a peer. If it is valid and newer, stores and applies it and calls set_document.
  using DocumentHandler = std::function<void(DocumentKind kind, std::string text)>;

  DocumentSync(std::string_view node_name, MessageSender send_message, DocumentHandler handle_document);

  void set_identity(std::uint32_t operator_id, bool is_watching);
  // A `version` of 0 removes the document.
  void set_document(DocumentKind kind, std::uint64_t version, std::string_view text);
  [[nodiscard]] DocumentId get_document_id(DocumentKind kind) const { return documents_[to_index(kind)].id; }

  // Maps the name of every peer to whether it is connected.
  void set_peers(const std::map<std::string, bool>& connections);
  // Returns the peer's last announcement without its lists, or null.
  [[nodiscard]] const Announcement* find_announcement(const std::string& peer) const;

  void handle_announcement(const std::string& peer, Announcement announcement, TimePoint now);
  void handle_request(const std::string& peer, const ChunkRequest& request);
  void handle_chunk(const std::string& peer, const Chunk& chunk, TimePoint now);

  [[nodiscard]] bool has_unsent_change() const { return inherited_cover_.has_value(); }
  // Sends what is due. Call it after each change, and every few hundred milliseconds.
  void send_messages(TimePoint now);

 private:
  struct Document {
    DocumentId id;
    std::string text;
    Bytes compressed_text;
    DocumentId base_id;  // Of the document that it replaced.
    Bytes delta;         // Compressed with that one as a dictionary.
  };

  struct Peer {
    bool is_connected = false;
    std::optional<Announcement> announcement;
    bool knows_identity = false;  // It has answered an announcement with the present operator and watch flag.
    bool is_covered = false;      // Another node announces the latest change to it.
    bool has_answered = false;    // Since the last announcement to it.
    Backoff retry;
    std::array<DocumentId, kDocumentKindCount> rejected_ids{};
  };

  struct Fetch {
    std::string peer;  // Empty: none is in progress.
    DocumentId id;
    Bytes bytes;
    Backoff retry;
    std::vector<NameHash> covered_peers;
  };

  [[nodiscard]] std::strong_ordering compare_document(const Peer& peer, DocumentKind kind) const;
  [[nodiscard]] bool is_behind(const Peer& peer) const;
  [[nodiscard]] bool offers_document(const Peer& peer, DocumentKind kind) const;
  void send_announcement(const std::string& name, const Peer& peer, bool is_reply, std::vector<NameHash> covered_peers);
  void send_announcements(TimePoint now);
  void check_covered_peer(TimePoint now);
  void start_fetch(DocumentKind kind, const std::string& name, std::vector<NameHash> covered_peers, TimePoint now);
  void retry_fetch(DocumentKind kind, TimePoint now);
  // Returns whether this node now has `id` or a newer document.
  bool receive_document(DocumentKind kind, DocumentId id, ByteView compressed_text,
                        std::vector<NameHash> covered_peers);

  MessageSender send_message_;
  DocumentHandler handle_document_;
  SeededRandom random_;
  std::uint32_t operator_id_ = 0;
  bool is_watching_ = false;
  std::array<Document, kDocumentKindCount> documents_;
  std::array<Fetch, kDocumentKindCount> fetches_;
  std::map<std::string, Peer> peers_;
  // Set from a change until send_messages: the nodes that the change's source covers.
  std::optional<std::vector<NameHash>> inherited_cover_;
  Backoff cover_check_;
};

}  // namespace kestrel
