// The number of the store's last commit, in a file that is not on the store's disk. A store with a lower number, or
// any store after a reboot, may be an old copy. The file also has a hash table of how far each epoch has been sent,
// which a read-only store could not record on its own disk.
#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.hpp"
#include "base/file_descriptor.hpp"

namespace kestrel {

class CommitCounter {
 public:
  // With an empty `path`, or if the file cannot be written, a restart is treated as a reboot.
  CommitCounter(std::filesystem::path path, std::string boot_id);

  // Returns nothing unless the number was saved during this boot.
  [[nodiscard]] std::optional<std::uint64_t> load_number() const;
  void save_number(std::uint64_t number);

  // As in BulkEnvironment. A tag evicts any other that has its slot.
  [[nodiscard]] std::optional<std::uint64_t> load_sent_sequence(std::uint64_t tag) const;
  void save_sent_sequence(std::uint64_t tag, std::uint64_t sequence);

 private:
  [[nodiscard]] std::uint64_t compute_slot_checksum(std::uint64_t tag, std::uint64_t sequence) const;
  void write_bytes(std::uint64_t offset, ByteView bytes);

  std::filesystem::path path_;
  std::string boot_id_;
  FileDescriptor file_;
};

}  // namespace kestrel
