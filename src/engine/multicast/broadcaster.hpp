// Sends group packets on one link under the group's key: to its broadcast address, or the same frame to each member.
//
// Nothing is acknowledged. Each frame repeats the recent packets, as often as the members' loss calls for, and beacons
// fill the pauses so that a member notices when it stops hearing the link. See journal/multicast.md.
#pragma once

#include "base/averages.hpp"
#include "engine/multicast/group_message.hpp"
#include "engine/multicast/group_pacer.hpp"
#include "engine/multicast/queue_prober.hpp"

namespace kestrel {

class Broadcaster {
 public:
  Broadcaster(NodeContext& node, const PeerList& peers, LoadDetector& load_detector, Link& link, GroupKeySet& keys,
              bool is_directed);

  [[nodiscard]] const Link& get_link() const { return link_; }
  [[nodiscard]] bool is_sending_voice() const;
  // Returns false if the link is down or `packet` does not fit one of its frames.
  [[nodiscard]] bool can_carry(const GroupPacket& packet) const;
  // The same for the path MTU of `member`.
  [[nodiscard]] bool can_carry(const GroupPacket& packet, PeerId member) const;
  // `members` is not empty, and each has a path on the link if the frames are directed. `includes_all_members` says
  // that every subscriber holds the key of `group`, so its frames replace beacons.
  void offer_packet(const GroupPacket& packet, const IpAddress& group, std::span<const PeerId> members,
                    bool includes_all_members, TimePoint ingress_time);
  // A frame of another node has arrived on this link after `lost_count` lost ones. Radios retry unicast frames and not
  // broadcasts, so the members' paths can understate the loss.
  void add_loss_sample(int lost_count);
  // Call for each group frame of another node on this link.
  void add_inbound_sample(PeerId source, Duration queue_delay) { pacer_.add_inbound_sample(source, queue_delay); }
  // Sets how many nodes share the link's budget for idle beacons. 0 stops them.
  void set_node_count(std::size_t node_count);
  // A member has just got the keys, and uses broadcasts once it hears one.
  void send_early_beacons();

 private:
  struct Entry {
    GroupPacket packet;  // Views `bytes`.
    Bytes bytes;
    IpAddress group;
    std::vector<Endpoint> endpoints;
    bool includes_all_members = false;
    std::size_t frame_capacity = 0;  // Of a frame that reaches all of its members.
    TimePoint ingress_time;
    TimePoint send_time = kDistantPast;
    Duration repeat_interval{};
    bool is_batched = false;  // Its first transmission waits for the next repeat of the other entries.
    int copy_count = 0;
    int sent_count = 0;
    bool is_superseded = false;  // It is dropped if the rate has delayed a frame since it arrived.
  };

  [[nodiscard]] std::size_t get_frame_capacity(std::optional<PeerId> member = std::nullopt) const;
  void check_path_mtu(std::span<const PeerId> members);
  [[nodiscard]] int plan_copy_count() const;
  [[nodiscard]] TimePoint get_budget_time(const Entry& entry) const;
  [[nodiscard]] Duration get_beacon_interval() const;
  [[nodiscard]] TimePoint get_due_time(const Entry& entry) const;
  // Returns false if the class of `packet` has no room for it.
  bool make_room(const GroupPacket& packet);
  void update_rate();
  void send_due_probe(TrafficClass traffic_class);
  void remove_finished_entries();
  // Returns the entries of the next frame, or none if no entry is due.
  std::vector<Entry*> select_entries();
  void send_due_frames();
  // Sends a beacon if `entries` is empty.
  void send_frame(std::span<Entry* const> entries);
  void count_drops(const GroupPacket& packet, DropReason reason, std::size_t count = 1);

  NodeContext& node_;
  const PeerList& peers_;
  Link& link_;
  GroupKeySet& keys_;
  const bool is_directed_;
  Timer timer_;
  QueueProber prober_;
  GroupPacer pacer_;
  DecayingSum offered_bytes_{200ms};  // For one endpoint, without repeats.
  DecayingSum proven_bytes_{500ms};
  double burst_rate_ = 0;  // What the last burst needs for its repeats.
  TimePoint burst_end_ = kDistantPast;
  std::size_t unchecked_size_ = 0;  // Of the largest frame since `mtu_check_time_`.
  TimePoint mtu_check_time_ = kDistantPast;
  std::size_t mtu_check_count_ = 0;
  TimePoint limit_time_ = kDistantPast;  // When the rate last delayed a frame.
  std::deque<Entry> entries_;
  std::optional<double> loss_;
  double lost_per_received_ = 0;
  TimePoint voice_time_ = kDistantPast;
  TimePoint packet_time_ = kDistantPast;
  TimePoint frame_time_ = kDistantPast;
  TimePoint beacon_time_ = kDistantPast;  // Of the last frame that every member could open.
  Duration announced_interval_{};         // In that frame.
  std::size_t frame_count_ = 0;
  std::size_t node_count_ = 0;
  int early_beacon_count_ = 0;
  std::uint8_t beacon_sequence_ = 0;
};

}  // namespace kestrel
