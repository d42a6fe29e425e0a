// Separates a point-to-point radio's own delay from the queue in its buffer, by the timing of the inbound frames.
// See journal/radio-delay.md.
//
// The turns of both ends are equally long, so the wait of inbound frames is also that of outbound ones.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/time.hpp"

namespace kestrel {

struct RadioArrival {
  std::uint64_t packet_number = 0;
  TimePoint send_time;  // On the sender's clock.
  TimePoint receive_time;
  std::size_t wire_size = 0;
};

class RadioDelayEstimator {
 public:
  // Rates are in bytes per second. `configured_rate` is that of one direction while both are busy.
  explicit RadioDelayEstimator(double configured_rate)
      : configured_rate_(configured_rate), air_rate_(configured_rate) {}

  void add_frame(const RadioArrival& frame);

  // Returns the rate while the radio transmits, as far as the configured rate and the arrivals both support it.
  [[nodiscard]] double get_air_rate() const { return air_rate_; }
  // Returns the longest time for which the radio holds a frame while it transmits none of the sender's.
  [[nodiscard]] Duration get_idle_wait() const { return idle_wait_; }
  // Returns a raw delay, less airtime, that certainly includes no queue of the sender's, if every delay has exceeded
  // `base_delay` for kConfirmationTime.
  [[nodiscard]] std::optional<Duration> find_raised_delay(Duration base_delay) const;

 private:
  // The frames that one air packet completed.
  struct Burst {
    RadioArrival first;
    RadioArrival last;
    std::size_t byte_count = 0;
    std::optional<Duration> arrival_gap;  // Since the previous burst. Unset after a lost frame.

    [[nodiscard]] bool is_single_frame() const { return first.packet_number == last.packet_number; }
    [[nodiscard]] Duration get_min_delay() const { return last.receive_time - last.send_time; }
  };
  using Bursts = std::span<const Burst>;

  // The highest of each lower bound in consecutive bursts.
  struct Window {
    Duration idle_wait{};
    double air_rate = 0;
    // Of the burst that waited for idle_wait.
    std::size_t byte_count = 0;
    Duration airtime{};
  };

  [[nodiscard]] Duration get_airtime(std::size_t byte_count) const;
  [[nodiscard]] Duration get_net_delay(const Burst& burst) const;
  [[nodiscard]] Duration find_local_minimum(std::size_t index, const auto& get_delay) const;
  [[nodiscard]] double measure_incremental_rate(std::size_t index) const;
  [[nodiscard]] const Burst& find_quickest_neighbor(std::size_t index) const;
  [[nodiscard]] bool is_backlogged(std::size_t index) const;
  [[nodiscard]] double measure_arrival_rate(std::size_t index) const;
  [[nodiscard]] Duration measure_idle_wait(std::size_t index) const;
  void measure_burst(std::size_t index);
  [[nodiscard]] double find_min_air_rate() const;
  void update_estimates();
  [[nodiscard]] Duration compute_base_delay(Bursts bursts) const;
  [[nodiscard]] std::optional<Duration> find_steady_delay(Bursts bursts) const;
  [[nodiscard]] std::optional<Duration> find_drained_delay(Bursts bursts) const;
  [[nodiscard]] std::optional<std::size_t> find_unloaded_start(Bursts bursts) const;
  [[nodiscard]] std::optional<Duration> find_unloaded_delay(Bursts bursts) const;

  double configured_rate_;
  double air_rate_;
  Duration idle_wait_{};
  std::vector<Burst> bursts_;
  Window window_;
  TimePoint window_start_ = kNever;
  int window_burst_count_ = 0;
  std::array<Window, 16> windows_{};
  std::size_t window_count_ = 0;
  std::array<double, 16> busy_rates_{};
  std::size_t busy_rate_count_ = 0;
};

}  // namespace kestrel
