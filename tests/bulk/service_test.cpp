// The threaded service on real file systems.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>
#include <future>

#include "../support/temporary_directory.hpp"
#include "../support/wait_until.hpp"
#include "service_network.hpp"
#include "test_network.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

class BulkServiceTest : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_directory(std::uint32_t node) const {
    return root_.get_path() / std::to_string(node) / "bulk";
  }

  [[nodiscard]] std::filesystem::path get_counter_path(std::uint32_t node) const {
    return root_.get_path() / fmt::format("{}.commit", node);
  }

  std::unique_ptr<BulkService> start_service(std::uint32_t node) {
    BulkServiceOptions options = make_service_options(get_directory(node), node, 2);
    options.commit_counter_path = get_counter_path(node);
    return BulkService::start(std::move(options)).value();
  }

  static void consume_messages(BulkService& receiver, const std::string& stream, std::size_t count, std::size_t size) {
    for (std::size_t index = 0; index < count; ++index) {
      const InboxMessage message = receiver.read_inbox({"node-0", stream}, kTestTimeout).value().value();
      ASSERT_EQ(message.payload, make_payload(index, size));
      ASSERT_TRUE(receiver.acknowledge_message({"node-0", stream}, message.id));
    }
  }

  TemporaryDirectory root_;
};

TEST_F(BulkServiceTest, ServesConcurrentWritersAndReaders) {
  const auto sender = start_service(0);
  const auto receiver = start_service(1);
  const ServiceNetwork network({sender.get(), receiver.get()});
  std::vector<std::jthread> threads;
  for (const std::string stream : {"a", "b", "c", "d"}) {
    threads.emplace_back([&, stream] { consume_messages(*receiver, stream, 50, 20'000); });
    threads.emplace_back([&, stream] {
      for (int index = 0; index < 50; ++index) {
        ASSERT_TRUE(sender->post_message({"node-1", stream}, make_payload(index, 20'000)));
      }
    });
  }
  threads.clear();
  EXPECT_TRUE(wait_until([&] { return sender->get_status().used_bytes == 0; }));
  EXPECT_EQ(receiver->get_status().counters.received.count, 200);
  EXPECT_FALSE(receiver->read_inbox({"node-0", "a"}, 10ms).value());
}

TEST_F(BulkServiceTest, ListenerHearsOfEarlierAndLaterMessages) {
  const auto sender = start_service(0);
  const auto receiver = start_service(1);
  const ServiceNetwork network({sender.get(), receiver.get()});
  ASSERT_TRUE(sender->post_message({"node-1", "earlier"}, {}));
  ASSERT_TRUE(receiver->read_inbox({"node-0", "earlier"}, kTestTimeout).value());
  std::set<std::string> streams;
  receiver->set_inbox_listener([&](const StreamAddress& address) { streams.insert(address.stream); });
  ASSERT_TRUE(sender->post_message({"node-1", "later"}, {}));
  ASSERT_TRUE(receiver->read_inbox({"node-0", "later"}, kTestTimeout).value());
  receiver->set_inbox_listener({});
  EXPECT_THAT(streams, testing::ElementsAre("earlier", "later"));
}

TEST_F(BulkServiceTest, StopEndsAWaitingReader) {
  const auto service = start_service(0);
  auto reader = std::async([&] { return service->read_inbox({"node-1", "log"}, Duration::max()); });
  ASSERT_TRUE(service->list_streams());
  service->stop();
  EXPECT_EQ(reader.get().error().code, BulkErrorCode::kUnavailable);
}

TEST_F(BulkServiceTest, StatusReportsAStepThatDoesNotEnd) {
  std::atomic<TimePoint> now = TimePoint{1h};
  std::promise<void> step_start;
  std::promise<void> step_end;
  BulkServiceOptions options = make_service_options(get_directory(0), 0, 2);
  options.read_monotonic_time = [&] { return now.load(); };
  options.notify_channel_readable = [&](PeerId) {
    step_start.set_value();
    step_end.get_future().wait();
  };
  const auto service = BulkService::start(std::move(options)).value();
  ASSERT_TRUE(service->list_streams());
  service->get_channel_handler().handle_channel_open(PeerId{1}, now);
  step_start.get_future().wait();
  EXPECT_TRUE(service->get_status().is_available);
  now = now.load() + 6s;
  EXPECT_FALSE(service->get_status().is_available);
  service->set_inbox_listener([](const StreamAddress&) {});  // The daemon's start must not wait for the step.
  step_end.set_value();
  EXPECT_TRUE(wait_until([&] { return service->get_status().is_available; }));
}

TEST_F(BulkServiceTest, ParallelPostsWaitForTheRateBeforeTheirAdmission) {
  constexpr TimePoint kNow{1h};
  BulkServiceOptions options = make_service_options(get_directory(0), 0, 2);
  options.read_monotonic_time = [&] { return kNow; };
  const auto service = BulkService::start(std::move(options)).value();
  service->get_channel_handler().handle_channel_open(PeerId{1}, kNow);
  std::vector<std::future<bool>> posts(8);
  for (std::future<bool>& post : posts) {
    post = std::async(std::launch::async,
                      [&] { return service->post_message({"node-1", "log"}, Bytes(1'500'000)).has_value(); });
  }
  EXPECT_TRUE(wait_until([&] { return service->get_status().usage.stored.count >= 2; }));
  // Each call takes a commit, in which the other posts could be stored.
  for (int count = 0; count < 20; ++count) EXPECT_TRUE(service->list_streams());
  service->get_channel_handler().handle_channel_state(PeerId{1}, {true, 8000}, kNow);
  EXPECT_EQ(std::ranges::count_if(posts, [](std::future<bool>& post) { return post.get(); }), 2);
}

TEST_F(BulkServiceTest, ReloadAppliesBeforeTheNextCall) {
  const auto service = start_service(0);
  service->update_settings({.max_bytes = 1000}, {{PeerId{5}, "new"}});
  EXPECT_TRUE(service->post_message({"new", "log"}, Bytes(100)));
  EXPECT_EQ(service->post_message({"new", "log"}, Bytes(1000)).error().code, BulkErrorCode::kStorageFull);
  EXPECT_EQ(service->post_message({"node-1", "log"}, {}).error().code, BulkErrorCode::kUnknownPeer);
  EXPECT_EQ(service->purge_messages({.peer = "new"}), 1);
}

TEST_F(BulkServiceTest, SecondServiceCannotOpenTheStore) {
  std::filesystem::create_directories(get_directory(0));
  auto service = start_service(0);
  EXPECT_THAT(BulkService::start(make_service_options(get_directory(0), 0, 2)).error().message,
              HasSubstr("another daemon"));
  const MessageId id = service->post_message({"node-1", "log"}, {})->id;
  service.reset();
  EXPECT_TRUE(start_service(0)->get_message_info({"node-1", "log"}, id));
}

// A start does not wait for the creation of the directory, so either service can get the lock.
TEST_F(BulkServiceTest, ExactlyOneOfTwoFirstStartsOpensTheStore) {
  const std::array services = {BulkService::start(make_service_options(get_directory(0), 0, 2)),
                               BulkService::start(make_service_options(get_directory(0), 0, 2))};
  int open_count = 0;
  for (const auto& service : services) {
    const BulkResult<PostReceipt> receipt =
        service ? (*service)->post_message({"node-1", "log"}, {})
                : tl::unexpected(BulkError{BulkErrorCode::kUnavailable, service.error().message});
    if (receipt) {
      ++open_count;
    } else {
      EXPECT_THAT(receipt.error().message, HasSubstr("another daemon"));
    }
  }
  EXPECT_EQ(open_count, 1);
}

TEST_F(BulkServiceTest, RunsWithoutItsDirectoryAndOpensItLater) {
  std::ofstream(get_directory(0).parent_path()) << "a file where the directory belongs";
  const auto service = start_service(0);
  EXPECT_EQ(service->post_message({"node-1", "log"}, {}).error().code, BulkErrorCode::kUnavailable);
  std::filesystem::remove(get_directory(0).parent_path());
  EXPECT_TRUE(wait_until([&] { return service->get_status().is_available; }));
}

TEST_F(BulkServiceTest, MovesEachCorruptStoreToANewName) {
  std::filesystem::create_directories(get_directory(0));
  for (const int index : {1, 2}) {
    std::filesystem::remove(get_directory(0) / "store.db-wal");
    std::ofstream(get_directory(0) / "store.db") << std::string(1000 * index, 'x');
    const auto service = start_service(0);
    EXPECT_TRUE(wait_until([&] { return service->get_status().is_available; }));
    EXPECT_THAT(service->get_status().last_error, HasSubstr(fmt::format("corrupt-{}.db", index)));
  }
  EXPECT_EQ(std::filesystem::file_size(get_directory(0) / "corrupt-1.db"), 1000);
  EXPECT_EQ(std::filesystem::file_size(get_directory(0) / "corrupt-2.db"), 2000);
}

TEST_F(BulkServiceTest, ConfirmsNothingToDeletedFilesAndReportsTheLoss) {
  for (const auto& [name, lost_count] : {std::pair("", 1), {kDatabaseName, 1}, {kLogName, 0}, {kPayloadFileName, 0}}) {
    std::filesystem::remove_all(get_directory(0));
    auto service = start_service(0);
    ASSERT_TRUE(service->post_message({"node-1", "log"}, Bytes(10)));
    std::filesystem::remove_all(get_directory(0) / name);
    BulkResult<PostReceipt> receipt;
    ASSERT_TRUE(wait_until([&] {
      receipt = service->post_message({"node-1", "log"}, Bytes(20), "key");
      return receipt.has_value();
    }));
    service.reset();
    service = start_service(0);
    EXPECT_TRUE(service->get_message_info({"node-1", "log"}, receipt->id)) << name;
    EXPECT_EQ(service->get_status().lost_count, lost_count) << name;
    EXPECT_EQ(service->get_status().usage.stored.count, 2 - lost_count) << name;
  }
}

TEST_F(BulkServiceTest, CommitCounterOpensTheInboxOfOnlyTheCurrentStore) {
  const std::filesystem::path copy_directory = root_.get_path() / "copy";
  const auto has_message = [&] { return start_service(1)->read_inbox({"node-0", "log"}, 0s).value().has_value(); };
  {
    const auto sender = start_service(0);
    const auto receiver = start_service(1);
    const ServiceNetwork network({sender.get(), receiver.get()});
    ASSERT_TRUE(sender->post_message({"node-1", "log"}, {}));
    ASSERT_TRUE(receiver->read_inbox({"node-0", "log"}, kTestTimeout).value());
  }
  std::filesystem::copy(get_directory(1), copy_directory);
  EXPECT_TRUE(has_message());
  std::filesystem::remove_all(get_directory(1));
  std::filesystem::copy(copy_directory, get_directory(1));
  EXPECT_FALSE(has_message());
  EXPECT_FALSE(has_message());
}

// The parameter is the node whose store is on a small tmpfs.
class BulkFullDiskTest : public BulkServiceTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  static constexpr std::size_t kMessageBytes = 100'000;

  void SetUp() override {
    std::filesystem::create_directory(get_mount_point());
    if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("tmpfs", get_mount_point().c_str(), "tmpfs", 0, "size=12m") != 0) {
      GTEST_SKIP() << "mounting a tmpfs needs root";
    }
  }
  void TearDown() override { umount2(get_mount_point().c_str(), MNT_DETACH); }

  [[nodiscard]] std::filesystem::path get_mount_point() const { return get_directory(GetParam()).parent_path(); }

  void fill_file_system() const {
    std::ofstream filler(get_mount_point() / "filler", std::ios::app);
    while (filler << std::string(4096, 'x')) {
    }
  }

  // Posts until the first refusal or 20 MB, and returns the number of messages confirmed.
  static std::size_t post_messages(BulkService& sender) {
    for (std::size_t index = 0; index < 200; ++index) {
      const auto receipt = sender.post_message({"node-1", "log"}, make_payload(index, kMessageBytes));
      if (receipt) continue;
      EXPECT_EQ(receipt.error().code, BulkErrorCode::kStorageFull);
      return index;
    }
    return 200;
  }
};

TEST_P(BulkFullDiskTest, DrainsAndAcceptsAgainAfterAnotherProgramTakesTheLastBlock) {
  const auto sender = start_service(0);
  const auto receiver = start_service(1);
  BulkService& full_node = GetParam() == 0 ? *sender : *receiver;
  const std::size_t count = post_messages(*sender);
  EXPECT_GT(count, 50);
  if (GetParam() == 0) fill_file_system();
  const ServiceNetwork network({sender.get(), receiver.get()});
  ASSERT_TRUE(wait_until([&] { return receiver->get_status().usage.inbox.count > 10; }));
  if (GetParam() == 1) fill_file_system();

  // The receiver frees what it holds by itself, but needs the filler's space to take more.
  std::jthread cleaner([&] {
    EXPECT_TRUE(wait_until([&] { return full_node.get_status().used_bytes <= 2 * kMessageBytes; }));
    if (GetParam() == 1) std::filesystem::remove(get_mount_point() / "filler");
  });
  consume_messages(*receiver, "log", count, kMessageBytes);
  cleaner.join();
  EXPECT_TRUE(
      wait_until([&] { return sender->post_message({"node-1", "log"}, make_payload(0, kMessageBytes)).has_value(); }));
  consume_messages(*receiver, "log", 1, kMessageBytes);
}

TEST_P(BulkFullDiskTest, StartsOnAFullFileSystemAndRecovers) {
  fill_file_system();
  const auto service = start_service(GetParam());
  const StreamAddress address{fmt::format("node-{}", 1 - GetParam()), "log"};
  EXPECT_EQ(service->post_message(address, {}).error().code, BulkErrorCode::kStorageFull);
  EXPECT_TRUE(service->get_status().is_disk_full);
  std::filesystem::remove(get_mount_point() / "filler");
  EXPECT_TRUE(wait_until([&] { return service->post_message(address, {}).has_value(); }));
}

TEST_P(BulkFullDiskTest, RefusesWithoutAnInodeForItsDirectory) {
  ASSERT_EQ(mount(nullptr, get_mount_point().c_str(), nullptr, MS_REMOUNT, "nr_inodes=1"), 0);
  const auto service = start_service(GetParam());
  const StreamAddress address{fmt::format("node-{}", 1 - GetParam()), "log"};
  EXPECT_EQ(service->post_message(address, {}).error().code, BulkErrorCode::kStorageFull);
  ASSERT_EQ(mount(nullptr, get_mount_point().c_str(), nullptr, MS_REMOUNT, "nr_inodes=100"), 0);
  EXPECT_TRUE(wait_until([&] { return service->post_message(address, {}).has_value(); }));
}

TEST_P(BulkFullDiskTest, DeliversFromAReadOnlyMountAndWritesAgainAfterARemount) {
  std::array services = {start_service(0), start_service(1)};
  ASSERT_TRUE(services[1]->list_streams());
  const std::size_t count = post_messages(*services[0]);
  std::unique_ptr<BulkService>& read_only_node = services.at(GetParam());
  read_only_node.reset();
  ASSERT_EQ(mount(nullptr, get_mount_point().c_str(), nullptr, MS_REMOUNT | MS_RDONLY, nullptr), 0);
  read_only_node = start_service(GetParam());
  const ServiceNetwork network({services[0].get(), services[1].get()});
  EXPECT_EQ(read_only_node->list_streams().error().code, BulkErrorCode::kUnavailable);
  if (GetParam() == 0) consume_messages(*services[1], "log", count, kMessageBytes);

  ASSERT_EQ(mount(nullptr, get_mount_point().c_str(), nullptr, MS_REMOUNT, nullptr), 0);
  EXPECT_TRUE(wait_until([&] { return read_only_node->get_status().is_available; }));
  if (GetParam() == 1) consume_messages(*services[1], "log", count, kMessageBytes);
  EXPECT_TRUE(wait_until([&] { return services[0]->get_status().used_bytes == 0; }));
}

TEST_P(BulkFullDiskTest, DeliversInOrderWhileAnotherProgramTakesAllFreedSpace) {
  std::array services = {start_service(0), start_service(1)};
  ASSERT_TRUE(services[1]->list_streams());
  const std::size_t count = post_messages(*services[0]);
  std::unique_ptr<BulkService>& full_node = services.at(GetParam());
  full_node.reset();
  std::filesystem::remove(get_directory(GetParam()) / "reserve");
  fill_file_system();
  std::jthread filler([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) fill_file_system();
  });
  full_node = start_service(GetParam());
  const ServiceNetwork network({services[0].get(), services[1].get()});
  EXPECT_TRUE(wait_until([&] { return full_node->get_status().is_disk_full; }));
  if (GetParam() == 0) consume_messages(*services[1], "log", count, kMessageBytes);

  filler = {};
  std::filesystem::remove(get_mount_point() / "filler");
  EXPECT_TRUE(wait_until([&] { return full_node->get_status().is_available; }));
  if (GetParam() == 1) consume_messages(*services[1], "log", count, kMessageBytes);
  EXPECT_TRUE(wait_until([&] { return services[0]->get_status().used_bytes == 0; }));
  EXPECT_EQ(services[1]->get_status().counters.received.count, count);
}

INSTANTIATE_TEST_SUITE_P(Nodes, BulkFullDiskTest, testing::Values(0, 1));

}  // namespace
}  // namespace kestrel
