// The age of one sender's newest position at each of its listeners. Time counts only while the two are connected.
#pragma once

#include "lab/scenario.hpp"

namespace kestrel::lab {

class PositionAges {
 public:
  // Ages are 0 until `start_time`, and stop growing at `stop_time`. No listener is connected at first.
  PositionAges(std::size_t listener_count, LabTime start_time, LabTime stop_time);

  void set_connected(std::size_t listener_index, bool is_connected, LabTime now);
  void record_delivery(std::size_t listener_index, Duration packet_age, LabTime arrival_time);

  // Includes the age at the stop time.
  [[nodiscard]] Duration get_max_age(std::size_t listener_index) const;

 private:
  struct Listener {
    LabTime update_time{};
    Duration age{};  // At `update_time`.
    Duration max_age{};
    bool is_connected = false;
  };

  void advance_age(Listener& listener, LabTime time) const;

  LabTime stop_time_;
  std::vector<Listener> listeners_;
};

}  // namespace kestrel::lab
