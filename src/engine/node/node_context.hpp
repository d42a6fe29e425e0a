// What the peers and links of one node share.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/timer_queue.hpp"
#include "congestion/pacer.hpp"
#include "crypto/session_table.hpp"
#include "deadline/deadline_policy.hpp"
#include "deadline/outage_detector.hpp"
#include "engine/engine.hpp"
#include "engine/node/peer_directory.hpp"
#include "engine/node/shard_router.hpp"
#include "engine/video/splice_table.hpp"
#include "traffic/classifier.hpp"
#include "wire/frame_header.hpp"
#include "wire/records.hpp"

namespace kestrel {

class Link;

inline constexpr std::size_t kMaxFrameSize = 2200;

// Protocols between engines that travel as flows, with the deadlines and policies of a traffic class.
enum class Service : std::uint8_t {
  kPing,
  kGroupHello,
  kGroupPacket = 3,
  kDirectory,
  kPolicy,
  kVideoFocus = 6,
  kNodeSummary = 7
};

// A payload that a flow has put in order and checked against its deadline.
struct Delivery {
  PeerId peer{};
  TrafficClass traffic_class{};
  ByteView bytes;
  TimePoint ingress_time;  // On the local clock, and no later than the true time. Real-time classes only.
  TimePoint expiry_time = kNever;
  LinkId link{};  // Of the frame that arrived last.
  bool is_own_copy =
      false;  // A group packet that came on the session with its origin, so no member can have forged it.
};

// The calls from a connection to the node. They may queue packets on any connection, but must not send frames.
class DeliveryHandler {
 public:
  virtual ~DeliveryHandler() = default;
  // Returns the reason if the packet is dropped.
  virtual std::optional<DropReason> handle_ip_packet(const Delivery& delivery) = 0;
  virtual void handle_service_packet(Service service, const Delivery& delivery) = 0;
  // `return_path_id` leads back to where the record came from.
  virtual void handle_relay_record(PeerId peer, std::uint8_t return_path_id, const RelayRecord& record,
                                   TimePoint receive_time) = 0;
  virtual void handle_extension(PeerId peer, const Extension& extension) = 0;
};

// Counts the optional connections that this node is not releasing. See ConnectionPool.
struct PoolCounts {
  // The node sends handshakes to idle peers.
  [[nodiscard]] bool seeks_neighbors() const { return neighbor_count < target_count; }
  // It also searches for relays to them.
  [[nodiscard]] bool seeks_routes() const { return connection_count < target_count; }

  std::size_t target_count = SIZE_MAX;
  std::size_t connection_count = 0;
  std::size_t neighbor_count = 0;  // Those with a live direct path.
};

struct NodeContext {
  NodeContext(const EngineSettings& initial_settings, EngineOutput& engine_output, ChannelHandler* channel,
              DeliveryHandler& delivery, RandomSource& random_source, TimePoint start_time, ShardId shard = {});

  // A node with a certificate knows few peers beyond its neighbors.
  [[nodiscard]] bool is_in_large_fleet() const {
    return directory.get_entries().size() > settings.idle_peer_count ||
           (settings.certificate && heard_nodes.size() > settings.idle_peer_count / 2);
  }
  // True in a large fleet whose beacons show the neighbors, where sessions and routes for all pairs would fill a mesh.
  [[nodiscard]] bool connects_on_demand() const {
    return settings.role != Role::kPost && !heard_nodes.empty() && is_in_large_fleet();
  }
  [[nodiscard]] const ClassSettings& get_class(TrafficClass traffic_class) const {
    return settings.classes[to_index(traffic_class)];
  }
  // True unless the causal bound on the clocks proves that a packet which is delivered now meets its class's deadline.
  [[nodiscard]] bool may_exceed_deadline(const Delivery& delivery) const {
    return is_real_time(delivery.traffic_class) &&
           now + kDeliveryMargin - delivery.ingress_time > get_class(delivery.traffic_class).deadline;
  }
  void count_rejected_frame(FrameError error) { ++rejected_frames[to_index(error)]; }
  void count_relay_drop(RelayDrop reason) { ++relay_drops[to_index(reason)]; }
  void log_event(std::string_view message);

  EngineSettings settings;
  EngineOutput& output;
  ChannelHandler* channel_handler;
  DeliveryHandler& delivery_handler;
  RandomSource& random;
  SeededRandom jitter;
  ShardRouter shards;
  PeerDirectory directory{shards};
  SessionTable sessions;
  TimerQueue timers;
  Classifier classifier{{}};
  SpliceTable spliced_streams;
  absl::flat_hash_set<NodeTag> heard_nodes;  // Those whose group beacons arrive.
  PoolCounts pool;
  std::uint64_t rule_version = 0;  // Counts the reloads that changed the rules.

  TimePoint now;
  // Acknowledgements that arrived this recently may still wait in a socket, so they are not yet overdue.
  Duration backlog_age{};
  Duration pass_interval{};  // See TimeoutOptions.
  TimePoint next_pass_time = kDistantPast;
  TimePoint restore_turn_time = kDistantPast;  // The last time reserved for an initiation to a restored endpoint.
  // When the daemon last resumed after a pause. Silence before this time is its own, and says nothing about a link.
  TimePoint resume_time = kDistantPast;
  // A packet that waited during a pause is late by no fault of the fast paths. To a peer the pause looks like an
  // outage, whose grace period starts when the first frame arrives.
  [[nodiscard]] bool may_extend_deadline(TimePoint ingress_time) const {
    return ingress_time > resume_time + kConfirmationTime + OutageDetector::kGracePeriod;
  }

  TimePoint video_focus_end_time = kDistantPast;  // Until then, this node's video goes first.
  [[nodiscard]] bool has_video_focus() const { return now < video_focus_end_time; }

  std::array<ClassCounters, kClassCount> counters{};
  std::array<std::uint64_t, kFrameErrorNames.size()> rejected_frames{};
  std::array<std::uint64_t, kRelayDropNames.size()> relay_drops{};
  // The sums of all peers' MemoryAccounts.
  std::size_t inbound_flow_bytes = 0;
  std::size_t outbound_flow_bytes = 0;

  // Scratch space. One connection at a time builds frames, at most one for each path.
  std::array<std::array<std::uint8_t, kMaxFrameSize>, kPathIdCount> frame_buffers{};
  std::array<std::uint8_t, kMaxFrameSize> plaintext_buffer{};
  std::vector<Record> records;

 private:
  Pacer log_pacer_{10, 20s};
};

}  // namespace kestrel
