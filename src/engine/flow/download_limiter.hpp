// Makes a MAVLink download yield to video although it cannot leave the position class.
#pragma once

#include <utility>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "traffic/mavlink.hpp"

namespace kestrel {

// Once video has been shed, the download gets only the rate of telemetry until either ends, because each new trial of
// its full rate would cost a group of pictures. Packets pass in runs, because each gap costs a request.
//
// A gap starts and ends between two frames. The receiver would take the bytes after it for the rest of a cut frame, and
// so lose the heartbeats and acknowledgements among them.
class DownloadLimiter {
 public:
  // Returns false if the datagram of `size` bytes must be passed to drop_datagram.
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

  // Returns the start of `datagram` that must still be sent, because it belongs to a frame that was sent in part.
  ByteView drop_datagram(ByteView datagram, const MavlinkCuts& cuts) {
    const ByteView head = datagram.first(cuts.head_size);
    const bool was_in_gap = is_in_gap_;
    if (cuts.has_frame_boundary) {
      is_in_gap_ = true;
      withheld_bytes_.assign(datagram.end() - cuts.tail_size, datagram.end());
    } else if (is_in_gap_) {
      withheld_bytes_.insert(withheld_bytes_.end(), datagram.begin(), datagram.end());
    }
    return was_in_gap ? ByteView() : head;
  }

  // Call before a datagram is sent. Returns the dropped start of the frame that it continues, which must go first.
  Bytes end_gap() {
    is_in_gap_ = false;
    return std::exchange(withheld_bytes_, {});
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
  bool is_in_gap_ = false;
  Bytes withheld_bytes_;  // Less than one frame.
};

}  // namespace kestrel
