// Subscribes to this node's groups at each peer, tells the peer whether its broadcasts arrive, and receives its
// packets.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/averages.hpp"
#include "engine/multicast/group_sender.hpp"
#include "engine/multicast/repeat_deadline.hpp"
#include "engine/multicast/stream_merger.hpp"
#include "engine/node/peer.hpp"

namespace kestrel {

class GroupReceiver {
 public:
  // `deliver` checks an IP packet and writes it to the host, or returns why it does not.
  GroupReceiver(NodeContext& node, const PeerList& peers, MemberTable& members, GroupSender& sender,
                std::function<std::optional<DropReason>(const Delivery&)> deliver);

  [[nodiscard]] bool is_member(const IpAddress& group) const { return std::ranges::binary_search(groups_, group); }

  // Call after a reload.
  void update_groups();
  // The peer has connected or restarted.
  void handle_connection(Peer& peer);
  // Sends `peer`, or else every peer, a new subscription.
  void renew_subscriptions(std::optional<PeerId> peer);
  void handle_grant(PeerId peer, ByteView message);
  void handle_unicast_packet(const Delivery& delivery);
  void handle_broadcast_frame(const ReceivedFrame& frame);

 private:
  struct WaitingRepeat {
    GroupPacket packet;  // Views `bytes`.
    Bytes bytes;
    Repeat repeat;
    TimePoint receive_time;
  };
  // A peer, as a sender to this node's groups.
  struct Source {
    Source(GroupReceiver& receiver, Peer& source_peer);

    Peer& peer;
    StreamMerger& merger;
    Timer timer;
    std::uint64_t version = 1;
    std::uint64_t acknowledged_version = 0;
    ControlRetry retry;

    std::uint64_t groups_version = 1;  // The first version with the current groups.
    std::uint64_t target_version = 0;

    std::uint32_t key_set_id = 0;
    std::vector<GroupKey> keys;
    std::uint64_t counter = 0;      // Of the newest frame.
    TimePoint grant_time = kNever;  // Of the first grant, on the peer's clock.

    std::optional<LinkId> link;  // The peer's link whose broadcasts arrive.
    std::uint8_t beacon_sequence = 0;
    LinkId local_link{};  // On which the last one did.
    bool is_limited = false;
    TimePoint voice_time = kDistantPast;   // Of the last broadcast frame with voice.
    TimePoint prompt_time = kDistantPast;  // Of the last group frame that met no queue.
    TimePoint silence_timeout = kNever;
    DecayingSum losses{5s};
    TimePoint unicast_end = kDistantPast;  // Broadcasts were too lossy, and are not relied on before this time.

    // The repeats of this peer's packets that are late if a path from it still works.
    std::list<WaitingRepeat> waiting_repeats;
    Timer repeat_timer;
    TimePoint late_repeat_time = kDistantPast;        // When a repeat last showed the need for the peer's own copies.
    TimePoint repeated_position_time = kDistantPast;  // By a repeater, or by this node as one.
    TimePoint repeated_voice_time = kDistantPast;
    TimePoint late_speech_start;  // Every repeat of voice since then has been late.
    bool needs_own_copies = false;
  };

  Source* find_source(PeerId peer);
  StreamMerger& find_merger(PeerId origin);
  void forget_keys(Source& source);
  void change_subscription(Source& source);
  void request_unicast(Source& source);
  [[nodiscard]] Subscription make_subscription(const Source& source) const;
  [[nodiscard]] bool is_behind_queue(const Source& source) const;
  void review_source(Source& source);
  void review_medium();
  void record_inbound_load(PeerId sender, LinkId link, std::size_t size, bool is_copy);
  void handle_loss(PeerId origin);
  void track_link(Source& source, const GroupFrame& frame, LinkId local_link);
  void add_repeated_packet(const Source& repeater, const GroupPacket& packet, LinkId link);
  void merge_repeated_packet(PeerId origin, const GroupPacket& packet, const Repeat& repeat);
  void request_own_copies(Source& origin);
  void track_late_speech(Source& origin, bool is_late);
  // Merges or drops the repeat, or returns false if it has to wait for the probes.
  bool resolve_repeat(Source& origin, const WaitingRepeat& waiting);
  void resolve_repeats(Source& origin);
  void deliver_packet(const Delivery& delivery);

  NodeContext& node_;
  const PeerList& peers_;
  MemberTable& members_;
  GroupSender& sender_;
  std::function<std::optional<DropReason>(const Delivery&)> deliver_;
  std::vector<IpAddress> groups_;  // Sorted.
  bool accepts_keys_ = false;
  bool repeats_packets_ = false;
  TimePoint broadcast_receive_time_;
  std::map<PeerId, StreamMerger> mergers_;  // By origin, which needs no connection.
  std::map<PeerId, Source> sources_;
  absl::flat_hash_map<std::uint32_t, Source*> sources_by_key_set_;
  Timer silence_timer_;
};

}  // namespace kestrel
