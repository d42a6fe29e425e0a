// The history of what was lost and returned.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>
#include <optional>

namespace kestrel {

// Milliseconds since 1970 by the wall clock. It is shown to users, and decides nothing.
using WallTime = std::int64_t;

// What a problem or an event is about.
enum class Topic : std::uint8_t {
  kPeer,
  kCommands,
  kLink,
  kStream,
  kAllowance,
  kRole,
  kRoute,
  kRoster,
  kVideo,
  kDaemon,
  kBulk
};
inline constexpr std::array<std::string_view, 11> kTopicNames = {
    "peer", "commands", "link", "stream", "allowance", "role", "route", "roster", "video", "daemon", "bulk"};

enum class Transition : std::uint8_t { kLost, kReturned, kChanged };
inline constexpr std::array<std::string_view, 3> kTransitionNames = {"lost", "returned", "changed"};

struct Event {
  std::uint64_t id = 0;  // Rises with each event, across restarts.
  WallTime time = 0;
  Topic topic{};
  Transition transition{};
  std::string node;
  std::string subject;  // A link's name or a stream's destination. May be empty.
  std::string detail;
  std::optional<std::int64_t> duration_ms;  // Of the outage that a kReturned ends.

  bool operator==(const Event&) const = default;
};

nlohmann::ordered_json encode_event(const Event& event);

class EventLog {
 public:
  static constexpr std::size_t kMaxEventCount = 10'000;

  // What must be written to the file, which has one JSON object on each line.
  struct FileUpdate {
    std::string text;
    bool replaces_file = false;
  };

  // A line that cannot be read, such as the last one after a power loss, is skipped.
  explicit EventLog(std::string_view stored_text);

  // Assigns the id.
  void add_event(Event event);
  [[nodiscard]] const std::deque<Event>& get_events() const { return events_; }

  [[nodiscard]] bool has_unsaved_events() const { return unsaved_count_ > 0; }
  FileUpdate take_file_update();
  // The last update was not written, so the next one replaces the file.
  void handle_write_failure();

 private:
  std::deque<Event> events_;
  std::size_t unsaved_count_ = 0;
  std::size_t line_count_ = 0;
  bool is_file_damaged_ = false;
};

}  // namespace kestrel
