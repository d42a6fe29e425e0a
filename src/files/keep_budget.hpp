// How much of a file system the sent files may keep.
#pragma once

#include <algorithm>

#include "files/space_budget.hpp"

namespace kestrel {

// Kept files leave free both reserves of an inbox, and as much again as they use, up to a quarter of the file system.
// The second part is for programs that write faster than the files are evicted.
class KeepBudget {
 public:
  KeepBudget(const struct statvfs& status, const DiskUsage& kept)
      : total_{status.f_blocks * status.f_frsize, status.f_files},
        reserve_(compute_reserve(status)),
        usable_{status.f_bavail * status.f_frsize + kept.size, status.f_favail + kept.inode_count} {}

  // Whether the kept files may use `kept`, while another file needs `needed_bytes`.
  // Guarded files leave free no more than one reserve, until an inbox needs the space.
  [[nodiscard]] bool can_keep(const DiskUsage& kept, bool is_guarded, std::uint64_t needed_bytes = 0) const {
    const std::uint64_t reserve_count = is_guarded && needed_bytes == 0 ? 0 : 2;
    const DiskUsage max_margin = is_guarded ? reserve_ : DiskUsage{total_.size / 4, total_.inode_count / 4};
    const std::uint64_t size_margin = std::max(std::min(kept.size, max_margin.size), needed_bytes);
    const std::uint64_t inode_margin = std::min(kept.inode_count, max_margin.inode_count);
    // A file system that allocates inodes on demand reports none.
    return kept.size + size_margin + reserve_count * reserve_.size <= usable_.size &&
           (total_.inode_count == 0 ||
            kept.inode_count + inode_margin + reserve_count * reserve_.inode_count <= usable_.inode_count);
  }

  // Whether a file that is on the file system, and is not kept yet, could stay if all others were evicted.
  [[nodiscard]] bool can_admit(const DiskUsage& file, bool is_guarded) const {
    KeepBudget budget = *this;
    budget.usable_ += file;
    return budget.can_keep(file, is_guarded);
  }

  // Whether an inbox could take `size` bytes if no file were kept.
  [[nodiscard]] bool could_receive(std::uint64_t size) const { return size + reserve_.size <= usable_.size; }

 private:
  DiskUsage total_;
  DiskUsage reserve_;
  DiskUsage usable_;  // Free, or used by kept files.
};

}  // namespace kestrel
