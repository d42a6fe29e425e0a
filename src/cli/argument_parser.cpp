// CLI11 takes "[a,b]" for a list, "++" for the end of a subcommand, and after "--" can return to the parent's options.
// A marker hides such an argument's form from it, and is removed before any validator or option sees the value.
#include "cli/argument_parser.hpp"

namespace kestrel {
namespace {

constexpr char kMarker = '\0';  // No argument can contain it.

std::string remove_markers(std::string text) {
  std::erase(text, kMarker);
  return text;
}

void add_marker_removal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) option->transform(remove_markers);
  for (CLI::App* subcommand : command.get_subcommands({})) add_marker_removal(*subcommand);
}

}  // namespace

void parse_arguments(CLI::App& program, std::vector<std::string> arguments) {
  std::vector<std::string> marked_arguments;
  for (bool is_positional = false; std::string & argument : arguments) {
    if (is_positional) {
      marked_arguments.push_back(kMarker + argument);
    } else if (argument == "--") {
      is_positional = true;
    } else {
      if (argument == "++" || argument.ends_with(']')) argument += kMarker;
      marked_arguments.push_back(std::move(argument));
    }
  }
  add_marker_removal(program);
  std::ranges::reverse(marked_arguments);  // CLI11 consumes them from the back.
  try {
    program.parse(marked_arguments);
  } catch (const CLI::ExtrasError&) {
    std::vector<std::string> extra_arguments = program.remaining(true);
    std::ranges::transform(extra_arguments, extra_arguments.begin(), remove_markers);
    throw CLI::ExtrasError(extra_arguments);
  }
}

}  // namespace kestrel
