#include "fleet/event_log.hpp"

#include "base/identifiers.hpp"
#include "base/strings.hpp"

namespace kestrel {
namespace {

using Json = nlohmann::ordered_json;

// The file is rewritten when it holds this many lines.
constexpr std::size_t kMaxLineCount = EventLog::kMaxEventCount * 3 / 2;

std::optional<Event> parse_event(std::string_view line) try {
  const Json json = Json::parse(line);
  const auto topic = std::ranges::find(kTopicNames, json.at("topic").get<std::string>());
  const auto transition = std::ranges::find(kTransitionNames, json.at("transition").get<std::string>());
  if (topic == kTopicNames.end() || transition == kTransitionNames.end() || !json.at("id").is_number_unsigned() ||
      !json.at("time_ms").is_number_unsigned() || json.at("time_ms") > INT64_MAX / 2) {
    return std::nullopt;
  }
  const Json& duration = json.at("duration_ms");
  return Event{json.at("id"),
               json.at("time_ms"),
               static_cast<Topic>(topic - kTopicNames.begin()),
               static_cast<Transition>(transition - kTransitionNames.begin()),
               json.at("node"),
               json.at("subject"),
               json.at("detail"),
               duration.is_number_integer() ? std::optional(duration.get<std::int64_t>()) : std::nullopt};
} catch (const Json::exception&) {
  return std::nullopt;
}

}  // namespace

Json encode_event(const Event& event) {
  return {{"id", event.id},
          {"time_ms", event.time},
          {"topic", kTopicNames[to_index(event.topic)]},
          {"transition", kTransitionNames[to_index(event.transition)]},
          {"node", event.node},
          {"subject", event.subject},
          {"detail", event.detail},
          {"duration_ms", event.duration_ms ? Json(*event.duration_ms) : Json()}};
}

EventLog::EventLog(std::string_view stored_text) : is_file_damaged_(!stored_text.ends_with('\n')) {
  for (; !stored_text.empty(); ++line_count_) {
    std::optional<Event> event = parse_event(take_field(stored_text, '\n'));
    if (event && (events_.empty() || event->id > events_.back().id)) events_.push_back(std::move(*event));
    if (events_.size() > kMaxEventCount) events_.pop_front();
  }
}

void EventLog::add_event(Event event) {
  event.id = events_.empty() ? 1 : events_.back().id + 1;
  event.time = std::max<WallTime>(event.time, 0);
  events_.push_back(std::move(event));
  if (events_.size() > kMaxEventCount) events_.pop_front();
  unsaved_count_ = std::min(unsaved_count_ + 1, events_.size());
}

EventLog::FileUpdate EventLog::take_file_update() {
  FileUpdate update{.replaces_file = std::exchange(is_file_damaged_, false) || line_count_ >= kMaxLineCount};
  const std::size_t count = update.replaces_file ? events_.size() : unsaved_count_;
  for (std::size_t index = events_.size() - count; index < events_.size(); ++index) {
    update.text += encode_event(events_[index]).dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  }
  line_count_ = count + (update.replaces_file ? 0 : line_count_);
  unsaved_count_ = 0;
  return update;
}

void EventLog::handle_write_failure() {
  is_file_damaged_ = true;
  unsaved_count_ = events_.size();
}

}  // namespace kestrel
