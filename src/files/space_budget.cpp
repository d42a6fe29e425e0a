#include "files/space_budget.hpp"

#include <algorithm>

#include "base/arithmetic.hpp"
#include "files/file_io.hpp"

namespace kestrel {
namespace {

// A count is valid for this long for each entry that it visited. A visit takes a few microseconds.
constexpr Duration kCountLifetimePerEntry = 1ms;

// Bytes or inodes.
struct Resource {
  Resource(std::uint64_t available, std::uint64_t reserved)
      : reserve(reserved), free(subtract_saturating(available, reserved)) {}

  [[nodiscard]] std::uint64_t get_allowance(std::uint64_t used) const {
    return std::max(subtract_saturating(free, reserve), subtract_saturating(free, used) / 2);
  }
  // A usage above this gives the same allowance.
  [[nodiscard]] std::uint64_t get_usage_limit() const { return free / 2 < reserve ? reserve : 0; }

  std::uint64_t reserve;
  std::uint64_t free;
};

// What the peer could write after the deletion of `freed`.
DiskUsage compute_allowance(const struct statvfs& status, PeerUsage& usage, const DiskUsage& freed, TimePoint now) {
  const DiskUsage reserve = compute_reserve(status);
  const Resource bytes(status.f_bavail * status.f_frsize + freed.size, reserve.size);
  // A file system that allocates inodes on demand reports none.
  const Resource inodes(status.f_files == 0 ? UINT64_MAX : status.f_favail + freed.inode_count, reserve.inode_count);
  const DiskUsage used =
      usage.estimate_usage({bytes.get_usage_limit() + freed.size, inodes.get_usage_limit() + freed.inode_count}, now);
  return {bytes.get_allowance(subtract_saturating(used.size, freed.size)),
          inodes.get_allowance(subtract_saturating(used.inode_count, freed.inode_count))};
}

}  // namespace

DiskUsage compute_reserve(const struct statvfs& status) {
  return {std::min<std::uint64_t>(status.f_blocks * status.f_frsize / 20, 1U << 30),
          std::min<std::uint64_t>(status.f_files / 20, 1U << 16)};
}

DiskUsage PeerUsage::estimate_usage(const DiskUsage& limit, TimePoint now) {
  const auto is_below_limit = [&](const DiskUsage& usage) {
    return usage.size < limit.size || usage.inode_count < limit.inode_count;
  };
  if (now < next_count_time_ || !is_below_limit({})) return usage_;
  usage_ = {};
  for (const std::filesystem::path& directory : directories_) {
    // Users move and delete these files at any time, so an error only ends the count.
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(
             directory, std::filesystem::directory_options::skip_permission_denied, error);
         !error && entry != end(entry) && is_below_limit(usage_); entry.increment(error)) {
      struct stat status{};
      if (lstat(entry->path().c_str(), &status) < 0) continue;
      // An empty file counts as a block, which bounds the number of entries below `limit`.
      add_usage({std::max<std::uint64_t>(get_allocated_bytes(status), status.st_blksize), 1});
    }
  }
  next_count_time_ = now + kCountLifetimePerEntry * static_cast<std::int64_t>(usage_.inode_count);
  return usage_;
}

SpaceBudget::SpaceBudget(const struct statvfs& status, PeerUsage& usage, TimePoint now)
    : status_(status), time_(now), usage_(usage), block_bytes_(status.f_frsize) {
  const DiskUsage allowance = compute_allowance(status, usage, {}, now);
  free_bytes_ = allowance.size;
  free_inode_count_ = allowance.inode_count;
}

bool SpaceBudget::would_fit(const DiskUsage& needed, const DiskUsage& freed) const {
  const DiskUsage allowance = compute_allowance(status_, usage_, freed, time_);
  return needed.size + needed.inode_count * block_bytes_ <= allowance.size &&
         needed.inode_count <= allowance.inode_count;
}

void SpaceBudget::check_space(std::uint64_t size, std::uint64_t inode_count) const {
  if (size + inode_count * block_bytes_ > free_bytes_ || inode_count > free_inode_count_) {
    throw FileError(fmt::format("the inbox has no space for {} more bytes from this peer", size), ENOSPC);
  }
}

void SpaceBudget::consume_space(std::uint64_t size, std::uint64_t inode_count) {
  check_space(size, inode_count);
  free_bytes_ -= size + inode_count * block_bytes_;
  free_inode_count_ -= inode_count;
  usage_.add_usage({size + inode_count * block_bytes_, inode_count});
}

}  // namespace kestrel
