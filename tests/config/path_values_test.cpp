#include <gmock/gmock.h>

#include "../support/temporary_directory.hpp"
#include "config/toml_reader.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

// Returns the path that `text` names in the file `config_path`, or the error message.
std::string read_path(const std::filesystem::path& config_path, std::string_view text) {
  Result<TomlDocument> document = TomlDocument::parse(fmt::format("path = \"{}\"", text), config_path);
  const auto path = TomlTable(document.value().get_root()).find_value("path").get_path();
  return path ? path->string() : document->check_errors().error().message;
}

TEST(PathValueTest, RefusesWhitespaceAtEitherEnd) {
  for (const std::string space : {" ", "\\t", "\\r", "\\n", "\\u00a0", "\\u200b", "\\u202f", "\\u3000", "\\ufeff"}) {
    EXPECT_THAT(read_path("/etc/node.toml", "/srv/outbox" + space), HasSubstr("starts or ends with whitespace"));
    EXPECT_THAT(read_path("/etc/node.toml", space + "/srv/outbox"), HasSubstr("starts or ends with whitespace"));
  }
  EXPECT_EQ(read_path("/etc/node.toml", "/srv/field logs/à"), "/srv/field logs/à");
  EXPECT_EQ(read_path("/etc/node.toml", "./ outbox /"), "/etc/ outbox /");
}

TEST(PathValueTest, RefusesAParentOfASymbolicLinkThatHasTwoMeanings) {
  TemporaryDirectory directory;
  std::filesystem::create_directories(directory.get_path("data/config/keys"));
  std::filesystem::create_directory_symlink("data/config", directory.get_path("link"));
  for (const char* text : {"../state", "keys/../../state/"}) {
    EXPECT_THAT(read_path(directory.get_path("link/node.toml"), text), HasSubstr("symbolic link"));
  }
  EXPECT_THAT(read_path(directory.get_path("node.toml"), "link/../state"), HasSubstr("symbolic link"));
  EXPECT_EQ(read_path(directory.get_path("link/node.toml"), "keys/../state"), directory.get_path("link/state"));
  EXPECT_EQ(read_path(directory.get_path("data/config/node.toml"), "../state"), directory.get_path("data/state"));
  EXPECT_EQ(read_path(directory.get_path("data/config/node.toml"), ".."), directory.get_path("data/"));
}

}  // namespace
}  // namespace kestrel
