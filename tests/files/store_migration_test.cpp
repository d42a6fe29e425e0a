#include "files/store_migration.hpp"

#include <gtest/gtest.h>

#include "../support/wait_until.hpp"
#include "command_fixture.hpp"
#include "outbox_fixture.hpp"

namespace kestrel {
namespace {

TEST(StoreMigrationTest, DeletesOnlyTheStreamsOfFileTransferAndKeepsACommandsRequestUntilItExpires) {
  const TemporaryDirectory directory;
  std::atomic<Duration> time_offset = Duration{};
  const auto bulk = BulkService::start({.directory = directory.get_path("bulk"),
                                        .peers = {{PeerId{1}, "post"}},
                                        .random = std::make_shared<SeededRandom>(1),
                                        .read_monotonic_time = [&] { return read_clock() + time_offset.load(); }})
                        .value();
  const auto list_stream_names = [&] {
    std::set<std::string> names;
    const std::vector<BulkStreamStatus> streams = bulk->list_streams().value();
    for (const BulkStreamStatus& status : streams) names.insert(status.stream);
    return names;
  };
  std::set<std::string> names = {"kestrel.files.0",
                                 "kestrel.files.10",
                                 "kestrel.file-replies.16",
                                 "kestrel.files.17",
                                 "kestrel.files.00",
                                 "kestrel.files.index",
                                 "logs"};
  for (const std::string& name : names) bulk->post_message({"post", name}, to_bytes("text")).value();
  const StoreMigration migration(*bulk, {});
  names.erase("kestrel.file-replies.16");
  names.erase("kestrel.files.0");
  ASSERT_TRUE(wait_until([&] { return list_stream_names() == names; }));
  time_offset = 1h;
  names.erase("kestrel.files.10");
  EXPECT_TRUE(wait_until([&] { return list_stream_names() == names; }));
}

class StoredRequestTest : public testing::Test, public OutboxFixture {
 protected:
  // Returns what a command of version 0.1 posted for a part of the file.
  StoredRequest make_stored_request(const std::string& name, std::size_t offset, std::size_t size) {
    const std::string content = read_test_file(source / name);
    OutgoingFile file{.name = name};
    file.set_status(read_file_status(open_path(source / name, O_RDONLY)));
    Bytes payload(content.size() + 200);
    ByteWriter writer(payload);
    writer.write_integer(0x0100, 2);  // Version 1, and no compression.
    writer.write_varint(1);
    writer.write_varint(to_index(RecordType::kData));
    writer.write_bytes(make_old_id(source, name));
    writer.write_varint(content.size());
    writer.write_varint(name.size());
    writer.write_bytes(to_bytes(name));
    writer.write_varint(file.version.modification_time_ns);
    writer.write_varint(offset);
    writer.write_varint(size);
    writer.write_bytes(to_bytes(content).subspan(offset, size));
    if (offset + size == content.size()) writer.write_bytes(compute_hash(to_bytes(content)));
    payload.resize(writer.get_size());
    return {"drone", payload};
  }
};

TEST_F(StoredRequestTest, DeliversAFileWhoseSourceIsGone) {
  write_test_file(source / "a", "hello");
  apply_stored_request(*receiver, {"drone", {1, 2, 3}});
  apply_stored_request(*receiver, make_stored_request("a", 0, 2));
  apply_stored_request(*receiver, make_stored_request("a", 2, 3));
  EXPECT_EQ(consume_files(), (FileContents{{"a", "hello"}}));
}

TEST_F(StoredRequestTest, AddsNoCopyAtAnyPointOfACurrentTransfer) {
  for (int first_step = 0; first_step < 8; ++first_step) {
    for (int last_step = first_step; last_step < 8; ++last_step) {
      const std::string name = fmt::format("{}-{}", first_step, last_step);
      write_test_file(source / name, "hello");
      const StoredRequest first = make_stored_request(name, 0, 2);
      const StoredRequest last = make_stored_request(name, 2, 3);
      FakeCommand command(source / name);
      std::size_t count = 0;
      for (int step = 0; step < 8; ++step) {
        if (step == first_step) apply_stored_request(*receiver, first);
        if (step == last_step) apply_stored_request(*receiver, last);
        command.run_step(*receiver, now);
        count += consume_files().size();
      }
      EXPECT_TRUE(command.outcomes.at(0).is_delivered()) << name;
      EXPECT_EQ(count, 1U) << name;
    }
  }
}

}  // namespace
}  // namespace kestrel
