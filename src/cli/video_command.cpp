#include "cli/command.hpp"
#include "cli/status_fleet_view.hpp"

namespace kestrel {
namespace {

Result<int> show_streams(CommandContext& context) {
  return context.get_client().request_json("GET", "/v1/status").map([&](const Json& status) {
    const std::string table = format_table(list_fleet_streams(status), context.uses_color());
    Json result = status.at("fleet").at("video");
    result["streams"] = Json::array();
    const auto add_streams = [&](const Json& owner) {
      if (owner.at("node").is_null()) return;
      for (Json stream : owner.at("node").at("streams")) {
        stream["sender"] = owner.at("name");
        result["streams"].push_back(std::move(stream));
      }
    };
    add_streams(status);
    for (const Json& peer : status.at("peers")) add_streams(peer);
    context.print_result(result, table.empty() ? "No video stream is known here." : table.substr(0, table.size() - 1));
    return 0;
  });
}

Result<int> change_priorities(CommandContext& context, const Json& change) {
  const std::string body = format_json(change);
  return context.get_client()
      .send_request({"PATCH", "/v1/video", {}, Bytes(body.begin(), body.end())})
      .and_then(parse_json_response)
      .map([&](const Json& priorities) {
        context.print_result(priorities, escape_text(describe_priorities(priorities)));
        return 0;
      });
}

Result<Json> parse_weights(const std::vector<std::string>& arguments) {
  Json weights = Json::object();
  for (const std::string& argument : arguments) {
    const std::size_t separator = argument.rfind('=');
    double weight = 0;
    const char* end = argument.data() + argument.size();
    const auto [position, error] = std::from_chars(argument.data() + (separator + 1), end, weight);
    if (separator == std::string::npos || error != std::errc() || position != end || !std::isfinite(weight)) {
      return make_error("{:?} is not NODE=WEIGHT; write one like drone-7=2", argument);
    }
    weights[argument.substr(0, separator)] = weight;
  }
  return Json{{"weights", std::move(weights)}};
}

}  // namespace

CommandAction define_video_command(CLI::App& command) {
  const auto arguments = std::make_shared<std::vector<std::string>>();
  command.require_subcommand(0, 1);
  CLI::App* focus = command.add_subcommand("focus", "Give these nodes' video priority over all other video");
  focus->add_option("NODE", *arguments, "The nodes with the cameras")->type_name("PEER");
  focus->add_flag("--clear")->description("End the focus");
  CLI::App* share = command.add_subcommand("share", "Divide the links among streams of equal priority");
  share->add_option("WEIGHT", *arguments, "Each node's weight; any other has 1")->type_name("NODE=WEIGHT");
  share->add_flag("--equal")->description("Give every node the same share");
  return [arguments, focus, share](CommandContext& context) -> Result<int> {
    if (focus->parsed()) {
      if (arguments->empty() == (focus->count("--clear") == 0)) return make_error("pass either a node or --clear");
      return change_priorities(context, {{"focus", *arguments}});
    }
    if (!share->parsed()) return show_streams(context);
    if (arguments->empty() == (share->count("--equal") == 0)) return make_error("pass either NODE=WEIGHT or --equal");
    return parse_weights(*arguments).and_then([&](const Json& change) { return change_priorities(context, change); });
  };
}

}  // namespace kestrel
