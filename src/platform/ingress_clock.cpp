#include "platform/ingress_clock.hpp"

namespace kestrel {

IngressClock::IngressClock(TimestampQueue& timestamps, const ClockSample& sample)
    : timestamps_(timestamps), batch_sample_(sample), wall_clock_(sample), lower_bound_(sample.start_time) {}

void IngressClock::begin_batch(const ClockSample& sample) {
  batch_sample_ = sample;
  wall_clock_.add_sample(sample);
}

TimePoint IngressClock::take_ingress_time(TimePoint now) {
  if (const auto timestamp = timestamps_.get_oldest_timestamp()) {
    timestamps_.remove_oldest_timestamp();
    const TimePoint time = wall_clock_.get_earliest_time(*timestamp);
    // A time in the future comes from a step that no sample saw. One after the sample may include such a step.
    if (time <= now && !has_lost_timestamps_) {
      lower_bound_ = std::max(lower_bound_, std::min(time, batch_sample_.start_time));
    }
  }
  return std::max(lower_bound_ - kSendCallAllowance, TimePoint{});
}

TimePoint IngressClock::handle_empty_queue() {
  has_lost_timestamps_ = false;
  lower_bound_ = batch_sample_.start_time;
  while (const auto timestamp = timestamps_.get_oldest_timestamp()) {
    if (wall_clock_.get_earliest_time(*timestamp) > lower_bound_ - kMaxEnqueueDelay) {
      return lower_bound_ + kMaxEnqueueDelay;
    }
    timestamps_.remove_oldest_timestamp();
  }
  handle_empty_timestamps();
  return kNever;
}

void IngressClock::handle_empty_timestamps() {
  lower_bound_ = batch_sample_.start_time;
  wall_clock_ = WallClockRange(batch_sample_);
}

}  // namespace kestrel
