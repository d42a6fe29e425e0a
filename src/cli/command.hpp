// Subcommands. To add one, write NAME_command.cpp, declare its function here and list it in program.cpp.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/context.hpp"
#include "cli/text.hpp"

namespace kestrel {

// Returns the exit status. The program prints an error, and exits with kExitFailure.
using CommandAction = std::function<Result<int>(CommandContext&)>;

// Declares the options on `command`, and returns the action that runs after they are parsed. An option with the type
// name "PEER" or "LINK" gets shell completion from the daemon, and one with "a|b" from that list.
using CommandDefinition = CommandAction(CLI::App& command);

CommandDefinition define_bulk_command;
CommandDefinition define_ca_command;
CommandDefinition define_check_command;
CommandDefinition define_completion_command;
CommandDefinition define_doctor_command;
CommandDefinition define_events_command;
CommandDefinition define_fleet_command;
CommandDefinition define_genkey_command;
CommandDefinition define_init_command;
CommandDefinition define_ping_command;
CommandDefinition define_policy_command;
CommandDefinition define_pubkey_command;
CommandDefinition define_send_command;
CommandDefinition define_status_command;
CommandDefinition define_video_command;
CommandDefinition define_wait_command;

inline CLI::Option* add_seconds_option(CLI::App& command, const std::string& name, double& seconds,
                                       const std::string& description) {
  const auto check_range = [](const std::string& text) {
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= 0.01 && value <= 86400 ? "" : "must be a number of seconds from 0.01 to 86400";
  };
  return command.add_option(name, seconds, description)
      ->type_name("SECONDS")
      ->capture_default_str()
      ->check(check_range);
}

inline CLI::Option* add_duration_option(CLI::App& command, const std::string& name, std::string& value,
                                        const std::string& description) {
  return command.add_option(name, value, description)->type_name("DURATION")->check([](const std::string& text) {
    return parse_duration(text) ? "" : "must be whole numbers with the units s, m, h or d, such as 1h30m";
  });
}

inline CLI::Option* add_choice_option(CLI::App& command, const std::string& name, std::string& value,
                                      const std::vector<std::string>& choices, const std::string& description) {
  return command.add_option(name, value, description)
      ->type_name(CLI::detail::join(choices, "|"))
      ->capture_default_str()
      ->check(CLI::IsMember(choices).description(""));
}

}  // namespace kestrel
