// Limits the rate of queries. Routine ones leave most of it to those for peers that have traffic and no route.
#pragma once

#include "congestion/pacer.hpp"

namespace kestrel {

class QueryBudget {
 public:
  explicit QueryBudget(double rate_hz) : pacer_(rate_hz, 1s) {}

  [[nodiscard]] bool allows_query(bool is_urgent, TimePoint now) const {
    return pacer_.get_ready_time() <= now - (is_urgent ? 0us : kReserve);
  }
  void add_query(bool is_urgent, TimePoint now) { pacer_.add_bytes(is_urgent ? 1 : kRoutineCost, now); }

 private:
  static constexpr Duration kReserve = 700ms;
  static constexpr double kRoutineCost = 5;

  Pacer pacer_;
};

}  // namespace kestrel
