// The test program replaces fstatvfs, so that a test can give the inbox a small disk.
#pragma once

#include <cstdint>
#include <filesystem>

namespace kestrel {

// While it exists, every file system has `capacity_bytes`, of which the unfinished, received and staged files in
// `inbox` and `other_bytes` are in use.
struct SmallDisk {
  SmallDisk(std::filesystem::path inbox_directory, std::uint64_t capacity);
  SmallDisk(const SmallDisk&) = delete;
  ~SmallDisk();

  std::filesystem::path inbox;
  std::uint64_t capacity_bytes;
  std::uint64_t other_bytes = 0;
};

}  // namespace kestrel
