// Bounds the memory of the large bodies that are in progress at once.
#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <memory>

namespace kestrel {

// Grants reservations in order of arrival. For one thread. It must outlive its reservations.
class MemoryBudget {
 public:
  // Releases its bytes, or leaves the queue, when it is destroyed.
  class Reservation;

  explicit MemoryBudget(std::size_t capacity) : available_size_(capacity) {}

  [[nodiscard]] std::size_t get_available_size() const { return available_size_; }
  [[nodiscard]] bool has_waiting_reservation() const { return !queue_.empty(); }

  // Calls `on_granted` as soon as `size` bytes are available, possibly before returning and possibly from the
  // destructor of another reservation. `size` must not exceed the capacity.
  [[nodiscard]] std::shared_ptr<Reservation> reserve_bytes(std::size_t size, std::function<void()> on_granted);

 private:
  void grant_reservations();

  std::size_t available_size_;
  std::list<Reservation*> queue_;
};

}  // namespace kestrel
