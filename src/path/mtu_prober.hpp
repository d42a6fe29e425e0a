// Finds the largest IP packet that a path carries, without relying on ICMP.
#pragma once

#include <optional>

#include "base/time.hpp"

namespace kestrel {

// Starts at the interface's MTU. If frames above some size keep vanishing while smaller ones arrive, it falls back
// and searches upward with padded probes.
class MtuProber {
 public:
  static constexpr std::size_t kMinMtu = 576;

  void set_link_mtu(std::size_t mtu);
  [[nodiscard]] std::size_t get_mtu() const { return mtu_; }

  // Call for each frame that an acknowledgement resolves, and then finish_report once.
  void add_outcome(std::size_t wire_size, bool is_lost);
  void finish_report(TimePoint now);

  // For frames of `wire_size` that are not acknowledged: probes that size until one arrives or the MTU falls.
  void request_check(std::size_t wire_size, TimePoint now);

  // Returns kNever if no probe is needed.
  [[nodiscard]] TimePoint get_probe_time() const { return mtu_ < link_mtu_ || check_count_ > 0 ? probe_time_ : kNever; }
  // Returns the size of the probe to send.
  std::size_t start_probe(Duration round_trip, TimePoint now);

 private:
  std::size_t link_mtu_ = 0;
  std::size_t mtu_ = kMinMtu;
  // The evidence for a black hole since a frame of smallest_lost_size_ last arrived.
  std::optional<std::size_t> smallest_lost_size_;
  int lossy_report_count_ = 0;
  bool has_new_loss_ = false;
  // The search lies between mtu_ and upper_bound_.
  std::size_t upper_bound_ = 0;
  std::size_t probe_size_ = 0;
  int probe_count_ = 0;
  std::size_t check_size_ = 0;
  int check_count_ = 0;  // Of the probes that the requested check may still send.
  TimePoint probe_time_{};
};

}  // namespace kestrel
