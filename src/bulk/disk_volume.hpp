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
  void prepare_directory() override;
  // Whether the last prepare_directory failed because of another volume's lock.
  [[nodiscard]] bool has_lock_conflict() const { return has_lock_conflict_; }

  void reload_log() override;
  [[nodiscard]] std::string get_path(const std::string& name) const override { return directory_ / name; }
  [[nodiscard]] const char* get_vfs_name(StoreAccess access) const override;
  std::unique_ptr<VolumeFile> open_file(const std::string& name, StoreAccess access) override;
  [[nodiscard]] std::uint64_t find_file_id(const std::string& name) const override;
  [[nodiscard]] std::string get_change_stamp(const std::string& name) const override;
  [[nodiscard]] std::string get_birth_stamp(const std::string& name) const override;
  void rename_file(const std::string& name, const std::string& new_name) override;
  void remove_file(const std::string& name) override;
  [[nodiscard]] std::uint64_t get_available_bytes() const override;
  bool allocate_reserve(std::uint64_t size) override;
  void release_reserve() override;
  [[nodiscard]] std::uint64_t get_reserve_bytes() const override;
  void replace_log_with_reserve(std::uint64_t size) override;

 private:
  void sync_directory() const;

  std::filesystem::path directory_;
  FileDescriptor descriptor_;  // Of the directory, which can be locked even if the file system is full or read-only.
  bool has_lock_conflict_ = false;
};

}  // namespace kestrel
