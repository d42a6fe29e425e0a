#include "daemon/usage_file.hpp"

#include <gmock/gmock.h>

#include "../support/temporary_directory.hpp"
#include "../support/wait_until.hpp"
#include "base/file_output.hpp"

namespace kestrel {
namespace {

// A disk that is mounted again has the same text under another inode.
TEST(UsageFileTest, OwnFileThatReturnsIsNotAddedAgain) {
  TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path("usage");
  std::vector<LinkStatus> links = {{.name = "lte", .is_metered = true, .received_bytes = 500, .allowance = {1000, 1}}};
  UsageFile file(path.parent_path());
  file.start();
  TimePoint now;
  const auto save_total = [&] {
    const std::string old_text = read_content_with_timeout(path).text;
    return wait_until([&] {
      ++links[0].received_bytes;
      file.add_sample(links, now += 60s);
      return read_content_with_timeout(path).text != old_text;
    });
  };
  ASSERT_TRUE(save_total());
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(write_file(directory.get_path("copy"), read_content_with_timeout(path).text, kPrivateFileMode,
                           ExistingFile::kReplace));
    std::filesystem::rename(directory.get_path("copy"), path);
    ASSERT_TRUE(save_total());
  }
  const LinkUsage usage = file.add_sample(links, now).at("lte");
  EXPECT_EQ(usage.used_bytes + usage.previous_bytes, links[0].received_bytes);
}

}  // namespace
}  // namespace kestrel
