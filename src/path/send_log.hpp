// The frames sent on one path, and what each carried, until their fate is known.
#pragma once

#include <deque>

#include "base/sequence_ring.hpp"
#include "congestion/congestion_controller.hpp"
#include "wire/records.hpp"

namespace kestrel {

struct SentItem {
  enum class Kind : std::uint8_t { kAnnouncement, kSource, kParity };

  FlowId flow{};
  std::uint64_t sequence = 0;  // For parity, the first of the window.
  std::uint64_t floor = 0;
  std::uint64_t units = 0;  // The part of a source packet.
  std::uint32_t tag = 0;    // For the sender's own use.
  Kind kind = Kind::kSource;
};

struct SentFrame {
  [[nodiscard]] bool has_lower_tier() const { return tier != Tier::kUrgent; }

  TimePoint send_time;
  std::uint64_t cumulative_bytes = 0;  // Of the path, up to the end of this frame.
  std::uint64_t first_item = 0;
  SendForecast forecast;
  std::uint16_t item_count = 0;
  std::uint16_t wire_size = 0;
  Tier tier = Tier::kUrgent;                            // The lowest of its data.
  TrafficClass traffic_class = TrafficClass::kDefault;  // The datagram's. A higher class may overtake it.
  bool is_first_on_link = false;                        // No large frame to any peer left at the same time before it.
  bool is_backlogged = false;                           // Earlier bytes may have been queued ahead of it.
  bool is_behind_shared_queue = false;                  // The same for those of other paths.
  bool is_in_outage = false;  // It left on a path that was long failed, or whose hop drops frames.
  bool is_acknowledged = false;
  bool is_abandoned = false;  // Its items were reported as lost.
  bool is_overtaken = false;  // It was declared lost although only frames of higher classes had passed it.
};

class SendListener {
 public:
  virtual ~SendListener() = default;
  // Called at most once with a loss and once with an arrival for each item, and in that order.
  virtual void handle_item_outcome(const SentItem& item, std::uint64_t packet_number, bool has_arrived) = 0;
};

class SendLog {
 public:
  class Observer : public SendListener {
   public:
    // Called once for each frame, in order. `is_lost` is unset if no report covered the frame.
    virtual void handle_frame_outcome(const SentFrame& frame, std::optional<bool> is_lost) = 0;
  };

  explicit SendLog(std::uint64_t first_packet_number);

  [[nodiscard]] std::uint64_t get_next_packet_number() const { return frames_.get_end(); }
  [[nodiscard]] std::uint64_t get_largest_acknowledged() const { return largest_acknowledged_; }
  [[nodiscard]] std::uint64_t get_cumulative_bytes() const { return cumulative_bytes_; }
  [[nodiscard]] const SentFrame* find_frame(std::uint64_t packet_number) const;

  // The items belong to the next frame.
  void add_item(const SentItem& item) { items_.push_back(item); }
  void add_frame(SentFrame frame);

  // Returns the class for a frame of only acknowledgements and probes. If it overtook the path's data, its delay would
  // hide the data's queue from the rate controller. So it takes the data's lowest class, and at best that of video.
  [[nodiscard]] TrafficClass get_control_class(TimePoint now) const;
  void record_data_frame(const SentFrame& frame) {
    if (frame.traffic_class > TrafficClass::kVideo) elastic_send_time_ = frame.send_time;
  }

  // What an acknowledgement says about video and elastic frames, on a path where higher classes overtake them.
  struct LoadProgress {
    const SentFrame* arrived_frame = nullptr;  // The newest, if no earlier acknowledgement had it.
    bool is_behind = false;                    // A later one was sent before ack.largest, and has not arrived.
  };
  // Call before handle_ack. Returns nothing on a path that ignores classes.
  [[nodiscard]] std::optional<LoadProgress> find_load_progress(const AckRecord& ack) const;

  // Requires ack.largest < get_next_packet_number().
  void handle_ack(const AckRecord& ack, Observer& observer, TimePoint now);

  // Reports the items of every unacknowledged frame as lost. An acknowledgement may still arrive for them.
  void abandon_frames(SendListener& listener);

  // Forgets the frames that no acknowledgement is expected for any more.
  void discard_old_frames(Observer& observer, TimePoint now);

 private:
  // Covers the recent reordering of one kind, and halves while there is none.
  struct ReorderWindow {
    Duration duration{};
    TimePoint update_time;

    void add_sample(Duration sample, TimePoint now);
    void decay(TimePoint now);
  };

  void record_arrivals(const AckRecord& ack, std::uint64_t previous_largest, TimePoint now);
  void handle_late_arrivals(const AckRecord& ack, Observer& observer, TimePoint now);
  // Returns the last acknowledged frame that cannot have overtaken `frame` by its class.
  [[nodiscard]] std::pair<std::uint64_t, TimePoint> get_last_comparable_arrival(const SentFrame& frame) const;
  void report_items(std::uint64_t packet_number, bool has_arrived, SendListener& listener);

  SequenceRing<SentFrame> frames_;
  SequenceRing<SentItem> items_;
  std::uint64_t next_frame_item_ = 0;
  std::uint64_t largest_acknowledged_ = 0;
  std::uint64_t next_unresolved_;
  std::uint64_t cumulative_bytes_ = 0;
  TimePoint elastic_send_time_ = kDistantPast;
  // Frames that were declared lost and may yet be acknowledged, if the path reorders.
  std::deque<std::uint64_t> recently_lost_;
  // The packet number and send time of each class's last acknowledged frame.
  std::array<std::pair<std::uint64_t, TimePoint>, kClassCount> last_arrivals_{};
  // A frame is lost once one of its own or a lower class that was sent this much later has arrived.
  ReorderWindow reorder_window_;
  // The same for a higher class. It stays zero on a path that ignores classes, where any later frame shows a loss.
  ReorderWindow overtaking_window_;
};

}  // namespace kestrel
