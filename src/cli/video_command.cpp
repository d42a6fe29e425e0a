#include <thread>

#include "cli/command.hpp"
#include "cli/status_view.hpp"
#include "engine/video/video_focus.hpp"

namespace kestrel {
namespace {

constexpr Duration kConfirmationTimeout = 5s;
constexpr Duration kPollInterval = 50ms;

struct FocusOptions {
  std::string node_name;
  std::string duration;
  bool is_clearing = false;
};

Result<Json> request_focus(CommandContext& context, const std::string& method, const std::string& target) {
  return context.get_client().request_json(method, target).map([](const Json& reply) {
    return reply.at("video_focus");
  });
}

// Returns the focus once its node has answered, or at the timeout.
Result<Json> set_focus(CommandContext& context, const FocusOptions& options) {
  const Duration duration = parse_duration(options.duration).value_or(kDefaultFocusDuration / 1s * 1s);
  if (duration < 1s || duration > kMaxFocusDuration) {
    return make_error("--for {} is out of range; pass from 1s to {}h", options.duration, kMaxFocusDuration / 1h);
  }
  const auto timeout = std::chrono::steady_clock::now() + kConfirmationTimeout;
  Result<Json> focus = request_focus(
      context, "POST",
      fmt::format("/v1/peers/{}/video-focus?duration_ms={}", encode_url_component(options.node_name), duration / 1ms));
  while (focus && !focus->is_null() && focus->at("state") == "pending" && std::chrono::steady_clock::now() < timeout) {
    std::this_thread::sleep_for(kPollInterval);
    focus = request_focus(context, "GET", "/v1/video-focus");
  }
  return focus;
}

Result<int> run_focus_command(CommandContext& context, const FocusOptions& options) {
  const bool has_node = !options.node_name.empty();
  const Result<Json> focus = has_node
                                 ? set_focus(context, options)
                                 : request_focus(context, options.is_clearing ? "DELETE" : "GET", "/v1/video-focus");
  if (!focus) return tl::unexpected(focus.error());
  context.print_result(*focus, escape_text(describe_video_focus(*focus)));
  const bool is_confirmed =
      !focus->is_null() && focus->at("node") == options.node_name && focus->at("state") == "confirmed";
  return !has_node || is_confirmed ? 0 : kExitFailure;
}

}  // namespace

std::string describe_video_focus(const Json& focus) {
  if (focus.is_null()) return "No video focus is in force.";
  const std::string node_name = focus.at("node");
  const std::string terms = fmt::format("for another {}, as set by {}", format_milliseconds(focus.at("remaining_ms")),
                                        focus.at("issuer").get<std::string>());
  if (focus.at("state") == "confirmed") return fmt::format("The video of {} goes first {}.", node_name, terms);
  if (focus.at("state") == "refused") {
    return fmt::format("{} refuses the video focus from this node. Give this node the role post or pilot there.",
                       node_name);
  }
  return fmt::format("The video focus is on {} {}. That node has not answered yet, and gets it when it does.",
                     node_name, terms);
}

CommandAction define_video_command(CLI::App& command) {
  const auto options = std::make_shared<FocusOptions>();
  CLI::App* focus = command.add_subcommand("focus", "Put one node's video first, or show which node's is");
  CLI::Option* node = focus->add_option("NAME", options->node_name, "The node with the camera")
                          ->type_name("PEER")
                          ->check([](const std::string& name) { return name.empty() ? "must not be empty" : ""; });
  add_duration_option(*focus, "--for", options->duration, "How long the focus lasts (default 10m, at most 24h)")
      ->needs(node);
  focus->add_flag("--clear", options->is_clearing, "End the focus")->excludes(node);
  command.require_subcommand(1);
  return [options](CommandContext& context) { return run_focus_command(context, *options); };
}

}  // namespace kestrel
