// Keeps received files from filling a file system, and one peer from taking the last free space from the others.
#pragma once

#include <sys/statvfs.h>

#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/time.hpp"

namespace kestrel {

struct DiskUsage {
  std::uint64_t size = 0;
  std::uint64_t inode_count = 0;

  DiskUsage& operator+=(const DiskUsage& other) { return *this = {size + other.size, inode_count + other.inode_count}; }
  DiskUsage& operator-=(const DiskUsage& other) { return *this = {size - other.size, inode_count - other.inode_count}; }
};

// What an inbox leaves free: 5% of the file system, or 1 GiB and 65,536 inodes if that is less.
DiskUsage compute_reserve(const struct statvfs& status);

// What one peer's files use: the last count of its directories, plus what it has written since. Users remove files at
// any time, so the count is repeated, but takes only a fixed share of the time however many files there are.
class PeerUsage {
 public:
  explicit PeerUsage(std::vector<std::filesystem::path> directories) : directories_(std::move(directories)) {}

  // A count stops when both fields have reached `limit`.
  DiskUsage estimate_usage(const DiskUsage& limit, TimePoint now);
  void add_usage(const DiskUsage& usage) { usage_ += usage; }
  // After a deletion.
  void invalidate_count() { next_count_time_ = kDistantPast; }

 private:
  std::vector<std::filesystem::path> directories_;
  DiskUsage usage_;
  TimePoint next_count_time_ = kDistantPast;
};

// The space and the inodes that are free beyond the reserve.
class SpaceBudget {
 public:
  // The peer must leave as much free as it uses, up to the size of a second reserve. `usage` is estimated only if the
  // budget is less than twice the reserve. It must outlive the budget.
  SpaceBudget(const struct statvfs& status, PeerUsage& usage, TimePoint now);

  // Throws FileError unless `size` bytes and `inode_count` inodes fit.
  void check_space(std::uint64_t size, std::uint64_t inode_count) const;
  // Whether they would fit after the deletion of files of the peer that use `freed`.
  [[nodiscard]] bool would_fit(const DiskUsage& needed, const DiskUsage& freed) const;
  void consume_space(std::uint64_t size, std::uint64_t inode_count);

 private:
  struct statvfs status_;
  TimePoint time_;
  PeerUsage& usage_;
  std::uint64_t block_bytes_;
  std::uint64_t free_bytes_ = 0;
  std::uint64_t free_inode_count_ = 0;
};

}  // namespace kestrel
