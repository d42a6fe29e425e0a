// Keeps the totals of the metered links in the state directory.
#pragma once

#include <random>

#include "daemon/state_file.hpp"
#include "fleet/metered_usage.hpp"

namespace kestrel {

// Reads and writes on a thread of its own, so that a stalled disk delays nothing else.
class UsageFile {
 public:
  explicit UsageFile(const std::filesystem::path& state_directory)
      : file_(state_directory / "usage", "after a restart, the totals of the metered links will be too low", 0us) {}

  void start();
  // Writes the last changes first.
  void stop();
  // Returns nothing until the file has been read. The engine's counters keep the bytes until then.
  LinkUsages add_sample(const std::vector<LinkStatus>& links, TimePoint now);

 private:
  const std::string run_line_ = fmt::format("run {}\n", std::random_device()());  // The file's first line.
  std::mutex mutex_;
  std::optional<MeteredUsage> usage_;
  StateFile file_;
};

}  // namespace kestrel
