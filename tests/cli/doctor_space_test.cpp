// The test program replaces statvfs, so that a test can set the free space.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/statvfs.h>

#include "../support/temporary_directory.hpp"
#include "base/file_descriptor.hpp"
#include "cli/directory_diagnosis.hpp"

namespace {
// If set, every file system has 1,000 blocks, of which so many are free.
std::optional<fsblkcnt_t> free_block_count;
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int statvfs(const char* path, struct statvfs* status) noexcept {
  if (free_block_count) {
    *status = {.f_frsize = 4096, .f_blocks = 1000, .f_bavail = *free_block_count};
    return 0;
  }
  const kestrel::FileDescriptor file(open(path, O_PATH | O_CLOEXEC));
  return file.is_open() ? fstatvfs(file.get_number(), status) : -1;
}

namespace kestrel {
namespace {

TEST(DoctorSpaceTest, FindsAnInboxThatHasOnlyItsReserve) {
  const TemporaryDirectory directory;
  const Config config{.inbox_directory = directory.get_path("inbox")};
  for (const fsblkcnt_t count : {0, 50, 60, 1000}) {
    free_block_count = count;
    const Finding finding = diagnose_directories(config, {.user_id = geteuid(), .root_directory = "/"}).at(0);
    EXPECT_EQ(finding.state, count <= 50 ? "failing" : "ok") << count;
  }
  free_block_count.reset();
}

}  // namespace
}  // namespace kestrel
