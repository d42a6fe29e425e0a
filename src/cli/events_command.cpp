#include <fmt/chrono.h>

#include <thread>

#include "cli/command.hpp"

namespace kestrel {
namespace {

constexpr std::uint64_t kPageSize = 1000;
constexpr Duration kPollInterval = 500ms;

struct EventsOptions {
  std::string node;
  std::uint64_t count = 100;
  bool shows_all = false;
  bool is_following = false;
};

std::string format_event(const Json& event) {
  const std::string topic = event.at("topic");
  const std::string subject = event.at("subject");
  const std::string transition = event.at("transition");
  const std::string detail = event.at("detail");
  const std::time_t seconds = event.at("time_ms").get<std::int64_t>() / 1000;
  std::string text = fmt::format("{:%Y-%m-%d %H:%M:%S %Z}  {}  {}", fmt::localtime(seconds),
                                 event.at("node").get<std::string>(), topic);
  if (!subject.empty()) text += " " + subject;
  if (transition != "changed") text += " " + transition;
  if (!event.at("duration_ms").is_null()) text += " after " + format_milliseconds(event.at("duration_ms"));
  return escape_text(detail.empty() ? text : text + ": " + detail);
}

Result<int> show_events(CommandContext& context, const EventsOptions& options) {
  const std::string filter = options.node.empty() ? "" : "&node=" + encode_url_component(options.node);
  std::optional<std::uint64_t> last_id = options.shows_all ? std::optional<std::uint64_t>(0) : std::nullopt;
  while (context.streams.output) {
    const std::string query =
        last_id ? fmt::format("after={}&limit={}", *last_id, kPageSize) : fmt::format("limit={}", options.count);
    const Result<Json> page = context.get_client().request_json("GET", fmt::format("/v1/events?{}{}", query, filter));
    if (!page && !(options.is_following && last_id)) return tl::unexpected(page.error());
    const Json events = page ? page->at("events") : Json::array();
    for (const Json& event : events) context.print_result(event, format_event(event));
    last_id = events.empty() ? last_id.value_or(0) : events.back().at("id").get<std::uint64_t>();
    if (events.size() == kPageSize) continue;
    if (!options.is_following) break;
    std::this_thread::sleep_for(kPollInterval);
  }
  return 0;
}

}  // namespace

CommandAction define_events_command(CLI::App& command) {
  const auto options = std::make_shared<EventsOptions>();
  command.add_option("NODE", options->node, "Show only this node's events")->type_name("PEER");
  CLI::Option* count = command.add_option("-n,--count", options->count, "Show this many of the latest events")
                           ->check(CLI::Range(std::uint64_t{1}, kPageSize))
                           ->capture_default_str();
  command.add_flag("--all", options->shows_all, "Show the whole history")->excludes(count);
  command.add_flag("-f,--follow", options->is_following, "Show new events until interrupted, through daemon restarts");
  return [options](CommandContext& context) { return show_events(context, *options); };
}

}  // namespace kestrel
