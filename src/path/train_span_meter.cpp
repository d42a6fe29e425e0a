#include "path/train_span_meter.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// Shorter than the time between two measurements.
constexpr Duration kMaxTrainInterval = 1500ms;
// Two pings can leave together for other reasons.
constexpr int kMinPingCount = 3;
constexpr Duration kReportDuration = 50ms;
// Outlasts the sender's result, after which it measures again.
constexpr Duration kLifetime = 120s;
// The first ping of a train is seldom the quickest possible, so the spans show only a part of the jitter.
constexpr double kJitterPerSpread = 1.4;
constexpr std::size_t kMaxTrainCount = 32;

}  // namespace

void TrainSpanMeter::add_ping(const Ping& ping) {
  const Ping previous = current_.last_ping;
  if (ping.timestamp > previous.timestamp) current_ = {ping};
  if (ping.timestamp != previous.timestamp) return;
  const std::uint64_t frame_count = std::max(ping.packet_number, previous.packet_number + 1) - previous.packet_number;
  current_ = {ping, current_.span + (ping.receive_time - previous.receive_time),
              current_.byte_count + static_cast<double>(frame_count * ping.wire_size), current_.ping_count + 1};
  if (current_.ping_count < kMinPingCount) return;
  if (ping.receive_time - train_time_ > kMaxTrainInterval) {
    trains_.clear();
    previous_spread_ = ping.receive_time - train_time_ > kLifetime ? 0us : spread_;
  }
  if (!trains_.empty() && trains_.back().last_ping.timestamp == ping.timestamp) trains_.pop_back();
  if (trains_.size() == kMaxTrainCount) trains_.erase(trains_.begin());
  trains_.push_back(current_);
  train_time_ = ping.receive_time;
  spread_ = compute_spread();
}

std::optional<Duration> TrainSpanMeter::get_spread(TimePoint now) const {
  return now - train_time_ <= kReportDuration ? std::optional(spread_) : std::nullopt;
}

Duration TrainSpanMeter::estimate_jitter(TimePoint now) const {
  return now - train_time_ > kLifetime ? 0us : scale_duration(std::max(spread_, previous_spread_), kJitterPerSpread);
}

// A stall makes one train the slowest, or releases it at once, so both extremes are left out.
Duration TrainSpanMeter::compute_spread() const {
  if (trains_.size() < 2) return 0us;
  std::vector<double> values(trains_.size());
  std::ranges::transform(trains_, values.begin(),
                         [](const Train& train) { return to_seconds(train.span) / train.byte_count; });
  std::ranges::sort(values);
  const double seconds_per_byte = values[1];
  std::ranges::transform(trains_, values.begin(), [&](const Train& train) {
    return to_seconds(train.span) - seconds_per_byte * train.byte_count;
  });
  std::ranges::sort(values, std::greater());
  return from_seconds(std::max(0.0, values[1]));
}

}  // namespace kestrel
