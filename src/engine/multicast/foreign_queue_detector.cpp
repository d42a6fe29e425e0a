#include "engine/multicast/foreign_queue_detector.hpp"

#include <algorithm>
#include <array>
#include <utility>

namespace kestrel {
namespace {

constexpr Duration kLoneYieldDuration = 300ms;
constexpr Duration kYieldDurationPerSender = 60ms;
// A period outlasts the drain of its own queue.
constexpr double kPeriodPerDelay = 1.5;
constexpr int kMinSampleCount = 4;
constexpr double kMinSteadyShare = 0.8;
// Above the error of the estimate, whose samples are this node's share of the others' copies.
constexpr double kMaxYieldingRateFactor = 1.5;
// While other senders do not yield, two spans of this many periods are compared.
constexpr std::size_t kLoadedSpanLength = 2;
// The lowest mean delays that count, without and with such senders. Regulated rates of more senders make a longer
// queue.
constexpr std::array<Duration, 2> kMinFewSenderDelays = {2ms, 15ms};
constexpr std::array<Duration, 2> kMinManySenderDelays = {15ms, 25ms};

}  // namespace

Duration get_yield_duration(double sender_count) {
  return kLoneYieldDuration + scale_duration(kYieldDurationPerSender, sender_count - 1);
}

std::optional<Duration> ForeignQueueDetector::add_sample(const Sample& sample, TimePoint now) {
  if (sample.send_time < period_.start_time) return std::nullopt;
  if (period_.sample_count++ == 0) {
    period_.first_sample_time = now;
    period_.first_inbound_bytes = sample.inbound_bytes;
  }
  period_.max_delay = std::max(period_.max_delay, sample.queue_delay);
  period_.delay_sum += sample.queue_delay;
  const Duration min_duration =
      std::max(get_yield_duration(sample.sender_count), scale_duration(period_.max_delay, kPeriodPerDelay));
  if (sample.send_time - period_.start_time < min_duration || period_.sample_count < kMinSampleCount) {
    return std::nullopt;
  }

  const Period period = std::exchange(period_, {sample.send_time});
  const bool is_loaded = static_cast<double>(sample.inbound_bytes - period.first_inbound_bytes) >
                         kMaxYieldingRateFactor * sample.negligible_rate * sample.sender_count *
                             to_seconds(now - period.first_sample_time);
  const Duration min_delay =
      (sample.sender_count > kMaxFewSenderCount ? kMinManySenderDelays : kMinFewSenderDelays)[is_loaded ? 1 : 0];
  if (results_.size() == 2 * kLoadedSpanLength) results_.pop_back();
  results_.push_front({period.delay_sum / period.sample_count, period.max_delay});
  has_queue_ = results_.front().mean_delay >= min_delay;

  const std::size_t span_length = is_loaded ? kLoadedSpanLength : 1;
  if (results_.size() < 2 * span_length) return std::nullopt;
  Duration later_mean{};
  Duration earlier_mean{};
  Duration max_delay{};
  for (std::size_t index = 0; index < span_length; ++index) {
    later_mean += results_[index].mean_delay / span_length;
    earlier_mean += results_[span_length + index].mean_delay / span_length;
    max_delay = std::max(max_delay, results_[index].max_delay);
  }
  if (std::min(later_mean, earlier_mean) < min_delay || later_mean < scale_duration(earlier_mean, kMinSteadyShare)) {
    return std::nullopt;
  }
  return max_delay;
}

}  // namespace kestrel
