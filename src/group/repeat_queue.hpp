// The packets that wait for group frames on one link. Nothing acknowledges those, so each packet is sent several times,
// in the frames of later packets if there are any.
#pragma once

#include <deque>
#include <functional>

#include "group/group_frame.hpp"

namespace kestrel {

class RepeatQueue {
 public:
  struct Entry {
    [[nodiscard]] const StreamHeader& get_stream() const { return stored->packet.stream; }

    SharedPacket stored;
    RouteState route;
    bool is_directed = false;
    bool is_source = false;
    int copy_count = 1;
    Duration repeat_interval{};
    TimePoint due_time;
    TimePoint expiry_time;
    // The queue sets the rest.
    TimePoint first_expiry_time;
    bool is_superseded = false;
    int sent_count = 0;
    TimePoint send_time = kDistantPast;
  };

  enum class Drop : std::uint8_t { kExpired, kSuperseded, kOverflow };
  // Returns when the link accepts a frame for the entry.
  using ReadyTimeFunction = std::function<TimePoint(const Entry&)>;

  // `count_drop` is called for each packet that is removed before its first transmission.
  explicit RepeatQueue(std::function<void(const Entry&, Drop)> count_drop) : count_drop_(std::move(count_drop)) {}

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t count_unsent_bytes() const;

  void add_entry(Entry entry);
  // Another node has forwarded the packet, so at most `copy_count` transmissions are needed.
  void limit_copies(const GroupPacket& packet, int copy_count);

  // Returns the entries of the next frame and counts them as sent, or returns none and lowers `wakeup_time`. The first
  // is the one for which the frame leaves, and may exceed `capacity`.
  std::vector<Entry> take_entries(std::size_t capacity, const ReadyTimeFunction& get_ready_time, TimePoint now,
                                  TimePoint& wakeup_time);

 private:
  std::function<void(const Entry&, Drop)> count_drop_;
  std::deque<Entry> entries_;
};

}  // namespace kestrel
