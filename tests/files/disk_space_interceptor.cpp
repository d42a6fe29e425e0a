#include "disk_space_interceptor.hpp"

#include <sys/statvfs.h>

#include <string>

#include "base/arithmetic.hpp"

namespace {
const kestrel::SmallDisk* current_disk = nullptr;
}  // namespace

kestrel::SmallDisk::SmallDisk(std::filesystem::path inbox_directory, std::uint64_t capacity)
    : inbox(std::move(inbox_directory)), capacity_bytes(capacity) {
  current_disk = this;
}

kestrel::SmallDisk::~SmallDisk() { current_disk = nullptr; }

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fstatvfs(int descriptor, struct statvfs* status) noexcept {
  if (current_disk == nullptr) return statvfs(("/proc/self/fd/" + std::to_string(descriptor)).c_str(), status);
  constexpr std::uint64_t kBlockBytes = 4096;
  std::uint64_t used_bytes = current_disk->other_bytes;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(current_disk->inbox)) {
    const std::string name = entry.path().filename();
    const bool is_counted = !name.starts_with('.') || name.starts_with(".kestrel-sent-");
    if (entry.is_regular_file() && is_counted) used_bytes += entry.file_size();
  }
  *status = {.f_frsize = kBlockBytes,
             .f_blocks = current_disk->capacity_bytes / kBlockBytes,
             .f_bavail = kestrel::subtract_saturating(current_disk->capacity_bytes, used_bytes) / kBlockBytes};
  return 0;
}
