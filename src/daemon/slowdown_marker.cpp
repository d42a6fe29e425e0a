#include "daemon/slowdown_marker.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

namespace kestrel {

SlowdownMarker::SlowdownMarker(const std::filesystem::path& state_directory)
    : path_(state_directory / "autopilot-slowed") {
  std::error_code error;
  is_inherited_ = std::filesystem::exists(path_, error);
}

void SlowdownMarker::record_change(bool is_slowed) {
  slowed_shard_count_ += is_slowed ? 1 : -1;
  if (slowed_shard_count_ == 0) {
    std::error_code error;
    std::filesystem::remove(path_, error);
  } else if (!std::ofstream(path_)) {
    spdlog::warn("cannot create {}, so a restart would leave the autopilot's streams slowed", path_.native());
  }
}

}  // namespace kestrel
