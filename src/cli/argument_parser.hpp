// Parses a command line with CLI11, which by itself alters some arguments.
#pragma once

#include <CLI/CLI.hpp>

namespace kestrel {

// Every value reaches its option unchanged, and everything after "--" is positional. `arguments` excludes the program's
// name. Throws CLI::ParseError.
void parse_arguments(CLI::App& program, std::vector<std::string> arguments);

}  // namespace kestrel
