// The number of the store's last commit, in a file that is not on the store's disk. A store with a lower number, or
// any store after a reboot, may be an old copy.
#pragma once

#include <filesystem>
#include <optional>

#include "base/file_descriptor.hpp"

namespace kestrel {

class CommitCounter {
 public:
  // With an empty `path`, or if the file cannot be written, a restart is treated as a reboot.
  CommitCounter(std::filesystem::path path, std::string boot_id);

  // Returns nothing unless the number was saved during this boot.
  [[nodiscard]] std::optional<std::uint64_t> load_number() const;
  void save_number(std::uint64_t number);

 private:
  std::filesystem::path path_;
  std::string boot_id_;
  FileDescriptor file_;
};

}  // namespace kestrel
