// How often the duplicate policy repeats a packet on each path, and what miss rate that predicts.
#pragma once

#include "engine/connection/path_selector.hpp"

namespace kestrel {

struct RedundancyPlan {
  struct Entry {
    PathOption option;
    Duration price{};         // 0 if the path is private and unmetered.
    Duration window{};        // For how long a new packet can be sent and still arrive. Negative behind a long queue.
    Duration min_interval{};  // Between transmissions.
    double score = 0;         // Of one transmission: the negated logarithm of its chance to be lost.
    int send_count = 0;       // Transmissions of a packet that stays unacknowledged. 0 if the others suffice.
    // A packet's first transmission waits this long, for its acknowledgement or for later packets to share its frame.
    Duration hold_time{};
    // No frame is sent only to repeat a packet that is younger than this.
    Duration repeat_delay{};
    // Between frames that are sent only to repeat. Unset if the path only carries bundles with new packets.
    std::optional<Duration> repeat_interval;
    // A radio that is fast for the class. It takes only the packets that can still meet the short deadline: it is too
    // slow for the backlog that a slow path carries.
    bool is_fast_radio = false;
    bool is_economizing = false;  // No frame carries copies beyond `send_count`.

    [[nodiscard]] double get_total_score() const { return window < 0us ? 0 : score * send_count; }
  };

  absl::InlinedVector<Entry, 4> entries;
  Duration max_spread{};  // Repeats end this long after the first transmission.
};

RedundancyPlan plan_redundancy(const ConnectionState& state, const ClassPaths& paths, TrafficClass traffic_class,
                               double payload_size, double packet_rate);

// Predicts from the measured losses, for packets of `payload_size` bytes that are offered at `packet_rate` a second.
double predict_miss_ratio(const ConnectionState& state, const ClassPaths& paths, TrafficClass traffic_class,
                          double payload_size, double packet_rate);

}  // namespace kestrel
