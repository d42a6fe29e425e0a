// Measures the jitter that the members' paths take for a queue, because it has risen since they started.
//
// A queue that the paths share delays frames that leave together alike. Jitter delays now one member, now the other.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

class JitterDetector {
 public:
  // The newest acknowledged frame to a member.
  struct Sample {
    TimePoint send_time;
    Duration queue_delay{};
  };

  // A frame that `member` acknowledges is leaving.
  void add_probe(PeerId member, bool is_ping, TimePoint now);
  // `find_sample` returns nothing for a member without a path.
  void read_samples(const std::function<std::optional<Sample>(PeerId)>& find_sample, TimePoint now);

  [[nodiscard]] Duration get_jitter(TimePoint now) const;
  // True if two members' delays have just differed, which further pairs of pings would explain.
  [[nodiscard]] bool is_jitter_suspected(TimePoint now) const;
  // Returns the members to ping together. They stay the same, because each must be seen slower and quicker.
  [[nodiscard]] std::optional<std::array<PeerId, 2>> get_probe_pair() const { return pair_; }

 private:
  struct Probe {
    PeerId member{};
    bool is_ping = false;
    Sample sample;
  };
  // The highest recent value.
  struct Peak {
    void add_value(Duration new_value, TimePoint now);
    [[nodiscard]] Duration get_value(TimePoint now) const;

    Duration value{};
    TimePoint time = kDistantPast;
  };
  // By how much a member's frames were slower and quicker than another's. One alone is a member's own queue.
  struct Differences {
    Peak slower;
    Peak quicker;
  };

  void add_answer(const Probe& answer, TimePoint now);
  void compare_answers(const Probe& slow, const Probe& quick, TimePoint now);

  std::deque<Probe> probes_;   // Unacknowledged.
  std::deque<Probe> answers_;  // The newest acknowledged ones.
  std::optional<std::array<PeerId, 2>> pair_;
  std::map<PeerId, Differences> differences_;
  TimePoint difference_time_ = kDistantPast;
  Peak jitter_;
};

}  // namespace kestrel
