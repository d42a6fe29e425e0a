#include "link/radio_rate_controller.hpp"

#include <cmath>

namespace kestrel {
namespace {

// Long enough to hold a full cycle of a half-duplex radio, whose wait for a time slot is not a queue.
constexpr Duration kMinBacklogDuration = 160ms;
constexpr Duration kMinQueueDelay = 7ms;
// Longer than the interval of the pings on an idle path.
constexpr Duration kSampleLifetime = 1500ms;
constexpr Duration kFrameHistory = 5s;
// The pacer restarts this far below a measured rate, which is also the precision of that rate.
constexpr double kHeadroom = 0.05;
constexpr double kMinRateShare = 1.0 / 12;
// Each attempt to pass the radio's rate delays commands, so a rate that two measurements agree on is kept this long.
constexpr Duration kConfirmedRateLifetime = 60s;
// Relative growth per second. Slower growth would fill the queue so gradually that it passed for a longer
// route. The fast growth starts once the measurement has proved too low.
constexpr double kSlowGrowth = 0.01;
constexpr double kFastGrowth = 0.15;
constexpr double kMinRecoveryFactor = 1.5;
// A short delay during a dip can be an outlier, or come from a change of the route or of the peer's clock. After this
// many recoveries that did not regain the rate, the next waits, twice as long each time.
constexpr int kPromptRecoveryCount = 3;
constexpr Duration kMinSustainedDuration = 1s;
constexpr Duration kMinRecoveryBackoff = 500ms;
// Queued frames merge into long air packets, which arrive late and are lost together. At the full rate the queue of a
// stall stands until its report arrives, so a radio that has had a queue keeps some idle time, in which the next
// drains.
constexpr double kUnsteadyRateShare = 0.91;
constexpr Duration kQueueMemory = 60s;

}  // namespace

void RadioRateController::add_frame(std::size_t wire_size, TimePoint now) {
  sent_bytes_.add_value(static_cast<double>(wire_size), now);
  frames_.push_back({now, (frames_.empty() ? 0 : frames_.back().cumulative_bytes) + static_cast<double>(wire_size)});
  while (now - frames_.front().send_time > kFrameHistory) frames_.pop_front();
}

// Returns true if the queue may have emptied between the samples. `rate` is the pacer's.
bool RadioRateController::has_idle_gap(const Sample& first, const Sample& last, double rate) const {
  const Duration queue_delay = std::min(first.queue_delay, last.queue_delay);
  auto frame = std::ranges::lower_bound(frames_, first.frame.send_time, {}, &SentFrame::send_time);
  if (frame == frames_.begin()) return true;
  for (; frame->send_time < last.frame.send_time; ++frame) {
    const Duration duration = from_seconds((frame->cumulative_bytes - std::prev(frame)->cumulative_bytes) / rate);
    if (std::next(frame)->send_time - frame->send_time > duration + queue_delay) return true;
  }
  return false;
}

// Leaves out the slowest of several intervals, which may hold a stall.
double RadioRateController::measure_service_rate(Duration turn_wait) const {
  const auto get_interval = [](const Sample& first, const Sample& last) {
    return std::pair(last.frame.cumulative_bytes - first.frame.cumulative_bytes,
                     to_seconds(last.frame.send_time - first.frame.send_time + last.queue_delay - first.queue_delay));
  };
  const auto [total_bytes, total_seconds] = get_interval(backlog_.front(), backlog_.back());
  double rate = total_bytes / std::max(total_seconds, 1e-3);
  for (std::size_t index = 1; index < backlog_.size(); ++index) {
    const auto [bytes, seconds] = get_interval(backlog_[index - 1], backlog_[index]);
    if (bytes < total_bytes * 2 / 3) {
      rate = std::max(rate, (total_bytes - bytes) / std::max(total_seconds - seconds + to_seconds(turn_wait), 1e-3));
    }
  }
  return rate;
}

void RadioRateController::handle_backlog(double max_rate, Duration turn_wait, Pacer& pacer, TimePoint now) {
  const double service_rate = std::max(measure_service_rate(turn_wait), kMinRateShare * max_rate);
  if (service_rate < max_rate && (1 - kHeadroom) * service_rate < pacer.get_rate()) {
    const bool is_confirmed = std::abs(service_rate - service_rate_) < 2 * kHeadroom * service_rate;
    growth_time_ = is_confirmed ? now + kConfirmedRateLifetime : now;
    service_rate_ = service_rate;
    pacer.set_rate((1 - kHeadroom) * service_rate, now);
  }
  // Most of the queue that remains by now drains at once.
  const Sample& newest = backlog_.back();
  const Duration queue_delay =
      newest.queue_delay - (now - newest.frame.send_time) +
      from_seconds((frames_.back().cumulative_bytes - newest.frame.cumulative_bytes) / service_rate);
  const Duration pause = std::clamp<Duration>(queue_delay, 0us, 1s) * 3 / 4;
  pacer.add_bytes(pacer.get_rate() * to_seconds(pause), now);
  backlog_delay_ = backlog_.back().queue_delay;
  sample_time_ = now + pause;
  backlog_.clear();
}

// A frame takes longer on a slow radio, so a delay as short as before a dip shows its end without a probe.
void RadioRateController::detect_recovery(Duration net_delay, double frame_size, TimePoint now) {
  if (const double rate = sent_bytes_.get_rate(now); rate >= (1 - kHeadroom) * clear_rate_) {
    if ((1 - kHeadroom) * rate > candidate_rate_ || queue_time_ > candidate_time_) {
      candidate_rate_ = rate;
      candidate_time_ = now;
    }
    if (now - candidate_time_ > kMinSustainedDuration) sustained_rate_ = candidate_rate_;
    clear_rate_ = std::max(clear_rate_, rate);
    clear_delay_ = net_delay;
    recovery_count_ = 0;
    next_recovery_time_ = now;
    return;
  }
  const double rate = frame_size / (frame_size / clear_rate_ + std::max(0.0, to_seconds(net_delay - clear_delay_)));
  if (service_rate_ == 0 || rate < kMinRecoveryFactor * service_rate_ || now < next_recovery_time_) return;
  const bool was_sustained = sustained_rate_ >= kMinRecoveryFactor * service_rate_;
  service_rate_ = rate;
  growth_time_ = now - from_seconds(2 * kHeadroom / kSlowGrowth);
  if (++recovery_count_ < kPromptRecoveryCount) return;
  const Duration backoff = kMinRecoveryBackoff * (1 << (recovery_count_ - kPromptRecoveryCount));
  next_recovery_time_ = now + backoff;
  // A rate that was never sustained may only have preceded its queue. After the longest wait, a probe comes sooner.
  if (!was_sustained || backoff > kConfirmedRateLifetime) clear_rate_ = 0;
}

void RadioRateController::handle_delay_rise(Duration rise, Pacer& pacer) {
  for (Sample& sample : backlog_) sample.queue_delay -= rise;
  if (backlog_delay_ == 0us || rise < backlog_delay_ / 2) return;
  service_rate_ = unqueued_service_rate_;
  sample_time_ = kDistantPast;
  pacer = Pacer(pacer.get_rate(), 0ms);
}

void RadioRateController::add_queue_sample(const RadioQueueSample& sample, double max_rate, Duration turn_wait,
                                           Pacer& pacer, TimePoint now) {
  const auto& [peer, send_time, queue_delay, net_delay] = sample;
  // All peers of a multipoint radio wait in one queue, so a queue that only some of them report is not believed.
  std::erase_if(empty_queue_times_,
                [&](const auto& entry) { return entry.first == sample.peer || now - entry.second > kSampleLifetime; });
  if (queue_delay <= kMinQueueDelay) empty_queue_times_[peer] = now;
  const auto next_frame = std::ranges::upper_bound(frames_, send_time, {}, &SentFrame::send_time);
  if (send_time <= sample_time_ || next_frame == frames_.begin()) return;
  sample_time_ = send_time;
  const double unsteady_rate = turn_wait > 0us ? max_rate : kUnsteadyRateShare * max_rate;
  if (empty_queue_times_.empty()) {
    queue_time_ = now;
    pacer.set_rate(std::min(pacer.get_rate(), unsteady_rate), now);
    const Sample queued{*std::prev(next_frame), queue_delay};
    if (!backlog_.empty() && has_idle_gap(backlog_.back(), queued, pacer.get_rate())) backlog_.clear();
    backlog_.push_back(queued);
    if (send_time - backlog_.front().frame.send_time >= kMinBacklogDuration) {
      handle_backlog(max_rate, turn_wait, pacer, now);
    }
    return;
  }
  backlog_.clear();
  if (net_delay && next_frame - frames_.begin() >= 2) {
    detect_recovery(*net_delay, next_frame[-1].cumulative_bytes - next_frame[-2].cumulative_bytes, now);
  }
  unqueued_service_rate_ = service_rate_;
  backlog_delay_ = 0us;
  if (now - queue_time_ < kQueueMemory) max_rate = unsteady_rate;
  if (service_rate_ == 0) return pacer.set_rate(max_rate, now);
  const double growth_seconds = std::max(0.0, to_seconds(now - growth_time_));
  const double slow_seconds = std::min(growth_seconds, 2 * kHeadroom / kSlowGrowth);
  const double share =
      (1 - kHeadroom + kSlowGrowth * slow_seconds) * std::exp(kFastGrowth * (growth_seconds - slow_seconds));
  pacer.set_rate(std::min(max_rate, share * service_rate_), now);
}

}  // namespace kestrel
