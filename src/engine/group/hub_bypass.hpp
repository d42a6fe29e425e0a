// Decides from a viewer's losses whether it takes one sender's video from that sender, although the routes favor the
// hub. See journal/video-hub.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

class HubBypass {
 public:
  enum class Sender : std::uint8_t {
    kLocal,      // On the viewer's mesh.
    kDistant,    // Its copy would share the sender's uplink with the hub's.
    kOutranked,  // Distant, and the hub delivers another stream in its place.
    kCongested,  // Distant, and it sheds the hub's copy, which the viewer's would displace further.
  };

  void count_delivery() { ++delivered_count_; }
  // The current interval includes a change of the source, so its losses say nothing about either.
  void handle_source_change() {
    offered_count_.reset();
    poor_interval_count_ = 0;
  }
  // Ends an interval. `offered_count` is the sender's running total, and `viewer` is this node.
  void end_interval(std::uint64_t offered_count, bool is_from_hub, Sender sender, NodeTag viewer, TimePoint now);

  [[nodiscard]] bool is_active() const { return is_active_; }
  // True if the hub delivered enough of the stream in the last interval that was measured.
  [[nodiscard]] bool is_hub_delivering() const;
  // True if it delivered so little that a local sender would be tried.
  [[nodiscard]] bool is_hub_poor() const { return is_hub_poor_; }

 private:
  std::optional<std::uint64_t> offered_count_;  // At the start of the interval.
  std::uint64_t delivered_count_ = 0;
  int poor_interval_count_ = 0;  // Consecutive.
  double hub_ratio_ = 0;         // The share of the packets that the hub is expected to deliver.
  bool is_hub_poor_ = false;
  bool is_active_ = false;
  Duration retry_delay_{};
  TimePoint retry_time_ = kDistantPast;
};

}  // namespace kestrel
