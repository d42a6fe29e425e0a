// The subcommands of kestrel-lab for results over many seeds. The one that runs stores its status in `exit_status`.
#pragma once

#include <CLI/CLI.hpp>

namespace kestrel::lab {

void add_compare_command(CLI::App& application, int& exit_status);
// `incident` and `trace`, which print generated inputs.
void add_generator_commands(CLI::App& application);

}  // namespace kestrel::lab
