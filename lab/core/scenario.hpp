// A validated scenario file. lab/scenario-format.md describes each key.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "congestion/tuning.hpp"
#include "engine/settings.hpp"
#include "engine/video/video_focus.hpp"
#include "lab/event_queue.hpp"
#include "lab/link_trace.hpp"

namespace kestrel::lab {

// Indexes into Scenario::nodes and Scenario::media.
using NodeIndex = std::uint32_t;
using MediumIndex = std::uint32_t;
using NodeList = std::vector<NodeIndex>;  // Sorted, without repeats.

inline constexpr std::size_t kMaxNodeMediumCount = 32;
inline constexpr std::size_t kMaxStreamCount = 20'000;  // Each stream has two ports of its own.

// A rectangle, from its corner with the lowest coordinates.
struct Area {
  double x_m = 0;
  double y_m = 0;
  double width_m = 0;
  double height_m = 0;
};

struct NodeSpec {
  std::string name;
  std::vector<MediumIndex> media;
  std::uint64_t bulk_max_bytes = 1'000'000'000;
  Duration bulk_lifetime = 600s;
  double min_drift_ppm = -100;
  double max_drift_ppm = 100;
  Duration max_wall_clock_error = 3h;
  bool relays_traffic = true;
  Role role = Role::kCrew;  // Of its certificate.
  std::optional<Area> area;
  double speed_m_s = 0;
};

// The parameters of a medium that a `set` event can change.
enum class Condition : std::uint8_t {
  kRateKbit,
  kDelayMs,
  kJitterMs,
  kLoss,
  kFadeMs,
  kBitErrorRate,
  kReorder,
  kReorderMs,
  kDuplicate,
  kPathMtu,
  kRateScale,
};
inline constexpr std::size_t kConditionCount = 11;
inline constexpr std::array<std::string_view, kConditionCount> kConditionNames = {
    "rate_kbit", "delay_ms",   "jitter_ms", "loss",     "fade_ms",   "bit_error_rate",
    "reorder",   "reorder_ms", "duplicate", "path_mtu", "rate_scale"};

struct Conditions {
  std::array<double, kConditionCount> values{};

  double operator[](Condition condition) const { return values[to_index(condition)]; }
  double& operator[](Condition condition) { return values[to_index(condition)]; }
};

enum class MediumType : std::uint8_t { kShared, kAccess, kSerial };

// Every node of one list is related to every node of the other.
struct NodeRelation {
  NodeList first;
  NodeList second;
};

struct MediumSpec {
  std::string name;
  MediumType type = MediumType::kShared;
  NodeList members;
  Conditions conditions;
  std::size_t buffer_bytes = 0;
  std::size_t mtu = 1500;
  bool has_common_fades = false;
  double configured_rate_kbit = 0;  // LinkSettings::rate_kbit.
  bool is_metered = false;

  // Shared and access media.
  bool has_node_queues = false;
  Duration packet_airtime{};
  Duration max_aggregate_time{};
  unsigned max_retry_count = 0;
  Duration retry_delay{};
  bool has_dscp_priority = false;
  std::size_t policer_burst_bytes = 0;  // Above 0: a token bucket replaces the queue.
  std::vector<NodeRelation> hears;      // Empty: every member hears every other.
  double range_m = 0;                   // Above 0: only members within this distance hear each other.
  bool has_spatial_reuse = false;
  bool is_point_to_point = false;
  bool has_broadcast = false;
  double broadcast_rate_kbit = 0;  // 0: the medium's rate.
  NodeList wired_nodes;
  NodeList nat_nodes;
  bool is_shared_cell = false;

  // Serial media.
  NodeIndex hub = 0;
  std::size_t air_packet_bytes = 252;
  Duration slot{};      // Above 0: half duplex, with transmit slots of this length.
  Duration slot_gap{};  // The silence at the end of each slot.
  bool yields_slots = false;
  std::size_t air_overhead_bytes = 0;
  bool is_multipoint = false;
  double radio_status_hz = 0;

  // The number of radios that take turns on one serial channel.
  [[nodiscard]] std::size_t count_senders() const {
    if (is_multipoint) return members.size();
    return slot > 0s ? 2 : 1;
  }
};

// To whom a flow's packets are addressed.
enum class Addressing : std::uint8_t { kUnicast, kMulticast, kAnycast };

struct FlowSpec {
  std::string name;  // May be empty.
  TrafficClass traffic_class = TrafficClass::kCommand;
  NodeList sources;
  NodeList destinations;
  Addressing addressing = Addressing::kUnicast;
  std::string group_name;                       // Multicast only. Empty: each sender has a group of its own.
  std::size_t pair_count = 0;                   // The number of streams.
  std::size_t sampled_sender_count = SIZE_MAX;  // The streams beyond these are checked for safety and age only.
  NodeList local_listeners;                     // Positions only. Their ages are also reported apart.
  double zipf = 0;
  LabTime start_time{};
  LabTime stop_time{};
  bool is_in_class_totals = true;

  double rate_hz = 0;
  std::size_t payload_bytes = 0;
  Duration mean_talk{};  // Above 0: the flow alternates between talk spurts and silence.
  Duration mean_silence{};

  double rate_kbit = 0;  // Video and bulk. 0 for bulk without a limit.
  double fps = 30;
  std::size_t gop_frames = 30;
  double keyframe_ratio = 5;
  double min_rate_kbit = 0;  // Above 0: the encoder follows the usable rate, from this up to `rate_kbit`.
  bool is_paced = false;
  bool uses_intra_refresh = false;
  bool answers_keyframe_requests = false;
  int priority = 0;
  bool has_fallback = false;
  std::optional<std::size_t> main_flow_index;  // Set if this flow is the fallback of that one.

  std::size_t message_bytes = 0;
  std::optional<MediumIndex> bypass_medium;  // A TCP flow that uses this medium directly, outside the tunnel.

  [[nodiscard]] double get_delta_frame_bytes(double stream_rate_kbit) const {
    const auto frame_count = static_cast<double>(gop_frames);
    return stream_rate_kbit * 125 * frame_count / fps / (frame_count - 1 + keyframe_ratio);
  }
  // Its messages are addressed to the role `post`, which its destinations have.
  [[nodiscard]] bool is_for_role() const {
    return traffic_class == TrafficClass::kBulk && addressing == Addressing::kAnycast;
  }
  // The receivers of a stream that are judged apart. The servers of an anycast address count as one.
  [[nodiscard]] std::size_t count_listeners(const NodeList& stream_destinations) const {
    return addressing == Addressing::kMulticast ? stream_destinations.size() : 1;
  }
  // The share of the time in which the flow sends.
  [[nodiscard]] double get_duty_cycle() const {
    return mean_talk > 0s ? to_seconds(mean_talk) / to_seconds(mean_talk + mean_silence) : 1;
  }

  // The flow's name, or else its class.
  [[nodiscard]] std::string get_label() const {
    return name.empty() ? std::string(kClassNames[to_index(traffic_class)]) : name;
  }

  // The scopes under which the flow's metrics are reported.
  [[nodiscard]] std::vector<std::string> list_scopes() const {
    std::vector<std::string> scopes = {get_label()};
    if (is_in_class_totals && !name.empty()) scopes.emplace_back(kClassNames[to_index(traffic_class)]);
    return scopes;
  }
};

enum class Action : std::uint8_t {
  // Applied by the network.
  kSet,
  kDown,
  kUp,
  kHold,
  kRelease,
  kUnplug,
  kPlug,
  kStallPort,
  kDrainPort,
  kRebind,
  kBlock,
  kUnblock,
  kBlockPorts,
  kUnblockPorts,
  // Applied by the testbed.
  kKill,
  kStart,
  kPause,
  kResume,
  kFocus,
  kStepWallClock,
  // Applied by the experiment, through the testbed's other operations.
  kDestroy,
  kJoin,
  kRevoke,
};

inline constexpr std::array<std::string_view, 23> kActionNames = {
    "set",        "down",       "up",     "hold",   "release", "unplug",          "plug",
    "stall_port", "drain_port", "rebind", "block",  "unblock", "block_ports",     "unblock_ports",
    "kill",       "start",      "pause",  "resume", "focus",   "step_wall_clock", "destroy",
    "join",       "revoke"};

constexpr bool is_host_action(Action action) { return action >= Action::kKill; }

struct EventSpec {
  LabTime time{};
  Duration period{};  // Zero if the event does not repeat.
  Action action = Action::kSet;
  MediumIndex medium = 0;
  NodeList nodes;
  NodeList peers;  // kBlock and kUnblock.
  bool affects_tx = true;
  bool affects_rx = true;
  std::vector<std::pair<Condition, double>> changes;
  // kSet: the rate and the delay follow these from now on.
  std::vector<std::shared_ptr<const LinkTrace>> traces;
  bool wipes_state = false;
  Duration wall_clock_step{};
  std::string focus_node_name;  // kFocus: empty to end the focus.
  Duration focus_duration{};
};

struct Expectation {
  std::string metric;
  std::optional<double> min;
  std::optional<double> max;
};

struct Scenario {
  std::string description;
  std::string directory;  // Of the file. Paths of traces are relative to it.
  std::uint64_t seed = 1;
  Duration duration{};
  Duration settle = 3s;
  Duration warmup = 2s;
  bool controls_congestion = true;
  bool uses_certificates = false;  // The nodes have no configured peer.
  bool sends_summaries = false;    // In the simulator too. The [[peer]] tables then name the posts.
  std::optional<Duration> clock_error;
  bool excuses_long_round_trips = false;
  std::array<ClassSettings, kClassCount> classes = EngineSettings().classes;
  std::vector<NodeSpec> nodes;
  std::vector<MediumSpec> media;
  std::vector<FlowSpec> flows;
  std::vector<NodeRelation> extra_peers;
  NodeList joining_nodes;  // They are stopped, and unknown to the others, until a `join` event.
  std::vector<EventSpec> events;
  std::vector<Expectation> expectations;
  std::optional<Tuning> tuning;
};

}  // namespace kestrel::lab
