// Directories whose name a file in the inbox or another peer has, or that are too deep.
#include <gmock/gmock.h>
#include <sys/xattr.h>

#include "command_fixture.hpp"
#include "files/publication.hpp"
#include "outbox_fixture.hpp"

namespace kestrel {
namespace {

class DirectoryNameTest : public testing::Test, public OutboxFixture {};

TEST_F(DirectoryNameTest, OutboxDirectoryGetsAnotherNameBesideAFile) {
  write_test_file(source / "hello", "file");
  ASSERT_TRUE(drain_outbox());
  write_test_file(source / "hello/a", "1");
  write_test_file(source / "hello/day/b", "2");
  ASSERT_TRUE(drain_outbox());
  EXPECT_EQ(read_tree(received),
            (FileContents{{"hello", "file"}, {"hello.2cf24dba/a", "1"}, {"hello.2cf24dba/day/b", "2"}}));
}

TEST_F(DirectoryNameTest, CommandLearnsTheNameOfEachFileInEveryRun) {
  const fs::path tree = directory.get_path() / "hello";
  const std::string long_name(kMaxNameComponentBytes, 'n');
  for (const std::string& name : {"hello/" + long_name, "day/" + long_name, std::string("a")}) {
    write_test_file(tree / name, name);
  }
  fs::create_directory(tree / "empty");
  for (const std::string& name :
       {std::string(), std::string(".2cf24dba/hello"), std::string(".2cf24dba/empty"), ".2cf24dba/day/" + long_name}) {
    write_test_file(received / ("hello" + name), "taken");
  }
  for (int run = 0; run < 2; ++run) {
    FakeCommand command(tree);
    for (int step = 0; step < 20; ++step) command.run_step(*receiver, now);
    ASSERT_EQ(command.outcomes.size(), 4U);
    for (const FileOutcome& outcome : command.outcomes) {
      ASSERT_TRUE(outcome.is_delivered()) << outcome.error;
      const fs::path path = received / NameChange::parse_text(outcome.received_name).apply_to(outcome.file.name);
      EXPECT_TRUE(outcome.file.is_directory ? fs::is_directory(path)
                                            : read_test_file(path) == read_test_file(outcome.file.path))
          << path;
    }
    EXPECT_EQ(read_tree(received).size(), 7U);
    receiver.emplace(inbox);
  }
}

TEST_F(DirectoryNameTest, FilesWaitWhenTheirPeersNameGoesToAnotherPeer) {
  if (setxattr(source.c_str(), "user.test", "", 0, 0) < 0) GTEST_SKIP() << "needs extended attributes";
  const auto set_keys = [&](std::uint8_t post_key, std::uint8_t other_key) {
    context.peers = std::make_shared<std::vector<BulkPeer>>(
        std::vector<BulkPeer>{{PeerId{1}, "post", Key{post_key}}, {PeerId{2}, "other", Key{other_key}}});
    restart_sender();
  };
  set_keys(1, 2);
  run_step();
  write_test_file(source / "maps/a", "for key 1");
  set_keys(2, 1);
  EXPECT_FALSE(drain_outbox(3s));
  EXPECT_THAT(outbox->get_status().wait_reason, testing::HasSubstr("now named \"other\""));
  fs::remove(source / "maps/a");
  run_step();
  write_test_file(source / "b", "for key 2");
  EXPECT_TRUE(drain_outbox());
  // Files stay with the name when its key is replaced.
  write_test_file(source / "c", "for the name");
  set_keys(3, 1);
  EXPECT_TRUE(drain_outbox());
  EXPECT_EQ(consume_files(), (FileContents{{"b", "for key 2"}, {"c", "for the name"}}));
}

TEST_F(DirectoryNameTest, ScanStopsAtTheLongestNameInDirectoriesWithTheStagedPrefix) {
  fs::path path;
  while (path.native().size() < 2 * kMaxFileNameBytes) path /= std::string(kStagedFilePrefix) + "directory";
  fs::create_directories(source / path);
  run_step();
  EXPECT_THAT(outbox->get_status().problems,
              testing::ElementsAre(testing::Field(&OutboxProblem::reason, testing::HasSubstr("the limit is"))));
}

}  // namespace
}  // namespace kestrel
