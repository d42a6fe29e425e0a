#include "cli/program.hpp"

#include "cli/argument_parser.hpp"
#include "cli/command.hpp"

namespace kestrel {
namespace {

struct CommandEntry {
  const char* name;
  const char* description;
  CommandDefinition* define_command;
};

constexpr CommandEntry kCommands[] = {
    {"status", "Show peers, paths, deadlines, protection and the store", define_status_command},
    {"events", "Show past outages, alerts and operator actions", define_events_command},
    {"ping", "Measure the round trip to a peer in one class", define_ping_command},
    {"video", "Choose whose video gets through first", define_video_command},
    {"doctor", "Find what is wrong on this node, and say how to correct it", define_doctor_command},
    {"wait", "Wait until the daemon is ready and peers are connected", define_wait_command},
    {"send", "Send files and directories to a peer's inbox directory", define_send_command},
    {"bulk", "List, retry or purge the messages in the store", define_bulk_command},
    {"init", "Create a key and a configuration for this node", define_init_command},
    {"fleet", "Create every node's key and configuration from one fleet file", define_fleet_command},
    {"ca", "Create an authority, and sign or revoke certificates", define_ca_command},
    {"policy", "Give a signed policy to the daemon", define_policy_command},
    {"check", "Validate a configuration", define_check_command},
    {"genkey", "Print a new private key", define_genkey_command},
    {"pubkey", "Read a private key from standard input and print its public key", define_pubkey_command},
    {"completion", "Print the completion script for bash or zsh", define_completion_command},
};

Result<int> run_action(const CommandAction& action, CommandContext& context) try {
  auto result = action(context);
  if (result && !context.streams.output.flush()) return make_error("cannot write to standard output");
  return result;
} catch (const Json::exception& error) {
  return make_error("unexpected answer from the daemon ({}); use the same version of kestrel and kestreld",
                    error.what());
} catch (const std::filesystem::filesystem_error& error) {
  return make_error("{:?}: {}", error.path1().string(), error.code().message());
}

void report_error(const CommandContext& context, const std::string& message) {
  if (context.is_json) context.print_result({{"error", message}}, "");
  std::istringstream lines(message);
  for (std::string line; std::getline(lines, line);) context.streams.error << escape_text(line) << '\n';
}

}  // namespace

int run_program(std::vector<std::string> arguments, const Streams& streams) {
  CommandContext context(streams);
  CLI::App program("Inspects and controls kestreld, which bonds a vehicle's links.", "kestrel");
  program.fallthrough();  // A subcommand inherits this, so the global options may follow it.
  program.set_version_flag("--version", "kestrel " KESTREL_VERSION);
  program
      .add_option("--socket", context.socket_path,
                  fmt::format("The daemon's control_socket (default {})", kDefaultControlSocket))
      ->type_name("PATH")
      ->envname("KESTREL_SOCKET");
  program.add_flag("--json", context.is_json, "Print JSON, one value on each line");
  std::map<const CLI::App*, CommandAction> actions;
  for (const CommandEntry& entry : kCommands) {
    CLI::App* command = program.add_subcommand(entry.name, entry.description);
    actions[command] = entry.define_command(*command);
  }
  program.require_subcommand(0, 1);

  try {
    parse_arguments(program, std::move(arguments));
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) return program.exit(error, streams.output, streams.error);
    report_error(context, fmt::format("{}; run with --help for the usage", error.what()));
    return kExitUsage;
  }
  if (program.get_subcommands().empty()) {
    streams.error << program.help();
    return kExitUsage;
  }
  const auto result = run_action(actions.at(program.get_subcommands().front()), context);
  if (!result) report_error(context, result.error().message);
  return result.value_or(kExitFailure);
}

}  // namespace kestrel
