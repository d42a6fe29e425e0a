// A copy of the certified peers' prefixes outside the state directory, so that a boot routes them into the tunnel even
// if the disk of that directory is mounted late or never. It is the file `prefixes` in $CACHE_DIRECTORY, if that is
// set.
#pragma once

#include <span>
#include <vector>

#include "base/address.hpp"
#include "daemon/state_file.hpp"

namespace kestrel {

std::vector<IpPrefix> read_cached_prefixes();
// True if `state_directory` is on the cache's disk, and was once on another. Its files are then from a run without its
// disk. Notes in the cache if it is on another now.
bool check_missing_disk(const std::filesystem::path& state_directory);

class PrefixCache {
 public:
  PrefixCache();

  void update_prefixes(std::span<const IpPrefix> prefixes);

 private:
  std::optional<std::string> content_;
  std::optional<StateFile> file_;
};

}  // namespace kestrel
