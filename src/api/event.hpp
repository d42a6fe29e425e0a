// One entry of the event log. docs/api.md describes the fields.
#pragma once

#include <chrono>

#include "api/json.hpp"
#include "fleet/status.hpp"

namespace kestrel {

// On the wall clock.
using EventTime = std::chrono::sys_time<std::chrono::milliseconds>;

inline EventTime read_event_time() { return std::chrono::floor<EventTime::duration>(std::chrono::system_clock::now()); }

// The first two are the start and the end of an alert.
enum class EventKind : std::uint8_t { kRaised, kCleared, kAction, kDaemon };
inline constexpr std::array<std::string_view, 4> kEventKindNames = {"raised", "cleared", "action", "daemon"};

// A smaller difference between the wall clock and the monotonic clock is no step.
inline constexpr Duration kMinClockStep = 2s;

struct Event {
  EventTime time;
  EventKind kind = EventKind::kDaemon;
  Topic topic = Topic::kDaemon;
  std::string message;
  std::optional<Severity> severity;  // Of an alert.
  std::vector<std::string> peers;
  std::vector<std::string> links;
  std::optional<Duration> duration;  // Of an alert that has ended.
};

// An event as one line of JSON, without the newline.
struct EventLine {
  EventTime time;
  std::string text;
  bool is_backdated = false;  // An alert is added when it is detected, with the earlier time of its start or end.
};

EventLine encode_event(const Event& event);
// Returns nothing for a damaged line.
std::optional<EventLine> parse_event_line(std::string_view text);

}  // namespace kestrel
