// Checks one real-time stream at one receiver against P1, P2 and P4. A packet is scored and forgotten a few seconds
// after it was sent, so memory does not grow with the length of a run.
#pragma once

#include <deque>

#include "lab/fleet_state.hpp"
#include "lab/packet_source.hpp"
#include "lab/position_ages.hpp"
#include "lab/recorder.hpp"
#include "lab/statistics.hpp"
#include "lab/status_checker.hpp"

namespace kestrel::lab {

// How long after its longest deadline a packet is remembered. A later copy counts as late, even if it is a duplicate.
inline constexpr Duration kRetentionTime = 4s;

std::size_t compute_digest(ByteView payload);

struct PacketTotals {
  std::uint64_t left_out_count = 0;  // Sent after the warm-up, and not counted.
  std::uint64_t counted_count = 0;
  std::uint64_t on_time_count = 0;
  std::uint64_t route_on_time_count = 0;  // On time, and on a slow route within its delay and a fixed margin.
  std::uint64_t late_count = 0;
  std::uint64_t duplicate_count = 0;
  std::uint64_t corrupt_count = 0;
  std::uint64_t reordered_count = 0;
  std::uint64_t frame_count = 0;
  std::uint64_t complete_frame_count = 0;
  std::uint64_t decodable_frame_count = 0;
  std::uint64_t decodable_bytes = 0;  // Of the frames in decodable_frame_count.
  std::uint64_t useful_bytes = 0;     // Payload that was on time, and for video decodable. No packet is left out.
  Duration max_recovery{};
  Duration max_blackout{};
  Duration max_connected_freeze{};
};

// The intervals between deliveries on one pair.
struct GapTracker {
  std::optional<LabTime> first_send_time;
  std::optional<LabTime> last_arrival_time;
  LabTime last_send_time{};
  Duration max_gap{};
};

// The intervals between the decodable frames of one stream, after the warm-up.
class FreezeTracker {
 public:
  // `decode_time` is absent if the frame is not decodable.
  void add_frame(LabTime send_time, std::optional<LabTime> decode_time);
  // Undecodable frames at the start and at the end of the stream count by their send times.
  [[nodiscard]] Duration get_max_freeze() const;

 private:
  std::optional<LabTime> reference_send_time_;  // Of the last decodable frame, or else of the first frame.
  std::optional<LabTime> last_decode_time_;
  LabTime last_send_time_{};
  Duration max_freeze_{};
};

class PacketChecker;

// The checkers whose metrics are reported under one class or flow name.
struct PacketScope {
  Histogram ages;
  Histogram frame_ages;
  std::map<std::pair<NodeIndex, NodeIndex>, GapTracker> gaps;
  std::vector<const PacketChecker*> checkers;
  std::vector<const PacketTotals*> unsampled_totals;  // They hold only safety counts.
  std::vector<std::pair<const Stream*, const PositionAges*>> position_ages;

  // Requires PacketChecker::score_packets(kEndOfTime) on every checker.
  void add_results(const std::string& name, const Topology& topology, Report& report) const;
};

class PacketChecker {
 public:
  // `receivers` has several nodes for an anycast stream. The checker adds itself to each of `scopes`.
  PacketChecker(const Topology& topology, const Stream& stream, NodeList receivers,
                const std::vector<PacketScope*>& scopes, Recorder& recorder, StatusChecker& status_checker);
  PacketChecker(const PacketChecker&) = delete;
  PacketChecker& operator=(const PacketChecker&) = delete;

  // Call before the first packet, and after each event.
  void update_routes(const FleetState& fleet, LabTime now);
  void record_send(ByteView payload, FramePosition position, LabTime send_time);
  // `sequence` is absent if the datagram is too short or has the wrong source. Returns the age of a packet that
  // arrives for the first time.
  std::optional<Duration> record_arrival(NodeIndex receiver, std::optional<std::uint32_t> sequence, ByteView payload,
                                         LabTime arrival_time);
  // Scores the packets that were sent before `time`.
  void score_packets(LabTime time);

  [[nodiscard]] const PacketTotals& get_totals() const { return totals_; }
  [[nodiscard]] Duration get_max_freeze() const { return freezes_.get_max_freeze(); }
  [[nodiscard]] const Stream& get_stream() const { return stream_; }
  [[nodiscard]] const NodeList& get_receivers() const { return receivers_; }
  [[nodiscard]] const RouteState& get_routes() const { return route_history_.back().second; }
  [[nodiscard]] std::pair<NodeIndex, NodeIndex> get_pair() const { return {stream_.source, receivers_[0]}; }

 private:
  struct SentPacket {
    LabTime send_time;
    std::optional<LabTime> arrival_time;
    std::size_t digest;
    std::uint32_t size;
    FramePosition position;
  };
  struct Frame {
    std::optional<LabTime> send_time;
    bool is_counted = true;
    std::size_t packet_count = 0;
    std::size_t missed_count = 0;
    std::size_t byte_count = 0;
    Duration age{};
    LabTime arrival_time = -kEndOfTime;  // Of the last packet to arrive.
  };
  // From a daemon's return until the first delivery of a packet that was sent after it.
  struct Recovery {
    std::uint64_t first_sequence = 0;
    std::optional<LabTime> first_send_time;
  };

  // The routes that held throughout the interval, and its largest age error and delay.
  [[nodiscard]] RouteState intersect_routes(LabTime start_time, LabTime end_time) const;
  void score_packet(const SentPacket& packet);
  void update_blackout(LabTime send_time, bool is_missed);
  void score_frame(bool is_keyframe);
  void play_frame(const Frame& frame, bool is_keyframe);
  void report_incident(std::string_view kind, LabTime time, std::string_view detail = {});

  const Topology& topology_;
  const Stream& stream_;
  const FlowSpec& flow_;
  const ClassSettings& settings_;
  NodeList receivers_;
  std::vector<std::pair<PacketScope*, GapTracker*>> scopes_;
  Recorder& recorder_;
  StatusChecker& status_checker_;
  std::string label_;
  SeriesBuilder& ratio_series_;
  SeriesBuilder& live_series_;  // Goodput for video, and delay otherwise.

  std::deque<std::pair<LabTime, RouteState>> route_history_;  // Each state with the time at which it began.
  std::deque<SentPacket> packets_;
  std::uint64_t first_sequence_ = 0;                   // Of packets_.front().
  std::map<NodeIndex, std::uint64_t> next_sequences_;  // One past the highest that each receiver has seen.
  std::optional<Recovery> recovery_;
  LabTime blackout_start_ = kEndOfTime;  // The send time of the first of the consecutive packets that were missed.
  LabTime previous_send_time_{};         // Of the packet that was scored last.
  Frame frame_;
  std::uint64_t undecodable_frame_count_ = 0;  // How many more frames depend on a missed one.
  std::uint64_t frozen_frame_count_ = 0;       // The same, with the frames that ratios leave out.
  std::uint64_t freeze_frame_count_ = 0;       // Consecutive counted frames that were not decodable.
  FreezeTracker freezes_;
  PacketTotals totals_;
};

}  // namespace kestrel::lab
