// Which of one peer's sessions sends, and which are retained. journal/sessions.md has the reasoning.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "crypto/session.hpp"

namespace kestrel {

// Both ends order the sessions between two incarnations by rank, and each sends under the highest that it can use.
struct SessionRank {
  // A Lamport counter: an initiation exceeds every generation that its sender has sent or received.
  std::uint64_t generation = 0;
  bool has_lower_initiator_key = false;

  auto operator<=>(const SessionRank&) const = default;
};

struct RankedSession : Session {
  using Session::Session;

  [[nodiscard]] bool is_pending() const { return !is_initiator() && !is_confirmed; }

  SessionRank rank;
  bool is_confirmed = false;  // A frame has arrived under it.
  // Responder only: the messages that created it.
  Bytes initiation;
  Bytes response;
};

// The sessions of all peers.
struct SessionDirectory {
  absl::flat_hash_map<std::uint32_t, RankedSession*> by_index;
  std::map<Bytes, RankedSession*> by_initiation;
};

class PeerSessions {
 public:
  // Sessions are listed in `directory` while they exist.
  explicit PeerSessions(SessionDirectory& directory) : directory_(directory) {}
  PeerSessions(const PeerSessions&) = delete;
  PeerSessions& operator=(const PeerSessions&) = delete;
  ~PeerSessions() { discard_sessions(); }

  [[nodiscard]] RankedSession* get_send_session() const { return send_session_; }
  [[nodiscard]] std::span<Session* const> list_receive_sessions() const { return receive_order_; }
  // True if an initiation with these values is known to be obsolete.
  [[nodiscard]] bool is_superseded(std::uint64_t incarnation, SessionRank rank) const;

  // True if the peer of `session` may still hold a connection under its incarnations, which this node has replaced.
  [[nodiscard]] bool may_revive_connection(const Session& session) const;
  // Destroys every session that does not belong to the current connection.
  void handle_new_local_incarnation();

  // Returns false if `session` was evicted at once.
  bool add_pending_session(std::unique_ptr<RankedSession> session);
  // `session` becomes the send session. Its initiation must be newer than the last change of the send session.
  void add_established_session(std::unique_ptr<RankedSession> session);
  // Handles the first frame under `session`. Returns true if it became the send session.
  bool confirm_session(RankedSession& session);
  void discard_sessions();

 private:
  struct GenerationFloor {
    std::uint64_t incarnation;
    std::uint64_t max_rejected_generation;
  };

  RankedSession& insert_session(std::unique_ptr<RankedSession> session);
  template <typename Predicate>
  void destroy_sessions(Predicate should_destroy);
  void set_send_session(RankedSession& session);
  void set_receive_session(RankedSession& session);
  [[nodiscard]] const RankedSession* choose_pending_eviction() const;
  void raise_generation_floor(const RankedSession& session);
  void update_receive_order();

  SessionDirectory& directory_;
  std::vector<std::unique_ptr<RankedSession>> sessions_;  // Oldest first.
  RankedSession* send_session_ = nullptr;
  // The highest confirmed session. It has the send session's incarnation, and the peer never again sends under a lower.
  RankedSession* receive_session_ = nullptr;
  std::vector<Session*> receive_order_;
  std::vector<GenerationFloor> generation_floors_;  // Least recently raised first.
  std::vector<IncarnationPair> replaced_incarnations_;
};

}  // namespace kestrel
