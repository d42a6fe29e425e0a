// What one node sees of Kestrel's traffic on a link, in both directions. Rates are in bytes per second.
#pragma once

#include <algorithm>

#include "base/averages.hpp"
#include "base/identifiers.hpp"

namespace kestrel {

// The bytes that a frame's channel access counts as. A frame's cost is its size and this.
inline constexpr double kFrameCost = 100;
// The cost of one voice stream whose packets share frames. No UDP link is slower.
inline constexpr double kStreamRate = 8000;

class LinkLoad {
 public:
  // `traffic_class` is that of the frame's data, or kCommand if it has none.
  void add_frame(std::size_t wire_size, TrafficClass traffic_class, TimePoint now) {
    const auto byte_count = static_cast<double>(wire_size);
    bytes_.add_value(byte_count, now);
    cost_.add_value(byte_count + kFrameCost, now);
    if (traffic_class == TrafficClass::kVoice) voice_time_ = now;
    if (traffic_class > TrafficClass::kPosition) lower_class_time_ = now;
    if (traffic_class == TrafficClass::kPosition) position_bytes_.add_value(byte_count, now);
    if (has_own_controller(traffic_class, now)) controlled_bytes_.add_value(byte_count, now);
  }
  void mark_command(TimePoint now) { command_time_ = now; }
  // The node passes on or receives a packet of a group, which the link may carry.
  void mark_group_packet(TimePoint now) { group_time_ = now; }
  // Another node on the link has said that it sends or receives commands there.
  void mark_neighbor_commands(TimePoint now) { neighbor_command_time_ = now; }
  // Call for each received frame with voice. `interval` is the time since its sender's last one.
  void add_voice_frame(Duration interval, TimePoint now) {
    voice_time_ = now;  // The frame may also carry a lower class.
    talk_seconds_.add_value(to_seconds(std::min(interval, kMaxVoiceInterval)), now);
  }
  // The same for a frame with commands or voice.
  void add_urgent_frame(Duration interval, TimePoint now) {
    send_seconds_.add_value(to_seconds(std::min(interval, kMaxVoiceInterval)), now);
    if (send_seconds_.get_rate(now) > 1.5) several_senders_time_ = now;
  }
  // An allocator has measured the medium's `capacity`.
  void handle_capacity(double capacity, TimePoint now) {
    if (capacity > kMinWideCapacity) wide_end_ = now + kCapacityLifetime;
  }
  void set_node_count(std::size_t node_count) { node_count_ = node_count; }

  [[nodiscard]] std::size_t get_node_count() const { return node_count_; }
  [[nodiscard]] bool has_commands(TimePoint now) const { return now - command_time_ < kCommandMemory; }
  [[nodiscard]] bool has_known_commands(TimePoint now) const {
    return has_commands(now) || now - neighbor_command_time_ < kCommandMemory;
  }
  // True if a queue may be that of a group's packets.
  [[nodiscard]] bool has_group_load(TimePoint now) const { return now - group_time_ < kSenderMemory; }
  // True if so many nodes may share the medium that one of them sees little of its load.
  [[nodiscard]] bool has_many_nodes() const { return node_count_ >= kManyNodeCount; }
  // True if the congestion controllers of the paths limit the class. They cannot add up the positions of many nodes,
  // and let positions fill a queue in which voice waits too, unless a lower class yields first.
  [[nodiscard]] bool has_own_controller(TrafficClass traffic_class, TimePoint now) const {
    const bool limits_positions =
        !has_many_nodes() && (now - voice_time_ >= kVoiceMemory || now - lower_class_time_ < kLowerClassMemory);
    return traffic_class >= (limits_positions ? TrafficClass::kPosition : TrafficClass::kVideo);
  }
  // Returns the lowest rate that a link for this many nodes is taken to have.
  [[nodiscard]] double get_min_link_rate() const {
    return kStreamRate * static_cast<double>(std::clamp<std::size_t>(node_count_, 2, kManyNodeCount) - 1);
  }
  [[nodiscard]] double get_cost_rate(TimePoint now) const { return cost_.get_rate(now); }
  [[nodiscard]] double get_controlled_rate(TimePoint now) const { return controlled_bytes_.get_rate(now); }
  [[nodiscard]] double get_talker_count(TimePoint now) const { return talk_seconds_.get_rate(now); }
  [[nodiscard]] bool has_several_talkers(TimePoint now) const { return get_talker_count(now) > 1.5; }
  // True if commands or voice have recently arrived from several paths at once. An overload can silence them.
  [[nodiscard]] bool has_several_senders(TimePoint now) const { return now - several_senders_time_ < kSenderMemory; }
  // True if a queue may delay a higher class than the one that makes it: commands, or voice behind positions.
  [[nodiscard]] bool may_delay_higher_class(TimePoint now) const {
    return has_many_nodes() || has_known_commands(now) ||
           (!has_own_controller(TrafficClass::kPosition, now) && position_bytes_.get_rate(now) > kMinSubstantialRate);
  }
  // True if the classes with their own controller have more to give up than `rate`, so that a queue is theirs to
  // remove.
  [[nodiscard]] bool has_yielding_load(double rate, TimePoint now) const {
    return now < wide_end_ ||
           get_controlled_rate(now) > std::max(rate, has_many_nodes() ? get_min_link_rate() : kMinSubstantialRate);
  }
  // Returns the longest time that the link can need to transmit `byte_count` bytes.
  [[nodiscard]] Duration get_max_transfer_time(std::size_t byte_count, TimePoint now) const {
    return from_seconds(static_cast<double>(byte_count) / std::max(get_min_link_rate(), bytes_.get_rate(now)));
  }

 private:
  static constexpr std::size_t kManyNodeCount = 6;
  static constexpr double kMinWideCapacity = 1'000'000;
  static constexpr Duration kCapacityLifetime = 3s;
  static constexpr Duration kCommandMemory = 10s;
  static constexpr Duration kSenderMemory = 3s;
  static constexpr Duration kVoiceMemory = 1s;
  static constexpr Duration kLowerClassMemory = 10s;
  static constexpr double kMinSubstantialRate = kStreamRate / 4;
  static constexpr Duration kMaxVoiceInterval = 200ms;

  DecayingSum bytes_{1s};
  DecayingSum cost_{150ms};
  DecayingSum controlled_bytes_{1s};
  DecayingSum talk_seconds_{300ms};
  DecayingSum send_seconds_{300ms};
  DecayingSum position_bytes_{1s};
  TimePoint voice_time_ = kDistantPast;
  TimePoint lower_class_time_ = kDistantPast;  // Of the last frame of a class below positions.
  TimePoint command_time_ = kDistantPast;
  TimePoint neighbor_command_time_ = kDistantPast;
  TimePoint group_time_ = kDistantPast;
  TimePoint several_senders_time_ = kDistantPast;
  TimePoint wide_end_ = kDistantPast;
  std::size_t node_count_ = 2;
};

}  // namespace kestrel
