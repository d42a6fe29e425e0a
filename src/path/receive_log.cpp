#include "path/receive_log.hpp"

#include <algorithm>
#include <cmath>

namespace kestrel {
namespace {

// Reports that are closer than this count as one, so that the repeated range outlasts a fade.
constexpr Duration kReportSpacing = 12ms;

}  // namespace

bool ReceiveLog::is_replay(std::uint64_t packet_number) const {
  if (packet_number > largest_) return false;
  return packet_number == 0 || largest_ / 8 - packet_number / 8 >= kWindowBytes ||
         (window_[packet_number / 8 % kWindowBytes] >> (packet_number % 8) & 1) != 0;
}

void ReceiveLog::add_frame(const FrameHeader& header, TimePoint receive_time) {
  const std::uint64_t number = header.packet_number;
  if (number > largest_) {
    const std::uint64_t last_index = std::min(number / 8, largest_ / 8 + kWindowBytes);
    for (std::uint64_t index = largest_ / 8 + 1; index <= last_index; ++index) window_[index % kWindowBytes] = 0;
    largest_ = number;
    largest_receive_time_ = receive_time;
  } else {
    // A frame that was overtaken may be older than the range that the next reports would cover.
    for (std::uint64_t& reported : reported_) reported = std::min(reported, number);
  }
  window_[number / 8 % kWindowBytes] |= 1U << (number % 8);
}

AckRecord ReceiveLog::build_ack(std::uint8_t path_id, TimePoint timestamp, MutableByteView storage,
                                bool fills_storage) const {
  const std::uint64_t oldest = fills_storage ? 0 : reported_[report_count_ % reported_.size()];
  const std::size_t size = std::min(storage.size(), largest_ / 8 + 1 - oldest / 8);
  for (std::size_t index = 0; index < size; ++index) {
    storage[index] = window_[(largest_ / 8 + 1 - size + index) % kWindowBytes];
  }
  return {.path_id = path_id,
          .largest = largest_,
          .delay = timestamp - largest_receive_time_,
          .bitmap = storage.first(size)};
}

void ReceiveLog::mark_reported(TimePoint now) {
  if (now - report_time_ < kReportSpacing) return;
  report_time_ = now;
  reported_[report_count_++ % reported_.size()] = largest_;
}

}  // namespace kestrel
