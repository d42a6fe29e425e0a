// Decodes one direction of a channel, and records when the last fragment of each message reached the receiver.
#pragma once

#include <map>

#include "bulk/frames.hpp"

namespace kestrel {

class ArrivalRecorder {
 public:
  // By message id, and then by the position of the copy, which a retry changes. A later transmission replaces the time.
  using ArrivalTimes = std::map<MessageId, std::map<MessageId, Duration>>;

  ArrivalTimes& get_arrival_times() { return arrival_times_; }
  void restart_stream() { incomplete_frame_.clear(); }

  void record_bytes(ByteView bytes, Duration time) {
    Bytes& frame = incomplete_frame_;
    for (ByteReader reader(bytes); reader.get_remaining_size() > 0;) {
      const ByteView part =
          reader.read_bytes(std::min(get_bulk_frame_size(frame) - frame.size(), reader.get_remaining_size()));
      frame.insert(frame.end(), part.begin(), part.end());
      if (frame.size() < get_bulk_frame_size(frame)) continue;
      if (const std::optional<BulkFrame> decoded = decode_bulk_frame(frame)) record_frame(*decoded, time);
      frame.clear();
    }
  }

 private:
  void record_frame(const BulkFrame& frame, Duration time) {
    if (const auto* select = std::get_if<SelectFrame>(&frame)) selected_id_ = select->epoch;
    if (const auto* begin = std::get_if<BeginFrame>(&frame)) begin_frames_[selected_id_] = *begin;
    if (const auto* data = std::get_if<DataFrame>(&frame); data != nullptr && data->is_last) {
      const BeginFrame& begin = begin_frames_[selected_id_];
      const MessageId position{selected_id_, begin.sequence};
      arrival_times_[begin.origin.epoch != 0 ? begin.origin : position][position] = time;
    }
  }

  Bytes incomplete_frame_;
  std::uint64_t selected_id_ = 0;
  std::map<std::uint64_t, BeginFrame> begin_frames_;  // By epoch id.
  ArrivalTimes arrival_times_;
};

}  // namespace kestrel
