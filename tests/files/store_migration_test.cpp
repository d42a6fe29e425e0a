#include "files/store_migration.hpp"

#include <gtest/gtest.h>

#include "../support/wait_until.hpp"
#include "test_files.hpp"

namespace kestrel {
namespace {

TEST(StoreMigrationTest, DeletesOnlyTheStreamsOfFileTransfer) {
  const TemporaryDirectory directory;
  const auto bulk = BulkService::start({.directory = directory.get_path("bulk"),
                                        .peers = {{PeerId{1}, "post"}},
                                        .random = std::make_shared<SeededRandom>(1)})
                        .value();
  for (const char* stream : {"kestrel.files.0", "kestrel.file-replies.16", "logs"}) {
    bulk->post_message({"post", stream}, to_bytes("text")).value();
  }
  const StoreMigration migration(*bulk);
  ASSERT_TRUE(wait_until([&] { return bulk->list_streams()->size() == 1; }));
  EXPECT_EQ(bulk->list_streams()->front().stream, "logs");
}

}  // namespace
}  // namespace kestrel
