#include "lab/position_ages.hpp"

#include <algorithm>

namespace kestrel::lab {

PositionAges::PositionAges(std::size_t listener_count, LabTime start_time, LabTime stop_time)
    : stop_time_(stop_time), listeners_(listener_count, {.update_time = start_time}) {}

void PositionAges::advance_age(Listener& listener, LabTime time) const {
  const Duration elapsed_time = std::max(std::min(time, stop_time_) - listener.update_time, 0us);
  listener.update_time += elapsed_time;
  if (listener.is_connected) listener.age += elapsed_time;
  listener.max_age = std::max(listener.max_age, listener.age);
}

void PositionAges::set_connected(std::size_t listener_index, bool is_connected, LabTime now) {
  advance_age(listeners_[listener_index], now);
  listeners_[listener_index].is_connected = is_connected;
}

void PositionAges::record_delivery(std::size_t listener_index, Duration packet_age, LabTime arrival_time) {
  Listener& listener = listeners_[listener_index];
  advance_age(listener, arrival_time);
  listener.age = std::min(listener.age, packet_age);
}

Duration PositionAges::get_max_age(std::size_t listener_index) const {
  Listener listener = listeners_[listener_index];
  advance_age(listener, stop_time_);
  return listener.max_age;
}

}  // namespace kestrel::lab
