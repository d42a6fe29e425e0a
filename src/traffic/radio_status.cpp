#include "traffic/radio_status.hpp"

#include <algorithm>

#include "traffic/mavlink.hpp"

namespace kestrel {
namespace {

constexpr Duration kReportInterval = 250ms;
// ArduPilot adds 20 ms to the interval of its streams for each report of less than 50% free, and 60 ms for less than
// 20%, up to 2 s. It subtracts at least 20 ms for each report of more than 90%.
constexpr int kSlowPercent = 50;
constexpr int kVerySlowPercent = 20;
constexpr int kRecoveryPercent = 90;
constexpr int kMaxRecoveryReportCount = 100;

}  // namespace

void RadioStatusReporter::assume_slowdown() { recovery_report_count_ = kMaxRecoveryReportCount; }

std::optional<Bytes> RadioStatusReporter::update_queue(double fill_ratio, TimePoint now) {
  // The minimum ignores a burst of telemetry that drains before the next one.
  min_fill_ratio_ = std::min(min_fill_ratio_, fill_ratio);
  if (now - interval_start_ < kReportInterval) return std::nullopt;
  interval_start_ = now;
  const int free_percent = static_cast<int>(100 * (1 - std::exchange(min_fill_ratio_, fill_ratio)));
  if (free_percent < kSlowPercent) {
    recovery_report_count_ =
        std::min(recovery_report_count_ + (free_percent < kVerySlowPercent ? 3 : 1), kMaxRecoveryReportCount);
  } else if (recovery_report_count_ == 0) {
    return std::nullopt;
  } else if (free_percent > kRecoveryPercent) {
    --recovery_report_count_;
  }

  constexpr std::uint8_t kRadioSystemId = '3';
  constexpr std::uint8_t kRadioComponentId = 'D';
  constexpr std::uint8_t kMessageId = 109;
  constexpr std::uint8_t kChecksumSeed = 185;
  constexpr std::uint8_t kUnknown = 255;
  // rxerrors, fixed, rssi, remrssi, txbuf, noise and remnoise. remrssi is 0, because ArduPlane can take any other value
  // as proof that the ground station is reachable.
  const std::array<std::uint8_t, 9> payload = {
      0, 0, 0, 0, kUnknown, 0, static_cast<std::uint8_t>(free_percent), kUnknown, kUnknown};
  return build_mavlink_frame(sequence_++, kRadioSystemId, kRadioComponentId, kMessageId, kChecksumSeed, payload);
}

}  // namespace kestrel
