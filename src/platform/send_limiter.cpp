#include "platform/send_limiter.hpp"

#include <cmath>

namespace kestrel {

void SendLimiter::add_batch(const DatagramBatch& batch) {
  const std::size_t size = batch.datagrams.size();
  if (held_.empty() && size > get_free_size()) queued_size_ = callbacks_.read_queued_size();
  if (held_.empty() && size <= get_free_size()) {
    queued_size_ += size;
    return callbacks_.send_datagrams(batch, batch.datagrams);
  }
  if (held_size_ >= kMaxHeldSize) return callbacks_.drop_datagrams(batch.count_datagrams(size));
  held_.push_back({batch});
  held_size_ += size;
}

void SendLimiter::release_batches(TimePoint now) {
  if (was_holding_) {
    drained_size_ *= std::exp(-to_seconds(now - poll_time_) / to_seconds(kTargetQueueDelay));
  } else {
    progress_time_ = now;
  }
  poll_time_ = now;
  for (auto entry = held_.rbegin(); entry != held_.rend() && entry->expiry_time == kNever; ++entry) {
    entry->expiry_time = now + kMaxHoldTime;
  }

  while (!held_.empty()) {
    auto& [batch, expiry_time, sent_size] = held_.front();
    ByteView datagrams = ByteView(batch.datagrams).subspan(sent_size);
    if (expiry_time < now) {
      callbacks_.drop_datagrams(batch.count_datagrams(datagrams.size()));
    } else {
      if (datagrams.size() > get_free_size()) measure_drain(now);
      const std::size_t free_size = std::min(get_free_size(), datagrams.size());
      if (free_size == 0) break;
      datagrams = datagrams.first(std::min(datagrams.size(), batch.count_datagrams(free_size) * batch.segment_size));
      queued_size_ += datagrams.size();
      callbacks_.send_datagrams(batch, datagrams);
    }
    held_size_ -= datagrams.size();
    sent_size += datagrams.size();
    if (sent_size == batch.datagrams.size()) held_.pop_front();
  }
  was_holding_ = !held_.empty();
}

std::size_t SendLimiter::get_free_size() const {
  if (poll_time_ < suspension_end_time_) return SIZE_MAX;
  const std::size_t limit = kMinQueueLimit + static_cast<std::size_t>(drained_size_);
  return limit - std::min(limit, queued_size_);
}

void SendLimiter::measure_drain(TimePoint now) {
  const std::size_t previous_size = std::exchange(queued_size_, callbacks_.read_queued_size());
  if (queued_size_ < previous_size) {
    drained_size_ += static_cast<double>(previous_size - queued_size_);
    progress_time_ = now;
  } else if (now - progress_time_ >= kStallTimeout) {
    suspension_end_time_ = now + kSuspensionDuration;
  }
}

}  // namespace kestrel
