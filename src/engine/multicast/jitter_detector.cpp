#include "engine/multicast/jitter_detector.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kMaxProbeCount = 64;
constexpr Duration kProbeLifetime = 1s;
constexpr std::size_t kMaxAnswerCount = 8;
// The paths estimate a frame's transfer time only within this.
constexpr Duration kMinDifference = 12ms;
// A few differences of uniform samples reach about half of their range.
constexpr double kJitterPerDifference = 2;
// A link with more jitter is not fast for voice.
constexpr Duration kMaxJitter = 110ms;
// Frames that are closer than this may have left in either order.
constexpr Duration kMinOrderedInterval = 2ms;
constexpr Duration kPeakLifetime = 15s;
constexpr Duration kSuspicionDuration = 1s;

}  // namespace

Duration JitterDetector::Peak::get_value(TimePoint now) const { return now - time < kPeakLifetime ? value : 0us; }

void JitterDetector::Peak::add_value(Duration new_value, TimePoint now) {
  if (new_value < get_value(now) / 2) return;
  value = std::max(get_value(now), new_value);
  time = now;
}

Duration JitterDetector::get_jitter(TimePoint now) const {
  return std::min(kMaxJitter, scale_duration(jitter_.get_value(now), kJitterPerDifference));
}

bool JitterDetector::is_jitter_suspected(TimePoint now) const { return now - difference_time_ < kSuspicionDuration; }

void JitterDetector::add_probe(PeerId member, bool is_ping, TimePoint now) {
  if (probes_.size() == kMaxProbeCount) probes_.pop_front();
  probes_.push_back({member, is_ping, {now}});
}

void JitterDetector::read_samples(const std::function<std::optional<Sample>(PeerId)>& find_sample, TimePoint now) {
  if (pair_ && !std::ranges::all_of(*pair_, [&](PeerId member) { return find_sample(member).has_value(); })) {
    pair_.reset();
  }
  std::erase_if(probes_, [&](const Probe& probe) {
    const std::optional<Sample> sample = find_sample(probe.member);
    if (!sample || now - probe.sample.send_time > kProbeLifetime) return true;
    if (sample->send_time < probe.sample.send_time) return false;
    const bool is_same_frame = sample->send_time - probe.sample.send_time < kMinOrderedInterval;
    add_answer({probe.member, probe.is_ping && is_same_frame, *sample}, now);
    return true;
  });
}

void JitterDetector::add_answer(const Probe& answer, TimePoint now) {
  for (const Probe& other : answers_) {
    if (other.member == answer.member) continue;
    if (!pair_) pair_ = {answer.member, other.member};
    compare_answers(other, answer, now);
    compare_answers(answer, other, now);
  }
  if (answers_.size() == kMaxAnswerCount) answers_.pop_front();
  answers_.push_back(answer);
}

// A later frame waits in a shared queue at least until an earlier one has left it.
void JitterDetector::compare_answers(const Probe& slow, const Probe& quick, TimePoint now) {
  const Duration interval = quick.sample.send_time - slow.sample.send_time;
  if (interval < (slow.is_ping && quick.is_ping ? -kMinOrderedInterval : kMinOrderedInterval)) return;
  const Duration difference = slow.sample.queue_delay - quick.sample.queue_delay - std::max(0us, interval);
  if (difference < kMinDifference) return;
  difference_time_ = now;
  differences_[slow.member].slower.add_value(difference, now);
  differences_[quick.member].quicker.add_value(difference, now);
  const Duration opposite_difference =
      std::max(differences_[slow.member].quicker.get_value(now), differences_[quick.member].slower.get_value(now));
  jitter_.add_value(std::min(difference, opposite_difference), now);
}

}  // namespace kestrel
