// A snapshot of the engine's state, for the status API and the metrics.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "engine/settings.hpp"
#include "engine/video/video_focus.hpp"

namespace kestrel {

enum class DropReason : std::uint8_t {
  kNoRoute,          // No peer serves the destination address.
  kNoSession,        // The peer is not connected, or restarted.
  kExpired,          // The sender had no acknowledgement by the deadline.
  kShed,             // Video that was not sent for lack of capacity, or that depends on such video.
  kPoliced,          // The flow exceeded its queue.
  kSuperseded,       // A newer position replaced it, or it is of a fallback stream that is not needed.
  kLate,             // It reached the receiver after its deadline.
  kWrongSource,      // Its source address is not in the sending peer's allowed_ips.
  kDiscardedByPeer,  // The peer received it and did not deliver it. It also counts as acknowledged.
  kUnauthorized,     // It is for a command flow, and the sending peer may not command this node.
};
inline constexpr std::array<std::string_view, 10> kDropReasonNames = {
    "no_route", "no_session",   "expired",           "shed",        "policed", "superseded",
    "late",     "wrong_source", "discarded_by_peer", "unauthorized"};

enum class FrameError : std::uint8_t { kMalformed, kUnknownSession, kForged, kReplayed, kRateLimited };
inline constexpr std::array<std::string_view, 5> kFrameErrorNames = {"malformed", "unknown_session", "forged",
                                                                     "replayed", "rate_limited"};

// Why a frame did not leave on a hop of a relayed route.
enum class RelayDrop : std::uint8_t {
  kNoPath,      // The next hop is not a connected peer, or its path is gone or cannot take the frame.
  kLinkQueue,   // The link's queue is far above the class's target.
  kRadioShare,  // This node's own commands need the radio.
  kQueueFull,
  kExpired,
};
inline constexpr std::array<std::string_view, 5> kRelayDropNames = {"no_path", "link_queue", "radio_share",
                                                                    "queue_full", "expired"};

// What the bytes sent on a link were spent on.
enum class ByteUse : std::uint8_t { kSource, kRedundancy, kHeader, kReport, kRelayed };
inline constexpr std::array<std::string_view, 5> kByteUseNames = {"source", "redundancy", "header", "report",
                                                                  "relayed"};

enum class PathState : std::uint8_t { kAlive, kSuspect, kDead };
inline constexpr std::array<std::string_view, 3> kPathStateNames = {"alive", "suspect", "dead"};

enum class Protection : std::uint8_t { kNone, kFailover, kParity };
inline constexpr std::array<std::string_view, 3> kProtectionNames = {"none", "failover", "parity"};

// Totals since the start of the process.
struct ClassCounters {
  std::uint64_t offered_packets = 0;  // Read from the TUN device.
  std::uint64_t offered_bytes = 0;
  std::uint64_t acknowledged_packets = 0;  // Known to have reached the peer.
  std::uint64_t delivered_packets = 0;     // Received from the peer and written to the TUN device.
  std::uint64_t delivered_bytes = 0;
  // Of the delivered packets, those that may have been older than the class's deadline.
  std::uint64_t age_unverified_packets = 0;
  std::array<std::uint64_t, kDropReasonNames.size()> dropped_packets{};
};

inline constexpr std::string_view kSpentAllowanceReason = "the allowance of a link is spent";

struct PathStatus {
  std::string link_name;               // For a relayed path, "via" and the relay's name.
  std::string endpoint;                // Empty unless the link is UDP.
  PathState state = PathState::kDead;  // Of the direction toward the peer.
  bool is_receiving = false;           // Of the direction from the peer.
  std::optional<Duration> answer_age;  // Of the newest acknowledged frame, and so of the figures below.
  std::optional<Duration> min_round_trip;
  Duration queue_delay{};
  double radio_loss = 0;
  double congestion_loss = 0;
  double send_rate_kbit = 0;     // Measured over the last second.
  double allowed_rate_kbit = 0;  // The congestion controller's limit.
  std::size_t mtu = 0;
  // Why each class avoids this path; empty if the class may use it.
  std::array<std::string_view, kClassCount> avoidance_reasons;
  bool is_relayed = false;
};

// One outgoing flow whose policy is kFec.
struct StreamStatus {
  std::string flow;  // "source:port > destination:port"
  int priority = 0;
  std::vector<std::string> usable_links;
  double offered_rate_kbit = 0;
  double parity_ratio = 0;  // Parity bytes over source bytes, counting only shards that can arrive in time.
  double predicted_miss_ratio = 0;
  double measured_miss_ratio = 0;  // Of the frames that were sent.
  double shed_ratio = 0;           // Of the frames that were offered.
  std::string shed_reason;         // Empty if nothing was shed in the last two seconds.
  Protection protection = Protection::kNone;
  bool meets_minimum_protection = true;
  Duration keyframe_allowance{};  // Added to the deadline of its class.
  bool is_focused = false;
  bool is_on_fallback = false;   // Its fallback stream is sent in its place.
  std::string fallback_problem;  // Why the fallback stream cannot replace it. Empty if it can, or if there is none.
};

// A slower flow on a video port is RTCP or a stray packet.
inline constexpr double kMinStreamRateKbit = 32;
// A stream that has had no packet for this long has ended.
inline constexpr Duration kStreamLifetime = 600s;

// The video from one peer to one destination. The rates and the ratio are of the last few seconds.
struct IncomingStreamStatus {
  std::string destination;  // "address:port"
  double rate_kbit = 0;
  std::optional<double> frame_rate;  // Of complete frames. Absent if the format shows no frames.
  double frozen_ratio = 0;           // The share of the time between complete frames in which others were missing.
  Duration frame_age{};              // Since the last complete frame, or the last packet if the format shows no frames.
  Duration packet_age{};
};

// Of the packets that were delivered to the host. A delay runs from the sender's TUN device to the receiver's, and
// assumes that the quickest round trip takes equally long each way.
struct DelayTotals {
  std::uint64_t packet_count = 0;
  Duration delay_sum{};
};

// kUnused unless both nodes set clock_error.
enum class WallClockUse : std::uint8_t { kUnused, kUsed, kContradicted };
inline constexpr std::array<std::string_view, 3> kWallClockUseNames = {"unused", "used", "contradicted"};

enum class CommandRefusal : std::uint8_t { kNotPermitted, kUnconfirmedPolicy };

// How a summary differs from the last one that had a change. See Engine::publish_summary.
enum class SummaryChange : std::uint8_t { kNone, kFigures, kState, kUrgent };
inline constexpr std::size_t kMaxSummarySize = 1200;

struct ReceivedSummary {
  std::shared_ptr<const Bytes> bytes;  // Never null. The same pointer until another summary arrives.
  Duration age{};                      // Since the peer published it, at most.
  bool is_of_this_connection = false;  // Otherwise the peer has restarted since, or the connection was released.
};

// A drone's address that two peers have.
struct AddressConflict {
  IpAddress address;
  std::string other_name;
};

struct PeerStatus {
  std::string name;
  bool is_connected = false;                              // A session exists and some path is alive.
  std::optional<Duration> silence;                        // Since the last authenticated frame.
  std::optional<Duration> clock_uncertainty;              // By how much a packet's age may be overstated.
  std::array<Duration, kRealTimeClassCount> deadlines{};  // Of packets to the peer.
  // No packet from the peer is delivered older than this, however unequal the two directions are.
  std::array<std::optional<Duration>, kRealTimeClassCount> guaranteed_ages{};
  WallClockUse wall_clock = WallClockUse::kUnused;
  double predicted_command_miss_ratio = 1;
  std::string command_warning;  // Why the links cannot deliver 99.9% of commands in time; empty if they can.
  double usable_video_rate_kbit = 0;
  std::vector<PathStatus> paths;
  std::vector<StreamStatus> streams;
  std::array<ClassCounters, kClassCount> classes{};
  bool is_idle = false;                       // It is connected on demand, and has no traffic and no session.
  std::optional<int> other_protocol_version;  // Of its recent handshakes, if that is not this node's.
  bool is_unanswered = false;                 // A path has failed, and the peer has not been heard since on another.
  std::array<DelayTotals, kRealTimeClassCount> received_delays{};
  std::vector<IncomingStreamStatus> incoming_streams;
  std::optional<Role> role;
  bool has_newest_policies = true;
  std::optional<CommandRefusal> command_refusal;  // Of the peer's recent commands to this node.
  std::string command_link;                       // On which most of those arrive first. Empty without any.
  std::optional<ReceivedSummary> summary;
  std::optional<AddressConflict> address_conflict;
  bool has_shared_key = false;  // Two running nodes have recently used the peer's key.
};

struct LinkStatus {
  std::string name;
  LinkType type = LinkType::kUdp;
  bool is_up = false;
  bool is_metered = false;
  std::array<std::uint64_t, kByteUseNames.size()> sent_bytes{};  // Outer IP and UDP headers included.
  std::uint64_t received_bytes = 0;
  std::uint64_t sent_frame_count = 0;
  std::uint64_t load_frame_count = 0;  // Those of them with video, default or bulk data.
  Allowance allowance;
  LinkId id{};  // The counters belong to it. A rename keeps it, and a link that replaces another has a new one.
};

struct EngineStatus {
  std::string name;
  std::vector<LinkStatus> links;
  std::vector<PeerStatus> peers;
  std::array<ClassCounters, kClassCount> classes{};  // Of all peers, and of packets that have no peer.
  std::array<std::uint64_t, kFrameErrorNames.size()> rejected_frames{};
  std::array<std::uint64_t, kRelayDropNames.size()> relay_drops{};
  // As in EngineSettings.
  std::optional<Role> role;
  std::optional<Certificate> certificate;
  std::shared_ptr<const TrustStore> trust_store;
  bool is_policy_confirmed = false;
  std::optional<VideoFocusStatus> video_focus;
};

// Adds the counters of another shard of the same node, without its peers.
void add_shard_status(EngineStatus& totals, const EngineStatus& shard);

}  // namespace kestrel
