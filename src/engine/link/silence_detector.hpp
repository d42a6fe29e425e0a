// Decides from the probes to all of a link's peers whether the link has stopped delivering.
//
// A link with many idle peers probes each one too rarely for a path to fail by its own probes within minutes.
// journal/status-evidence.md has the measurements.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

class SilenceDetector {
 public:
  // Call for a probe on a path that is alive. Its answer is due by `overdue_time`.
  void add_probe(PeerId peer, TimePoint overdue_time) {
    if (probed_peers_.size() == kProbeCount || std::ranges::count(probed_peers_, peer) == kMaxProbeCountPerPeer) return;
    probed_peers_.push_back(peer);
    overdue_time_ = overdue_time;
  }

  // Ignores a `time` that is not later than the previous one.
  void add_answer(TimePoint time) {
    if (time <= answer_time_) return;
    answer_time_ = time;
    probed_peers_.clear();
  }

  [[nodiscard]] bool is_silent(TimePoint now) const {
    return probed_peers_.size() == kProbeCount && now >= overdue_time_;
  }

 private:
  // At 30% loss in each direction, one run of probes in 50,000 is this long by chance.
  static constexpr std::size_t kProbeCount = 16;
  // The repeated probes to a few stopped peers say nothing about the link.
  static constexpr std::ptrdiff_t kMaxProbeCountPerPeer = 2;

  absl::InlinedVector<PeerId, kProbeCount> probed_peers_;  // Since the last answer.
  TimePoint overdue_time_;
  TimePoint answer_time_ = kDistantPast;
};

}  // namespace kestrel
