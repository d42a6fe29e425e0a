// The state that the parts of one connection share: its paths in both directions, and the peer's clock.
//
// A connection joins one incarnation of each peer. It outlives rekeying and link outages.
#pragma once

#include "engine/link.hpp"
#include "path/path.hpp"
#include "path/receive_log.hpp"
#include "wire/compact_slots.hpp"
#include "wire/piece_assembler.hpp"

namespace kestrel {

// The receiver keeps this much of each deadline for the host to deliver the packet.
inline constexpr Duration kDeliveryMargin = 3ms;
// A smaller standing queue may be jitter, and a slow path that counted as fast could deliver no stretched packet.
inline constexpr Duration kMinStandingQueue = 20ms;
// A path with a longer one-way delay carries few probes, and reports only about itself.
inline constexpr Duration kSlowPathDelay = 100ms;

struct PeerPath;

class ItemListener {
 public:
  virtual ~ItemListener() = default;
  virtual void handle_item_outcome(PeerPath& path, const SentItem& item, bool has_arrived) = 0;
};

// The direction toward the peer.
struct PeerPath final : SendListener {
  PeerPath(std::uint8_t path_id, std::uint64_t first_packet_number, Link& local_link, ItemListener& item_listener);

  void handle_item_outcome(const SentItem& item, std::uint64_t packet_number, bool has_arrived) override;

  [[nodiscard]] bool can_send() const { return link.is_up() && endpoint.has_value(); }
  [[nodiscard]] bool is_alive() const { return can_send() && model.liveness.is_alive(); }
  [[nodiscard]] PathState get_state(TimePoint now) const;
  // Returns half of the minimum round trip, with the jitter.
  [[nodiscard]] Duration get_one_way_delay() const;

  const std::uint8_t id;
  Link& link;
  ItemListener& listener;
  Path model;
  // Set to a default value on links without addresses.
  std::optional<Endpoint> endpoint;
  std::optional<Endpoint> configured_endpoint;
  bool is_configured = false;
  CompactSlots compact_slots;
  TimePoint long_header_time = kDistantPast;
  TimePoint large_frame_time = kDistantPast;
  TimePoint train_time = kDistantPast;  // When two large frames last left together.
};

// The direction from the peer, under the peer's path id.
struct InboundPath {
  // Tells `reverse` if either direction seems saturated. Call for each frame, before it is added to `log`.
  // `urgent_size` is the frame's size if it has data of the urgent tier, and otherwise 0.
  void check_saturation(std::uint64_t packet_number, std::size_t urgent_size, TimePoint now);

  ReceiveLog log;
  CompactSlots compact_slots;
  PieceAssembler pieces;
  ElasticLimiter::SenderCounter elastic_counter;
  PeerPath* reverse = nullptr;  // The path that leads back to where these frames come from.
  TimePoint receive_time = kDistantPast;
  TimePoint ping_time = kDistantPast;  // When a ping was last answered at once.
  // When the peer was last heard on this path's link, in a frame of this path or a handshake or broadcast.
  TimePoint contact_time = kDistantPast;
  bool is_serial = false;
  int remaining_report_count = 0;
  double lost_per_received = 0;  // The recent ratio of lost frames to received ones.
  DecayingSum urgent_bytes{500ms};
};

inline Duration get_max_fast_delay(const ClassSettings& settings) { return settings.deadline * 3 / 4 + 5ms; }

inline void keep_minimum(std::optional<Duration>& minimum, std::optional<Duration> value) {
  if (value) minimum = std::min(minimum.value_or(*value), *value);
}

struct ConnectionState {
  [[nodiscard]] TimePoint get_now() const { return node.now; }
  // Returns null if there is none.
  [[nodiscard]] PeerPath* find_path(std::uint8_t path_id) const {
    const auto path = std::ranges::find(paths, path_id, &PeerPath::id);
    return path == paths.end() ? nullptr : path->get();
  }
  void schedule_wakeup(TimePoint time) { wakeup_time = std::min(wakeup_time, time); }

  // Applies `update` to the peer's counters and to the node's.
  template <typename Update>
  void update_counters(TrafficClass traffic_class, Update update) {
    update(counters[to_index(traffic_class)]);
    update(node.counters[to_index(traffic_class)]);
  }
  void count_drop(TrafficClass traffic_class, DropReason reason) {
    update_counters(traffic_class, [&](ClassCounters& totals) { ++totals.dropped_packets[to_index(reason)]; });
  }

  // As docs/promises.md defines it. A path whose delay is unknown counts as fast, which is the stricter choice.
  [[nodiscard]] bool is_fast(const PeerPath& path, TrafficClass traffic_class, Duration queue_allowance = 0us) const;
  [[nodiscard]] bool is_fast(const InboundPath& path, TrafficClass traffic_class) const;

  // Returns an upper bound on the peer's clock less the local one, or nothing before the first acknowledgement.
  [[nodiscard]] std::optional<Duration> get_offset_bound(TrafficClass traffic_class) const;
  // Returns the same bound as the peer computes it: on the local clock less the peer's.
  [[nodiscard]] std::optional<Duration> get_reverse_offset_bound(TrafficClass traffic_class) const;

  // Returns the deadline that holds while no fast path is alive, or nothing if no slow path is known.
  [[nodiscard]] std::optional<Duration> get_stretched_deadline(TrafficClass traffic_class) const;

  NodeContext& node;
  const PeerId peer;
  const std::string& peer_name;
  std::array<ClassCounters, kClassCount>& counters;
  const TimePoint start_time;
  Session* session = nullptr;
  std::vector<std::unique_ptr<PeerPath>> paths;
  std::array<std::unique_ptr<InboundPath>, kPathIdCount> inbound_paths;
  // When each class last had a packet to send.
  std::array<TimePoint, kClassCount> offer_times{kDistantPast, kDistantPast, kDistantPast,
                                                 kDistantPast, kDistantPast, kDistantPast};
  // When each real-time class last held packets with a stretched deadline.
  std::array<TimePoint, kRealTimeClassCount> stretch_times{kDistantPast, kDistantPast, kDistantPast, kDistantPast};
  TimePoint wakeup_time = kNever;

  [[nodiscard]] std::optional<Duration> estimate_round_trip(const PeerPath& path) const;
};

}  // namespace kestrel
