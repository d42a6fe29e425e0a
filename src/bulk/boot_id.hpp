// Names the host's boot.
#pragma once

#include <fstream>
#include <string>

namespace kestrel {

inline std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  // Readings of the monotonic clock are comparable only within one time namespace.
  std::ifstream offsets("/proc/self/timens_offsets");
  for (std::string field; offsets >> field;) boot_id += " " + field;
  return boot_id;
}

}  // namespace kestrel
