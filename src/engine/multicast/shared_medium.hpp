// What a node knows about one link's medium from the group traffic on it. The link's pacers share it.
#pragma once

#include "base/averages.hpp"
#include "engine/multicast/jitter_detector.hpp"

namespace kestrel {

class SharedMedium {
 public:
  // A group packet of `sender` has arrived, whose copies take `byte_count` on the medium.
  void add_inbound_packet(PeerId sender, std::size_t byte_count, TimePoint now);
  void expire_senders(TimePoint now);

  // Returns how many nodes have recently sent group packets, with this one.
  [[nodiscard]] double get_sender_count() const { return static_cast<double>(1 + senders_.size()); }
  // Returns a bounded count in which each other sender has a weight from 0 to 1, by the rate that it can yield.
  [[nodiscard]] double get_weighted_sender_count() const;
  [[nodiscard]] std::uint64_t get_inbound_bytes() const { return inbound_bytes_; }

  JitterDetector jitter;

 private:
  struct Sender {
    DecayingSum bytes{500ms};
    TimePoint receive_time;
    double peak_rate = 0;  // In bytes per second. A sender that yields resumes at up to this rate.
    TimePoint peak_time;
  };

  std::map<PeerId, Sender> senders_;
  std::uint64_t inbound_bytes_ = 0;
};

}  // namespace kestrel
