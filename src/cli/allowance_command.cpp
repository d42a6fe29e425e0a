#include "cli/command.hpp"
#include "cli/status_fleet_view.hpp"

namespace kestrel {
namespace {

Result<int> show_totals(CommandContext& context) {
  return context.get_client().request_json("GET", "/v1/status").map([&](const Json& status) {
    const std::string table = format_table(list_metered_links(status), context.uses_color());
    context.print_result({{"metered_bytes", status.at("fleet").at("metered_bytes")}},
                         table.empty() ? "No metered link is known here." : table.substr(0, table.size() - 1));
    return 0;
  });
}

Result<int> reset_total(CommandContext& context, const std::string& link_name) {
  return context.get_client()
      .request_json("POST", fmt::format("/v1/links/{}/reset-allowance", encode_url_component(link_name)))
      .map([&](const Json& result) {
        context.print_result(result, fmt::format("the total of {} is 0", escape_text(link_name)));
        return 0;
      });
}

}  // namespace

CommandAction define_allowance_command(CLI::App& command) {
  const auto link_name = std::make_shared<std::string>();
  CLI::App* reset = command.add_subcommand("reset", "Start a new period on one of this node's links");
  reset->add_option("LINK", *link_name, "The metered link")->type_name("LINK")->required();
  return [link_name, reset](CommandContext& context) {
    return reset->parsed() ? reset_total(context, *link_name) : show_totals(context);
  };
}

}  // namespace kestrel
