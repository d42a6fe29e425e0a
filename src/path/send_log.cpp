#include "path/send_log.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr Duration kMaxReorderWindow = 40ms;
constexpr Duration kMinOvertakingWindow = 20ms;
constexpr Duration kMaxOvertakingWindow = 500ms;
constexpr Duration kReorderHalfLife = 5s;
constexpr Duration kUnacknowledgedLifetime = 10s;

}  // namespace

SendLog::SendLog(std::uint64_t first_packet_number) : next_unresolved_(first_packet_number) {
  frames_.discard_before(first_packet_number);
}

const SentFrame* SendLog::find_frame(std::uint64_t packet_number) const {
  return frames_.contains(packet_number) ? &frames_[packet_number] : nullptr;
}

void SendLog::add_frame(SentFrame frame) {
  frame.cumulative_bytes = cumulative_bytes_ += frame.wire_size;
  frame.first_item = std::exchange(next_frame_item_, items_.get_end());
  frame.item_count = static_cast<std::uint16_t>(next_frame_item_ - frame.first_item);
  frames_.push_back(frame);
}

TrafficClass SendLog::get_control_class(TimePoint now) const {
  return now - elastic_send_time_ < kMaxOvertakingWindow ? TrafficClass::kDefault : TrafficClass::kVideo;
}

void SendLog::report_items(std::uint64_t packet_number, bool has_arrived, SendListener& listener) {
  SentFrame& frame = frames_[packet_number];
  if (frame.is_acknowledged || std::exchange(has_arrived ? frame.is_acknowledged : frame.is_abandoned, true)) return;
  for (std::uint64_t index = 0; index < frame.item_count; ++index) {
    listener.handle_item_outcome(items_[frame.first_item + index], packet_number, has_arrived);
  }
}

void SendLog::ReorderWindow::add_sample(Duration sample, TimePoint now) {
  if (2 * sample >= duration) update_time = now;
  duration = std::max(duration, sample);
}

void SendLog::ReorderWindow::decay(TimePoint now) {
  if (now - update_time < kReorderHalfLife) return;
  duration /= 2;
  update_time = now;
}

std::pair<std::uint64_t, TimePoint> SendLog::get_last_comparable_arrival(const SentFrame& frame) const {
  return *std::max_element(last_arrivals_.begin() + to_index(frame.traffic_class), last_arrivals_.end());
}

// A reordering that a window absorbed keeps that window from decaying, and lets the second follow a growing queue.
void SendLog::record_arrivals(const AckRecord& ack, std::uint64_t previous_largest, TimePoint now) {
  for (std::uint64_t number = std::max(next_unresolved_, ack.get_first_covered()); number <= ack.largest; ++number) {
    const SentFrame& frame = frames_[number];
    if (frame.is_acknowledged || !ack.is_received(number)) continue;
    if (number < previous_largest) {
      const auto [last_number, last_send_time] = get_last_comparable_arrival(frame);
      if (last_number > number) {
        reorder_window_.add_sample(std::min(last_send_time - frame.send_time, reorder_window_.duration), now);
      } else {
        const Duration lead = frames_[previous_largest].send_time - frame.send_time;
        overtaking_window_.add_sample(std::min(2 * lead, kMaxOvertakingWindow), now);
      }
    }
    auto& last_arrival = last_arrivals_[to_index(frame.traffic_class)];
    last_arrival = std::max(last_arrival, {number, frame.send_time});
  }
}

void SendLog::handle_late_arrivals(const AckRecord& ack, Observer& observer, TimePoint now) {
  const TimePoint newest_send_time = frames_[ack.largest].send_time;
  while (!recently_lost_.empty() &&
         (!frames_.contains(recently_lost_.front()) ||
          newest_send_time - frames_[recently_lost_.front()].send_time >
              (frames_[recently_lost_.front()].is_overtaken ? kMaxOvertakingWindow : 2 * kMaxReorderWindow))) {
    recently_lost_.pop_front();
  }
  for (auto entry = std::ranges::lower_bound(recently_lost_, ack.get_first_covered()); entry != recently_lost_.end();
       ++entry) {
    const SentFrame& frame = frames_[*entry];
    if (!ack.is_received(*entry) || frame.is_acknowledged) continue;
    const Duration lead = newest_send_time - frame.send_time;
    if (frame.is_overtaken) {
      overtaking_window_.add_sample(std::min(2 * lead, kMaxOvertakingWindow), now);
    } else {
      reorder_window_.add_sample(std::min(lead, kMaxReorderWindow), now);
    }
    report_items(*entry, true, observer);
  }
}

std::optional<SendLog::LoadProgress> SendLog::find_load_progress(const AckRecord& ack) const {
  // Jitter alone reorders frames of all classes alike.
  if (overtaking_window_.duration < kMinOvertakingWindow + 4 * reorder_window_.duration) return std::nullopt;
  LoadProgress progress;
  for (std::uint64_t number = ack.largest; frames_.contains(number) && number >= ack.get_first_covered(); --number) {
    const SentFrame& frame = frames_[number];
    if (frame.traffic_class < TrafficClass::kVideo) continue;
    if (ack.is_received(number)) {
      progress.arrived_frame = frame.is_acknowledged ? nullptr : &frame;
      break;
    }
    progress.is_behind |= number >= next_unresolved_;
  }
  return progress;
}

void SendLog::handle_ack(const AckRecord& ack, Observer& observer, TimePoint now) {
  const std::uint64_t previous_largest =
      std::exchange(largest_acknowledged_, std::max(largest_acknowledged_, ack.largest));
  if (!frames_.contains(ack.largest)) return;
  reorder_window_.decay(now);
  overtaking_window_.decay(now);
  handle_late_arrivals(ack, observer, now);
  record_arrivals(ack, previous_largest, now);

  const TimePoint newest_send_time = frames_[ack.largest].send_time;
  const Duration max_wait = std::max(reorder_window_.duration, overtaking_window_.duration);
  for (std::uint64_t number = next_unresolved_; number <= ack.largest; ++number) {
    SentFrame& frame = frames_[number];
    if (ack.is_received(number)) report_items(number, true, observer);
    if (number != next_unresolved_) continue;
    if (!frame.is_acknowledged) {
      const auto [last_number, last_send_time] = get_last_comparable_arrival(frame);
      const bool is_passed = last_number > number && last_send_time - frame.send_time >= reorder_window_.duration;
      if (!is_passed && newest_send_time - frame.send_time < max_wait) continue;
      frame.is_overtaken = last_number < number;
    }
    // The losses of an outage say nothing about the radio.
    const bool is_measured = !frame.is_abandoned && !frame.is_in_outage && number >= ack.get_first_covered();
    observer.handle_frame_outcome(frame, is_measured ? std::optional(!frame.is_acknowledged) : std::nullopt);
    if (!frame.is_acknowledged) {
      report_items(number, false, observer);
      recently_lost_.push_back(number);
    }
    ++next_unresolved_;
  }
  discard_old_frames(observer, now);
}

void SendLog::abandon_frames(SendListener& listener) {
  for (std::uint64_t number = next_unresolved_; number < frames_.get_end(); ++number) {
    report_items(number, false, listener);
  }
}

void SendLog::discard_old_frames(Observer& observer, TimePoint now) {
  while (!frames_.empty()) {
    const std::uint64_t number = frames_.get_begin();
    const SentFrame& frame = frames_.front();
    if (now - frame.send_time < kUnacknowledgedLifetime &&
        (number == next_unresolved_ || (!recently_lost_.empty() && number >= recently_lost_.front()))) {
      return;
    }
    if (number == next_unresolved_) {
      observer.handle_frame_outcome(frame, std::nullopt);
      report_items(next_unresolved_++, false, observer);
    }
    items_.discard_before(frame.first_item + frame.item_count);
    frames_.pop_front();
  }
}

}  // namespace kestrel
