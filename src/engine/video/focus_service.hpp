// Replicates the newest VideoFocus among the posts, the pilots and the focused node, and sends nothing once they agree.
// See journal/video-focus.md.
#pragma once

#include "engine/node/peer.hpp"

namespace kestrel {

class FocusService {
 public:
  FocusService(NodeContext& node, const PeerList& peers) : node_(node), peers_(peers) {}

  // See Engine::set_video_focus and Engine::restore_video_focus.
  FocusOutcome set_focus(const std::string& node_name, Duration duration);
  void restore_focus(const VideoFocus& focus, bool is_same_boot);
  // Call after the settings and the peers have changed.
  void update_peers();
  // Call when a connection starts or ends.
  void handle_connection(const Peer& peer);
  void handle_message(Peer& peer, const Delivery& delivery);

  [[nodiscard]] std::optional<VideoFocusStatus> get_status() const;

 private:
  // What the shards of a node have in common.
  struct Replica {
    VideoFocus focus;
    bool is_own = false;  // This node issued it since its boot, so its issue_time is exact.
    FocusState state = FocusState::kPending;
  };

  struct PeerState {
    TimePoint focus_end_time = kDistantPast;  // Of the focus that the peer is thought to hold.
    // The rest is of the current connection.
    FocusVersion reported_version;
    FocusVersion acknowledged_version;
    TimePoint retry_time = kDistantPast;
    int attempt_count = 0;
  };

  // Both keep the newer replica. The first also passes a change to the other shards.
  void update_replica(const Replica& replica);
  bool merge_replica(const Replica& replica);
  // Returns true if `own_focus` was issued after `other`, which has a higher version, and gives it a higher one still.
  bool reissue_focus(VideoFocus own_focus, const VideoFocus& other);
  void merge_focus(const VideoFocus& focus, bool is_trusted);
  [[nodiscard]] bool is_active() const { return node_.now < replica_.focus.get_end_time(); }
  // True if the peer is focused or acts on an older focus, and so is worth a handshake.
  [[nodiscard]] bool is_affected(const Peer& peer, const PeerState& state) const;
  [[nodiscard]] bool needs_announcement(const Peer& peer, const PeerState& state) const;
  void schedule_peer(const Peer& peer);
  void serve_peers();
  void send_message(Peer& peer, const PeerState& state);
  void report_focus();

  NodeContext& node_;
  const PeerList& peers_;
  Replica replica_;
  std::map<PeerId, PeerState> states_;
  Timer send_timer_{node_.timers, [this] { serve_peers(); }};
  Timer report_timer_{node_.timers, [this] { report_focus(); }};
};

}  // namespace kestrel
