#include "engine/multicast/shared_medium.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// At the minimum rate, a sender's copies take this long to reach each of twenty members.
constexpr Duration kSenderLifetime = 15s;
// In bytes per second: the minimum rate of a pacer, and about that of a talker's broadcasts with their repeats.
constexpr double kZeroWeightRate = 1000;
constexpr double kFullWeightRate = 15'000;
constexpr double kMaxWeightedSenderCount = 10;

}  // namespace

void SharedMedium::add_inbound_packet(PeerId sender, std::size_t byte_count, TimePoint now) {
  inbound_bytes_ += byte_count;
  Sender& entry = senders_[sender];
  entry.receive_time = now;
  entry.bytes.add_value(static_cast<double>(byte_count), now);
  const double rate = entry.bytes.get_rate(now);
  if (rate < entry.peak_rate && now - entry.peak_time <= kSenderLifetime) return;
  entry.peak_rate = rate;
  entry.peak_time = now;
}

void SharedMedium::expire_senders(TimePoint now) {
  std::erase_if(senders_, [&](const auto& entry) { return now - entry.second.receive_time > kSenderLifetime; });
}

double SharedMedium::get_weighted_sender_count() const {
  double count = 1;
  for (const auto& [peer, sender] : senders_) {
    count += std::clamp((sender.peak_rate - kZeroWeightRate) / (kFullWeightRate - kZeroWeightRate), 0.0, 1.0);
  }
  return std::min(count, kMaxWeightedSenderCount);
}

}  // namespace kestrel
