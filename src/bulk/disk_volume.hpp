// A volume that is a directory of the host's file system.
#pragma once

#include <filesystem>

#include "base/file_descriptor.hpp"
#include "bulk/volume.hpp"

namespace kestrel {

class DiskVolume final : public Volume {
 public:
  explicit DiskVolume(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Creates the directory, and locks it until the volume is destroyed.
  Result<> prepare_directory() override;
  // Whether the last prepare_directory failed because of another volume's lock.
  [[nodiscard]] bool has_lock_conflict() const { return has_lock_conflict_; }

  Result<> reload_log() override;
  [[nodiscard]] std::string get_database_path() const override { return directory_ / "store.db"; }
  [[nodiscard]] const char* get_vfs_name() const override { return nullptr; }
  [[nodiscard]] std::uint64_t get_available_bytes() const override;
  bool allocate_reserve(std::uint64_t size) override;
  void release_reserve() override;
  Result<std::string> quarantine_database() override;

 private:
  std::filesystem::path directory_;
  FileDescriptor descriptor_;  // Of the directory, which can be locked even if the file system is full.
  bool has_lock_conflict_ = false;
};

}  // namespace kestrel
