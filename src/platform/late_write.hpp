// Detects a stall of the host between the last check of a packet's deadline and the end of its write.
#pragma once

#include "deadline/deadline_policy.hpp"
#include "platform/clock.hpp"

namespace kestrel {

// Call it after the write. The packet may still have been on time, if the stall followed its delivery.
inline bool is_write_late(TimePoint expiry_time) {
  return expiry_time < kNever && read_clock() - kDeliveryMargin > expiry_time;
}

}  // namespace kestrel
