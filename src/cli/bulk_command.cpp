#include "cli/command.hpp"

namespace kestrel {
namespace {

constexpr Duration kStoreTimeout = 10min;  // A purge of a full store rewrites much of it.

struct BulkOptions {
  std::string peer;
  std::string target_peer;
  std::string stream;
  std::string id;
  std::string state;
  bool selects_inbox = false;
  bool lists_messages = false;
  bool is_forced = false;
  bool clears_lost_count = false;
};

using Parameters = std::vector<std::pair<std::string_view, std::string>>;

std::string format_target(std::string target, const Parameters& parameters) {
  char separator = '?';
  for (const auto& [name, value] : parameters) {
    if (!value.empty()) {
      target += fmt::format("{}{}={}", std::exchange(separator, '&'), name, encode_url_component(value));
    }
  }
  return target;
}

Parameters get_filter(const BulkOptions& options) {
  return {{"peer", options.peer},
          {"stream", options.stream},
          {"id", options.id},
          {"state", options.state},
          {"mailbox", options.selects_inbox ? "inbox" : ""}};
}

Result<int> list_streams(CommandContext& context, const BulkOptions& options) {
  const auto reply = context.get_client().request_json(
      "GET", format_target("/v1/bulk/streams", {{"peer", options.peer}}), kStoreTimeout);
  if (!reply) return tl::unexpected(reply.error());
  std::vector<Row> rows = {make_heading({"PEER", "STREAM", "TO SEND", "UNREAD AT PEER", "EXPIRED", "INBOX"})};
  for (const Json& stream : reply->at("streams")) {
    Row& row = rows.emplace_back(Row{stream.at("peer").get<std::string>(), stream.at("stream").get<std::string>()});
    for (const char* state : {"stored", "delivered", "expired", "inbox"}) {
      const Json& totals = stream.at("usage").at(state);
      row.emplace_back(totals.at("count") == 0
                           ? "-"
                           : fmt::format("{} ({})", totals.at("count").dump(), format_bytes(totals.at("bytes"))));
    }
  }
  std::string text = rows.size() > 1 ? format_table(rows, context.uses_color()) : "no messages are held\n";
  text.pop_back();
  context.print_result(*reply, text);
  return 0;
}

// Prints page by page, so memory does not grow with the store.
Result<int> list_messages(CommandContext& context, const BulkOptions& options) {
  Parameters parameters = get_filter(options);
  parameters.emplace_back("cursor", "");
  bool has_messages = false;
  while (true) {
    const auto page =
        context.get_client().request_json("GET", format_target("/v1/bulk/messages", parameters), kStoreTimeout);
    if (!page) return tl::unexpected(page.error());
    std::vector<Row> rows;
    for (const Json& message : page->at("messages")) {
      if (context.is_json) {
        context.print_result(message, "");
        continue;
      }
      if (!std::exchange(has_messages, true)) rows.push_back(make_heading({"PEER", "STREAM", "ID", "SIZE", "STATE"}));
      std::string state = message.at("state");
      if (state == "stored") state += ", expires in " + format_milliseconds(message.at("remaining_lifetime_ms"));
      if (message.at("lifetime_unverified")) state += ", lifetime unverified";
      if (message.at("may_have_arrived")) state += ", may have arrived";
      if (message.at("damaged")) state += ", damaged";
      rows.push_back({message.at("peer").get<std::string>(), message.at("stream").get<std::string>(),
                      message.at("id").get<std::string>(), format_bytes(message.at("size")), state});
    }
    context.print_text(format_table(rows, context.uses_color()));
    if (page->at("next_cursor").is_null()) break;
    parameters.back().second = page->at("next_cursor");
  }
  if (!has_messages && !context.is_json) context.print_text("no message matches\n");
  return 0;
}

Result<int> change_messages(CommandContext& context, const std::string& route, const BulkOptions& options,
                            std::string_view outcome) {
  return context.get_client()
      .request_json("POST", format_target(route, get_filter(options)), kStoreTimeout)
      .map([&](const Json& reply) {
        context.print_result(reply, fmt::format("{} {}", format_count(reply.at("count"), "message"), outcome));
        return 0;
      });
}

Result<int> purge_messages(CommandContext& context, BulkOptions options) {
  if (options.clears_lost_count) {
    return context.get_client()
        .request_json("POST", "/v1/bulk/purge?state=lost", kStoreTimeout)
        .map([&](const Json& reply) {
          context.print_result(reply, "the count of lost messages is cleared");
          return 0;
        });
  }
  if (options.state.empty() && options.selects_inbox) {
    return make_error("received messages do not expire; add --state any --force to delete unread ones");
  }
  if (options.state.empty()) options.state = "expired";
  if (options.state != "expired" && !options.is_forced) {
    return make_error(
        "this deletes messages that have not expired and that no application has read; add --force to do so");
  }
  return change_messages(context, "/v1/bulk/purge", options, "purged");
}

Result<int> redirect_messages(CommandContext& context, const BulkOptions& options) {
  const auto request_redirect = [&](const char* path) {
    const std::string target = format_target(path, {{"from", options.peer}, {"to", options.target_peer}});
    return context.get_client().send_request({"POST", target}, kStoreTimeout);
  };
  const Result<HttpResponse> response = request_redirect("/v1/bulk/redirect");
  const Result<Json> messages = response.and_then(parse_json_response);
  // The store does not know a peer for which only files wait.
  if (!messages && (!response || response->status != 404)) return tl::unexpected(messages.error());
  const Result<HttpResponse> file_response = request_redirect("/v1/files/redirect");
  const Result<Json> files =
      file_response && file_response->status == 404 ? Json{{"count", 0}} : file_response.and_then(parse_json_response);
  if (!files) return make_error("{}{}", messages ? "only the messages are redirected: " : "", files.error().message);
  const std::uint64_t file_count = files->at("count");
  if (!messages && file_count == 0) return tl::unexpected(messages.error());
  const std::uint64_t message_count = messages ? messages->at("count").get<std::uint64_t>() : 0;
  context.print_result({{"count", message_count}, {"file_count", file_count}},
                       fmt::format("{}{} redirected; `kestrel bulk retry` sends those that have expired",
                                   file_count == 0 ? "" : format_count(file_count, "file") + " and ",
                                   format_count(message_count, "message")));
  return 0;
}

CLI::App* add_filtered_command(CLI::App& parent, const std::string& name, const std::string& description,
                               BulkOptions& options) {
  // An empty argument, as from an unset shell variable, must not select everything.
  const auto check_not_empty = [](const std::string& text) { return text.empty() ? "must not be empty" : ""; };
  CLI::App* command = parent.add_subcommand(name, description);
  command->add_option("PEER", options.peer, "Only this peer")->type_name("PEER")->check(check_not_empty);
  command->add_option("STREAM", options.stream, "Only this stream")->check(check_not_empty);
  command->add_option("--id", options.id, "Only this message")->type_name("ID")->check(check_not_empty);
  return command;
}

}  // namespace

CommandAction define_bulk_command(CLI::App& command) {
  const auto options = std::make_shared<BulkOptions>();
  CLI::App* list = add_filtered_command(
      command, "list", "List the streams that hold messages, or the messages that match a filter", *options);
  CLI::App* retry =
      add_filtered_command(command, "retry", "Send expired messages again, with their original ids", *options);
  CLI::App* purge = add_filtered_command(command, "purge", "Delete expired messages", *options);
  for (CLI::App* subcommand : {list, purge}) {
    add_choice_option(*subcommand, "--state", options->state, {"stored", "delivered", "expired", "any"},
                      "Select messages in this state");
    subcommand->add_flag("--inbox", options->selects_inbox, "Select received messages instead of sent ones");
  }
  list->add_flag("--messages", options->lists_messages, "List messages instead of streams");
  purge->add_flag("--force", options->is_forced, "Allow the deletion of messages that have not expired");
  purge->add_flag("--lost", options->clears_lost_count, "Only clear the count of lost messages, and delete nothing")
      ->excludes("PEER", "STREAM", "--id", "--state", "--inbox", "--force");
  CLI::App* redirect =
      command.add_subcommand("redirect", "Give the messages and files for a removed peer to another peer");
  redirect->add_option("FROM", options->peer, "A peer that is no longer configured")
      ->type_name("BULK_PEER")
      ->required();
  redirect->add_option("TO", options->target_peer, "The peer that gets them")->type_name("PEER")->required();
  command.require_subcommand(1);
  return [options, retry, purge, redirect](CommandContext& context) {
    if (redirect->parsed()) return redirect_messages(context, *options);
    if (retry->parsed()) return change_messages(context, "/v1/bulk/retry", *options, "queued again");
    if (purge->parsed()) return purge_messages(context, *options);
    const bool has_message_filter = options->selects_inbox || !(options->stream + options->id + options->state).empty();
    return options->lists_messages || has_message_filter ? list_messages(context, *options)
                                                         : list_streams(context, *options);
  };
}

}  // namespace kestrel
