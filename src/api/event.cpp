#include "api/event.hpp"

namespace kestrel {
namespace {

// The end of the year 9999.
constexpr std::uint64_t kMaxTimeMs = 253'402'300'799'999;

bool is_name_list(const Json& value) { return value.is_array() && std::ranges::all_of(value, &Json::is_string); }

bool is_backdated(std::string_view kind) {
  return kind == kEventKindNames[to_index(EventKind::kRaised)] ||
         kind == kEventKindNames[to_index(EventKind::kCleared)];
}

}  // namespace

EventLine encode_event(const Event& event) {
  return {event.time,
          format_json({{"time_ms", event.time.time_since_epoch().count()},
                       {"kind", kEventKindNames[to_index(event.kind)]},
                       {"severity", event.severity ? Json(kSeverityNames[to_index(*event.severity)]) : Json()},
                       {"topic", kTopicNames[to_index(event.topic)]},
                       {"message", event.message},
                       {"peers", event.peers},
                       {"links", event.links},
                       {"duration_ms", event.duration ? Json(*event.duration / 1ms) : Json()}}),
          is_backdated(kEventKindNames[to_index(event.kind)])};
}

std::optional<EventLine> parse_event_line(std::string_view text) {
  // An event holds lists of names, and nothing deeper.
  const auto is_shallow = [](int depth, Json::parse_event_t /*event*/, Json& /*value*/) { return depth <= 2; };
  Json value = Json::parse(text, is_shallow, /*allow_exceptions=*/false);
  if (!value.is_object() || !value["time_ms"].is_number_unsigned() ||
      value["time_ms"].get<std::uint64_t>() > kMaxTimeMs || !value["kind"].is_string() || !value["topic"].is_string() ||
      !value["message"].is_string() || !(value["severity"].is_null() || value["severity"].is_string()) ||
      !(value["duration_ms"].is_null() || value["duration_ms"].is_number()) || !is_name_list(value["peers"]) ||
      !is_name_list(value["links"])) {
    return std::nullopt;
  }
  return EventLine{EventTime(value["time_ms"].get<std::int64_t>() * 1ms), format_json(value),
                   is_backdated(value["kind"].get<std::string>())};
}

}  // namespace kestrel
