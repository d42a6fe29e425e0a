// Keeps a peer informed of the newest summary that the driver has published for it, and sends nothing while that does
// not change. The engine does not read a summary. See journal/node-summaries.md.
#pragma once

#include "engine/node/peer.hpp"

namespace kestrel {

class SummaryService {
 public:
  SummaryService(NodeContext& node, const PeerList& peers) : node_(node), peers_(peers) {}

  // Call after the peers have changed.
  void update_peers();
  // Call when a connection starts or ends.
  void handle_connection(const Peer& peer);
  void handle_message(Peer& peer, const Delivery& delivery);
  void publish_summary(const Peer& peer, Bytes summary, SummaryChange change);

  [[nodiscard]] std::optional<ReceivedSummary> find_summary(PeerId peer) const;

 private:
  struct Outgoing {
    Bytes summary;
    TimePoint publish_time;
    SummaryChange change = SummaryChange::kNone;  // The largest since the last message.
    TimePoint change_time;                        // From when a random part of the spread delays it.
    double phase = 0;                             // That part, from 0 to 1.
    TimePoint send_time = kDistantPast;
    std::uint64_t revision = 0;         // Counts the messages.
    std::uint64_t needed_revision = 0;  // The first with the last change, or 0 once that is acknowledged.
    int attempt_count = 0;
    std::size_t reporter_count = 0;  // Of the nodes that send the peer summaries, as it last said.
  };

  struct Incoming {
    std::shared_ptr<const Bytes> summary;
    TimePoint publish_time;
    std::uint64_t revision = 0;  // 0 if the summary is from an earlier connection.
  };

  void add_change(Outgoing& outgoing, SummaryChange change);
  void serve_peers();
  // Returns when to call again.
  TimePoint serve_peer(Peer& peer, Outgoing& outgoing);
  void send_message(Peer& peer, ByteView message);

  NodeContext& node_;
  const PeerList& peers_;
  std::map<PeerId, Outgoing> outgoing_;
  std::map<PeerId, Incoming> incoming_;
  Timer timer_{node_.timers, [this] { serve_peers(); }};
};

}  // namespace kestrel
