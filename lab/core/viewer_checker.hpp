// Models a player that receives a video stream and its fallback on one port, and knows nothing of the switches.
#pragma once

#include "lab/packet_source.hpp"
#include "lab/report.hpp"

namespace kestrel::lab {

class ViewerChecker {
 public:
  // Pictures are expected from `start_time` to `end_time`.
  ViewerChecker(LabTime start_time, LabTime end_time)
      : start_time_(start_time), end_time_(end_time), picture_time_(start_time) {}

  // `source_sequence` is from PacketSource::read_sequence.
  void record_arrival(ByteView payload, std::uint32_t source_sequence, LabTime arrival_time);
  // Adds this viewer to the metrics of `scope`, which has `viewer_count` viewers.
  void add_metrics(const std::string& scope, double fps, std::size_t viewer_count, Metrics& metrics) const;

 private:
  struct Header {
    std::uint16_t sequence = 0;
    std::uint32_t timestamp = 0;
    std::uint32_t ssrc = 0;
    bool is_fallback = false;
    std::uint32_t source_sequence = 0;
  };

  LabTime start_time_;
  LabTime end_time_;
  LabTime picture_time_;
  std::optional<Header> previous_;
  bool is_decoding_ = false;
  Duration max_freeze_{};
  std::uint64_t picture_count_ = 0;
  std::uint64_t switch_count_ = 0;
  std::uint64_t discontinuity_count_ = 0;
};

}  // namespace kestrel::lab
