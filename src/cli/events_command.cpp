#include <fmt/chrono.h>

#include "cli/command.hpp"
#include "cli/status_view.hpp"

namespace kestrel {
namespace {

Row make_event_row(const Json& event) {
  const std::time_t time = event.at("time_ms").get<std::int64_t>() / 1000;
  Row row = {fmt::format("{:%F %T %z}", fmt::localtime(time))};
  if (event.at("kind") == "cleared") {
    row.emplace_back("ended", Style::kGood);
  } else {
    const std::string label = event.at(event.at("severity").is_null() ? "kind" : "severity");
    row.emplace_back(label, event.at("severity").is_null() ? Style::kPlain : get_state_style(label));
  }
  const Json& duration = event.at("duration_ms");
  row.emplace_back(describe_alert(event, SIZE_MAX) +
                   (duration.is_null() ? "" : fmt::format(" (lasted {})", format_milliseconds(duration))));
  return row;
}

Result<int> show_events(CommandContext& context, const std::string& since) {
  const std::string query = since.empty() ? "" : fmt::format("?max_age_ms={}", parse_duration(since).value() / 1ms);
  return context.get_client().request_json("GET", "/v1/events" + query).map([&](const Json& log) {
    const Json& events = log.at("events");
    if (context.is_json) {
      for (const Json& event : events) context.print_result(event, "");
    } else {
      std::vector<Row> rows;
      std::ranges::transform(events, std::back_inserter(rows), make_event_row);
      context.print_text(rows.empty() ? "No events.\n" : format_table(rows, context.uses_color()));
    }
    if (const Json& error = log.at("storage_error"); !error.is_null()) {
      context.streams.error << "warning: earlier events may be missing, and new ones are only in memory: "
                            << escape_text(error.get<std::string>()) << '\n';
    }
    return 0;
  });
}

}  // namespace

CommandAction define_events_command(CLI::App& command) {
  const auto since = std::make_shared<std::string>();
  add_duration_option(command, "--since", *since, "Show only this much of the past, such as 90s, 15m, 1h30m or 2d");
  return [since](CommandContext& context) { return show_events(context, *since); };
}

}  // namespace kestrel
