// The bounded queues between the engine's thread and the store's. Thread-safe, and never touches the disk.
//
// A session is the part of a channel between two resets. This class exchanges the HelloFrame that delimits sessions,
// and discards the frames of earlier ones.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <unordered_map>

#include "base/averages.hpp"
#include "bulk/channel.hpp"
#include "bulk/frames.hpp"
#include "bulk/realtime_sync.hpp"

namespace kestrel {

// The longest wait of a post for the first measurement of the rate. A channel that stalls is never measured.
inline constexpr Duration kMeasurementTimeout = 3s;

struct ChannelSnapshot {
  std::uint64_t session = 0;  // Unique within the process, or 0 if no channel has opened.
  bool is_reachable = false;
  double recent_rate = 0;                  // Bytes per second, or 0 without a recent measurement.
  bool is_contended = false;               // Other senders share the links, or did so recently.
  bool is_contention_unconfirmed = false;  // Only the first samples show it, as they may in a lone start.
  std::size_t output_bytes = 0;
  std::size_t report_bytes = 0;         // The part of output_bytes that is acknowledgements and credit.
  std::size_t target_output_bytes = 0;  // What keeps the engine supplied until the next refill.
  double carried_bytes = 0;             // What the engine has taken in about the last kMeasurementTimeout.
  bool is_input_congested = false;      // The store has not kept up with the channel.
  bool has_received_hello = false;
  PeerClockReading peer_clock;  // At the last input.
};

// Whole frames, each after the peer's time at its arrival.
class InputBlock {
 public:
  [[nodiscard]] std::size_t get_size() const { return bytes_.size(); }
  void append_frame(ByteView frame, TimePoint peer_time);
  // Returns the next frame and its time, or nothing at the end.
  std::optional<std::pair<ByteView, TimePoint>> read_frame();

 private:
  Bytes bytes_;
  std::size_t read_offset_ = 0;
};

class ChannelBuffers final : public ChannelHandler {
 public:
  explicit ChannelBuffers(std::function<void()> notify_timeout_changed)
      : notify_timeout_changed_(std::move(notify_timeout_changed)) {}

  void handle_channel_open(PeerId peer, TimePoint now) override;
  std::size_t read_channel_bytes(PeerId peer, MutableByteView output, TimePoint now) override;
  void write_channel_bytes(PeerId peer, ByteView bytes, TimePoint peer_time, TimePoint now) override;
  void handle_channel_state(PeerId peer, const ChannelState& state, TimePoint now) override;
  [[nodiscard]] double get_urgent_rate(PeerId peer) const override;
  bool has_waiting_data(PeerId peer, TimePoint time) override;

  // When take_pending_peers should next be called.
  [[nodiscard]] TimePoint get_next_timeout() const;
  // The peers that have a new session, input, or room for output.
  std::vector<PeerId> take_pending_peers();
  [[nodiscard]] ChannelSnapshot get_snapshot(PeerId peer, TimePoint now) const;

  // The next four have no effect if `session` has ended.

  // Returns about `max_bytes` at most. The peer is pending again if input remains.
  std::vector<InputBlock> take_input(PeerId peer, std::uint64_t session, std::size_t max_bytes, TimePoint now);
  // `frames` are whole. If `has_more`, the peer becomes pending when the queue runs low. Returns whether the engine
  // must be notified.
  // The frames in `reports` overtake the others, so that an upload does not delay the peer's acknowledgements.
  bool append_output(PeerId peer, std::uint64_t session, Bytes frames, bool has_more, TimePoint now,
                     Bytes reports = {});
  // A stream that had nothing to send has a message.
  void record_stream_start(PeerId peer, std::uint64_t session, TimePoint now);
  void reset_session(PeerId peer, std::uint64_t session, TimePoint now);

  // Below `rate`, in bytes per second, the backlog is urgent.
  void set_required_rate(PeerId peer, double rate);
  void remove_channel(PeerId peer);

 private:
  // The output queue holds what the engine reads in this time, so that a new message or acknowledgement waits no
  // longer.
  static constexpr Duration kOutputQueueTime = 250ms;

  // Blocks of whole frames, which the engine reads in parts.
  struct FrameQueue {
    [[nodiscard]] bool is_inside_frame() const { return offset != frame_end; }
    void append_frames(Bytes frames);
    // Reads as much of the current frame as fits `writer`. Requires a block.
    void read_frame(ByteWriter& writer);
    // A frame that the engine has begun to read stays, or the peer would lose the frame boundaries.
    void discard_unread_frames();

    std::list<Bytes> blocks;
    std::size_t offset = 0;  // In the first block, as is `frame_end`.
    std::size_t frame_end = 0;
    std::size_t byte_count = 0;
  };

  struct RateSamples {
    double max_rate = 0;
    double rate_sum = 0;
    double contended_rate_sum = 0;
    int count = 0;
  };

  struct Channel {
    [[nodiscard]] std::size_t get_output_bytes() const { return output.byte_count + reports.byte_count; }
    [[nodiscard]] double get_recent_rate() const;
    [[nodiscard]] bool has_contended_rates() const;

    std::uint64_t session = 0;
    std::uint64_t generation = 0;
    std::uint64_t peer_generation = 0;
    bool has_sent_hello = false;
    bool is_pending = false;
    PeerClockReading peer_clock;

    Bytes incomplete_frame;
    std::deque<InputBlock> input;
    std::size_t input_bytes = 0;
    TimePoint backlog_start_time = kNever;  // Since when input_bytes has been large.

    TimePoint stream_start_time = kDistantPast;
    FrameQueue output;
    FrameQueue reports;
    std::size_t refill_bytes = 0;  // The peer becomes pending when output_bytes falls below this.
    DecayingSum recent_read_bytes{kOutputQueueTime};
    TimePoint rate_sample_time = kDistantPast;
    DecayingSum carried_bytes{kMeasurementTimeout};

    bool is_reachable = false;
    // Of the period that starts at rate_period_start, and of the period before.
    RateSamples current_rates;
    RateSamples previous_rates;
    TimePoint rate_period_start{};
    int contended_run_length = 0;  // Of the latest samples.
    TimePoint contention_end_time = kDistantPast;
    double required_rate = 0;
  };

  // Holds the mutex, and calls notify_timeout_changed_ after releasing it if the timeout became earlier.
  class EngineLock;

  Channel* find_session(PeerId peer, std::uint64_t session);
  void start_session(PeerId peer, Channel& channel, std::uint64_t generation, TimePoint now);
  void handle_frame(PeerId peer, Channel& channel, ByteView frame, TimePoint peer_time, TimePoint now);
  void mark_pending(PeerId peer, Channel& channel, TimePoint due_time);

  std::function<void()> notify_timeout_changed_;
  mutable PriorityMutex mutex_;
  std::unordered_map<PeerId, Channel> channels_;
  std::vector<PeerId> pending_peers_;
  TimePoint next_timeout_ = kNever;
  std::uint64_t session_count_ = 0;
  std::size_t total_input_bytes_ = 0;
};

}  // namespace kestrel
