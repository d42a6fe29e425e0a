#include <gmock/gmock.h>

#include "../support/temporary_directory.hpp"
#include "config/config.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

TEST(FileDirectoriesTest, RefusesAnOverlapThroughASymbolicLink) {
  TemporaryDirectory directory;
  std::filesystem::permissions(directory.write_file("private.key", encode_key({1})), std::filesystem::perms(0600));
  std::filesystem::create_directory(directory.get_path("data"));
  std::filesystem::create_symlink("data", directory.get_path("state"));
  std::filesystem::create_symlink(".", directory.get_path("self"));
  const auto load_with_outbox = [&](std::string_view outbox) {
    return load_config(directory.write_file(
        "node.toml",
        fmt::format("[node]\nname = \"a\"\nprivate_key_file = \"private.key\"\naddress = \"10.99.0.7/16\"\n"
                    "state_directory = \"state\"\n[[link]]\nname = \"mesh\"\ntype = \"udp\"\n[bulk]\noutbox_directory "
                    "= \"{}\"\n",
                    outbox)));
  };
  for (const char* outbox : {"data/inbox", "data/inbox/a", "data/bulk", "data", "self"}) {
    const Result<Config> config = load_with_outbox(outbox);
    ASSERT_FALSE(config) << outbox;
    EXPECT_THAT(config.error().message, testing::HasSubstr("overlaps")) << outbox;
  }
  EXPECT_TRUE(load_with_outbox("data/outbox"));
}

TEST(FileDirectoriesTest, ReadsKeepSentSeconds) {
  TemporaryDirectory directory;
  std::filesystem::permissions(directory.write_file("private.key", encode_key({1})), std::filesystem::perms(0600));
  const auto load_with_line = [&](std::string_view line) {
    return load_config(directory.write_file(
        "node.toml",
        fmt::format("[node]\nname = \"a\"\nprivate_key_file = \"private.key\"\naddress = \"10.99.0.7/16\"\n"
                    "[[link]]\nname = \"mesh\"\ntype = \"udp\"\n[bulk]\n{}\n",
                    line)));
  };
  EXPECT_FALSE(load_with_line("").value().keep_sent_duration);
  EXPECT_EQ(load_with_line("keep_sent_s = 0").value().keep_sent_duration, 0s);
  EXPECT_EQ(load_with_line("keep_sent_s = 90").value().keep_sent_duration, 90s);
  EXPECT_THAT(load_with_line("keep_sent_s = -1").error().message, testing::HasSubstr("bulk.keep_sent_s"));
}

}  // namespace
}  // namespace kestrel
