// Makes a MAVLink download yield to video although it cannot leave the position class.
#pragma once

#include <utility>

#include "base/time.hpp"

namespace kestrel {

// Once video has been shed, the download gets only the rate of telemetry until either ends, because each new trial of
// its full rate would cost a group of pictures. Packets pass in runs, because each gap costs a request.
class DownloadLimiter {
 public:
  // Returns false if the packet of `size` bytes must be dropped.
  bool admit_packet(std::size_t size, bool has_video, bool is_video_shed, TimePoint now) {
    const bool is_same_download = now - std::exchange(packet_time_, now) < kMaxDownloadPause;
    is_limited_ = has_video && (is_video_shed || (is_limited_ && is_same_download));
    if (!is_limited_) return true;
    if (now - run_time_ >= kRunInterval) {
      run_time_ = now;
      run_size_ = 0;
    }
    return std::exchange(run_size_, run_size_ + size) < kMaxRunSize;
  }

 private:
  // Longer than a ground station waits before it requests the gaps.
  static constexpr Duration kMaxDownloadPause = 10s;
  // 200 kbit/s, in runs that are shorter than a video frame.
  static constexpr Duration kRunInterval = 100ms;
  static constexpr std::size_t kMaxRunSize = 2500;

  TimePoint packet_time_ = kDistantPast;
  TimePoint run_time_ = kDistantPast;
  std::size_t run_size_ = 0;
  bool is_limited_ = false;
};

}  // namespace kestrel
