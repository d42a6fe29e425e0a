#include "api/event_log.hpp"

#include <sys/mount.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "server_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

namespace filesystem = std::filesystem;

class EventLogTest : public testing::Test {
 protected:
  void restart_log() {
    log.reset();
    log.emplace(settings);
  }

  void add_event(std::string message, Duration time = 1s, EventKind kind = EventKind::kDaemon) {
    log->add_event({.time = EventTime(time / 1ms * 1ms), .kind = kind, .message = std::move(message)});
  }

  Json read_log(EventTime start_time = {}, std::size_t max_count = SIZE_MAX) {
    return Json::parse(log->format_events(start_time, max_count));
  }

  std::vector<std::string> list_messages(EventTime start_time = {}, std::size_t max_count = SIZE_MAX) {
    std::vector<std::string> messages;
    for (const Json result = read_log(start_time, max_count); const Json& event : result["events"]) {
      messages.push_back(event["message"]);
    }
    return messages;
  }

  bool wait_until_saved() {
    return wait_until([&] {
      Json result = read_log();
      return result["storage_error"].is_null() && result["unsaved_count"] == 0;
    });
  }

  bool wait_for_error(std::string_view text) {
    return wait_until([&] { return read_log()["storage_error"].dump().find(text) != std::string::npos; });
  }

  TemporaryDirectory directory;
  EventLogSettings settings{directory.get_path("events.jsonl")};
  std::optional<EventLog> log;
};

TEST_F(EventLogTest, EventsSurviveARestartAndAreSelectedByTime) {
  restart_log();
  add_event("second", 20s);
  add_event("first\n\"quoted\"", 10s, EventKind::kRaised);
  restart_log();
  add_event("third", 30s);
  ASSERT_TRUE(wait_until_saved());
  EXPECT_THAT(list_messages(), ElementsAre("first\n\"quoted\"", "second", "third"));
  EXPECT_THAT(list_messages(EventTime(20s)), ElementsAre("second", "third"));
  EXPECT_THAT(list_messages({}, 1), ElementsAre("third"));
}

TEST_F(EventLogTest, FileIsNotReplacedOnceTheRotationHasStopped) {
  settings.max_bytes = 1000;
  restart_log();
  ASSERT_TRUE(wait_until_saved());
  filesystem::create_hard_link(settings.path, directory.get_path("link"));
  log->stop_rotation();
  for (int index = 0; index < 10; ++index) {
    add_event(std::string(300, 'x'));
    ASSERT_TRUE(wait_until_saved());
  }
  EXPECT_TRUE(filesystem::equivalent(settings.path, directory.get_path("link")));
  restart_log();
  add_event("next");
  ASSERT_TRUE(wait_until_saved());
  EXPECT_LT(filesystem::file_size(settings.path), 2 * settings.max_bytes);
}

TEST_F(EventLogTest, EventsKeepTheirOrderWhenTheClockIsSetBack) {
  restart_log();
  add_event("started", 7200s);
  add_event("down", 7210s, EventKind::kRaised);
  add_event("clock set back", 3615s);
  add_event("reloaded", 3622s, EventKind::kAction);
  add_event("up", 3620s, EventKind::kCleared);
  restart_log();
  add_event("started without a clock battery", 10s);
  ASSERT_TRUE(wait_until_saved());
  EXPECT_THAT(list_messages(),
              ElementsAre("started", "down", "clock set back", "up", "reloaded", "started without a clock battery"));
  EXPECT_THAT(list_messages(EventTime(3620s)), ElementsAre("started", "down", "up", "reloaded"));
}

TEST_F(EventLogTest, OldestEventsAreDroppedAndTheFileStaysBounded) {
  settings.max_bytes = 1000;
  restart_log();
  for (int index = 0; index < 50; ++index) {
    // The wall clock runs backward, which must not evict the new events.
    add_event(std::to_string(index), 1000s - index * 10s);
    ASSERT_TRUE(wait_until_saved());
    ASSERT_LE(filesystem::file_size(settings.path), 2 * settings.max_bytes);
  }
  const std::vector<std::string> messages = list_messages();
  EXPECT_THAT(messages, ElementsAre("42", "43", "44", "45", "46", "47", "48", "49"));
  restart_log();
  ASSERT_TRUE(wait_until_saved());
  EXPECT_EQ(list_messages(), messages);
}

TEST_F(EventLogTest, DamagedLinesCostOnlyThemselves) {
  restart_log();
  add_event("before");
  log.reset();
  std::ofstream(settings.path, std::ios::app)
      << "\xff\n[]\n"
      << std::string(100'000, '[') << std::string(100'000, ']') << "\n{\"time_ms\":-1}\n{\"time_ms\":1,\"ki";
  restart_log();
  add_event("after");
  restart_log();
  ASSERT_TRUE(wait_until_saved());
  EXPECT_THAT(list_messages(), ElementsAre("before", "after"));
}

TEST_F(EventLogTest, DiskThatAppearsLateKeepsItsEventsAndGetsTheNewOnes) {
  filesystem::create_directory(directory.get_path("unmounted"));
  settings.path = directory.get_path("unmounted/events.jsonl");
  restart_log();
  add_event("old");
  settings.path = directory.get_path("state/events.jsonl");
  restart_log();
  add_event("new");
  ASSERT_TRUE(wait_for_error("cannot open"));
  EXPECT_THAT(list_messages(), ElementsAre("new"));
  filesystem::rename(directory.get_path("unmounted"), directory.get_path("state"));
  ASSERT_TRUE(wait_until_saved());
  restart_log();
  ASSERT_TRUE(wait_until_saved());
  EXPECT_THAT(list_messages(), ElementsAre("old", "new"));
}

TEST_F(EventLogTest, DeletedFileIsWrittenAgain) {
  restart_log();
  add_event("first");
  ASSERT_TRUE(wait_until_saved());
  filesystem::remove(settings.path);
  add_event("second");
  restart_log();
  ASSERT_TRUE(wait_until_saved());
  EXPECT_THAT(list_messages(), ElementsAre("first", "second"));
}

TEST_F(EventLogTest, WriteThatEndsInsideALineIsRepeatedOnce) {
  restart_log();
  add_event("first");
  ASSERT_TRUE(wait_until_saved());
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &limit), 0);
  const auto previous_handler = std::signal(SIGXFSZ, SIG_IGN);
  const rlimit small_limit{filesystem::file_size(settings.path) + 20, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &small_limit), 0);
  add_event("second");
  const bool has_failed = wait_for_error("cannot write");
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  EXPECT_TRUE(has_failed);
  EXPECT_TRUE(wait_until_saved());
  std::signal(SIGXFSZ, previous_handler);
  restart_log();
  ASSERT_TRUE(wait_until_saved());
  EXPECT_THAT(list_messages(), ElementsAre("first", "second"));
}

TEST_F(EventLogTest, NearlyFullDiskIsLeftToTheStoreUntilItHasSpace) {
  bool is_mounted = false;
  // The mount namespace ends with this thread and the log's.
  std::thread([&] {
    const std::string path = directory.get_path("");
    is_mounted = unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
                 mount("tmpfs", path.c_str(), "tmpfs", 0, "size=1m") == 0;
    if (!is_mounted) return;
    restart_log();
    add_event("first");
    EXPECT_TRUE(wait_for_error("MiB free"));
    EXPECT_THAT(list_messages(), ElementsAre("first"));
    EXPECT_EQ(filesystem::file_size(settings.path), 0);
    EXPECT_EQ(mount(nullptr, path.c_str(), nullptr, MS_REMOUNT, "size=64m"), 0);
    EXPECT_TRUE(wait_until_saved());
    EXPECT_GT(filesystem::file_size(settings.path), 0);
    log.reset();
  }).join();
  if (!is_mounted) GTEST_SKIP() << "mounting a tmpfs requires root";
}

using EventRoutesTest = ServerFixture;

TEST_F(EventRoutesTest, OnlyActionsThatSucceedAreLogged) {
  ASSERT_EQ(send_request("POST", "/v1/outbox/drone-1/logs", "a").status, 201);
  ASSERT_EQ(send_request("POST", "/v1/bulk/purge?peer=drone-1&state=stored").status, 200);
  ASSERT_EQ(send_request("POST", "/v1/bulk/purge?state=absent").status, 400);
  Json events = get_json("/v1/events?max_age_ms=3600000&limit=10")["events"];
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0]["kind"], "action");
  EXPECT_EQ(events[0]["message"], "bulk purge peer=\"drone-1\" state=\"stored\": count=1");
  for (const char* query : {"max_age_ms=-1", "max_age_ms=1h", "limit=99999999999999999999"}) {
    EXPECT_THAT(client.request_json("GET", fmt::format("/v1/events?{}", query)).error().message, HasSubstr("integer"));
  }
}

}  // namespace
}  // namespace kestrel
