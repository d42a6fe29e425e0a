// Timers ordered by time, so that no work scans the peers.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "base/time.hpp"

namespace kestrel {

class Timer;

class TimerQueue {
 public:
  [[nodiscard]] TimePoint get_next_time() const { return timers_.empty() ? kNever : timers_.begin()->first.first; }

  // Runs timers until none is due, including those that the callbacks schedule, or `max_count` have run.
  inline void run_due_timers(TimePoint now, std::size_t max_count);

 private:
  friend class Timer;
  // The second part keeps timers of one time in the order in which they were scheduled.
  using Key = std::pair<TimePoint, std::uint64_t>;

  absl::btree_map<Key, Timer*> timers_;
  std::uint64_t scheduled_count_ = 0;
};

class Timer {
 public:
  Timer(TimerQueue& queue, std::function<void()> callback) : queue_(queue), callback_(std::move(callback)) {}
  ~Timer() { move_to(kNever); }
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // Has no effect if the timer already expires by `time`.
  void schedule(TimePoint time) {
    if (time < key_.first) move_to(time);
  }

 private:
  friend class TimerQueue;

  void move_to(TimePoint time) {
    if (key_.first < kNever) queue_.timers_.erase(key_);
    key_ = {time, queue_.scheduled_count_++};
    if (time < kNever) queue_.timers_.emplace(key_, this);
  }

  TimerQueue& queue_;
  std::function<void()> callback_;
  TimerQueue::Key key_{kNever, 0};
};

void TimerQueue::run_due_timers(TimePoint now, std::size_t max_count) {
  for (std::size_t count = 0; count < max_count && get_next_time() <= now; ++count) {
    Timer& timer = *timers_.begin()->second;
    timer.move_to(kNever);
    timer.callback_();
  }
}

}  // namespace kestrel
