#include <thread>

#include "cli/command.hpp"

namespace kestrel {
namespace {

struct PingOptions {
  std::string peer;
  std::string traffic_class;
  std::string link;
  unsigned count = 5;
  double interval_seconds = 0.5;
  double timeout_seconds = 2;
};

void print_summary(const CommandContext& context, unsigned sent_count, std::vector<double> round_trips) {
  Json summary = {{"sent", sent_count}, {"answered", round_trips.size()}};
  std::string text = fmt::format("{} of {} answered", round_trips.size(), sent_count);
  if (!round_trips.empty()) {
    std::ranges::sort(round_trips);
    const double median = (round_trips[(round_trips.size() - 1) / 2] + round_trips[round_trips.size() / 2]) / 2;
    summary.update({{"min_ms", round_trips.front()}, {"median_ms", median}, {"max_ms", round_trips.back()}});
    text += fmt::format("; round trip min {:.1f} ms, median {:.1f} ms, max {:.1f} ms", round_trips.front(), median,
                        round_trips.back());
  }
  context.print_result(summary, text);
}

Result<int> ping_peer(CommandContext& context, const PingOptions& options) {
  const Duration timeout = from_seconds(options.timeout_seconds);
  const std::string target =
      fmt::format("/v1/peers/{}/ping?timeout_ms={}{}{}", encode_url_component(options.peer), timeout / 1ms,
                  options.traffic_class.empty() ? "" : "&class=" + options.traffic_class,
                  options.link.empty() ? "" : "&link=" + encode_url_component(options.link));
  std::vector<double> round_trips;
  auto next_time = std::chrono::steady_clock::now();
  for (unsigned index = 0; index < options.count; ++index) {
    std::this_thread::sleep_until(next_time);
    next_time = std::chrono::steady_clock::now() + from_seconds(options.interval_seconds);
    const auto response = context.get_client().send_request({"POST", target}, timeout + ApiClient::kDefaultTimeout);
    if (!response) return tl::unexpected(response.error());
    const auto reply = parse_json_response(*response);
    if (reply) {
      round_trips.push_back(reply->at("round_trip_ms"));
      context.print_result(*reply, escape_text(fmt::format("reply from {} on {} in {:.1f} ms", options.peer,
                                                           reply->at("link").get<std::string>(), round_trips.back())));
    } else if (response->status / 100 == 5) {
      context.print_result({{"error", reply.error().message}}, escape_text(reply.error().message));
    } else {
      return tl::unexpected(reply.error());
    }
  }
  print_summary(context, options.count, round_trips);
  return round_trips.empty() ? kExitFailure : 0;
}

}  // namespace

CommandAction define_ping_command(CLI::App& command) {
  const auto options = std::make_shared<PingOptions>();
  command.add_option("PEER", options->peer, "The peer's name")->type_name("PEER")->required();
  add_choice_option(command, "--class", options->traffic_class,
                    {kClassNames.begin(), kClassNames.begin() + to_index(TrafficClass::kBulk)},
                    "The class to send in (default: command, or one that uses --link)");
  command.add_option("--link", options->link, "Send on this link only")->type_name("LINK");
  command.add_option("-c,--count", options->count, "Number of requests")
      ->capture_default_str()
      ->check(CLI::Range(1, 1'000'000).description(""));
  add_seconds_option(command, "-i,--interval", options->interval_seconds, "Time between requests");
  add_seconds_option(command, "--timeout", options->timeout_seconds, "Time to wait for each reply");
  return [options](CommandContext& context) { return ping_peer(context, *options); };
}

}  // namespace kestrel
