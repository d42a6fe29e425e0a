// The frames received on one path: the replay window, and the source of acknowledgements.
#pragma once

#include "wire/frame_header.hpp"
#include "wire/records.hpp"

namespace kestrel {

// The arrival times of smaller frames say little about a path's rate, and their loss little about its buffer.
inline constexpr std::size_t kMinTrainFrameSize = 500;

class ReceiveLog {
 public:
  [[nodiscard]] std::uint64_t get_largest() const { return largest_; }

  // True if the frame was received before, or is too old to tell.
  [[nodiscard]] bool is_replay(std::uint64_t packet_number) const;

  void add_frame(const FrameHeader& header, TimePoint receive_time);

  // Returns a report for a frame with `timestamp`, whose bitmap is written to `storage`. It repeats what the last
  // several reports said, so that losing some of them loses nothing. With `fills_storage`, it covers as many frames as
  // fit.
  AckRecord build_ack(std::uint8_t path_id, TimePoint timestamp, MutableByteView storage,
                      bool fills_storage = false) const;
  void mark_reported(TimePoint now);

 private:
  static constexpr std::size_t kWindowBytes = 1024;

  std::array<std::uint8_t, kWindowBytes> window_{};
  std::uint64_t largest_ = 0;
  TimePoint largest_receive_time_;

  // The value of largest_ at each of the last reports, or the number of an older frame that arrived since.
  std::array<std::uint64_t, 8> reported_{};
  std::size_t report_count_ = 0;
  TimePoint report_time_ = kDistantPast;
};

}  // namespace kestrel
