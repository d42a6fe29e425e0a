// kestrel-lab: runs scenarios in virtual time or on real daemons in network namespaces.
#include "compare/commands.hpp"
#include "lab/command_line.hpp"
#include "namespaces/commands.hpp"
#include "simulator/commands.hpp"

int main(int argument_count, char** arguments) try {
  using namespace kestrel::lab;
  CLI::App application("Runs Kestrel over emulated links and checks its promises.", "kestrel-lab");
  application.require_subcommand(1);
  int exit_status = kExitPassed;
  add_simulate_command(application, exit_status);
  add_sweep_command(application, exit_status);
  add_compare_command(application, exit_status);
  add_generator_commands(application);
  add_namespace_commands(application, exit_status);
  try {
    application.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return application.exit(error) == 0 ? kExitPassed : kExitSetupError;
  }
  return exit_status;
} catch (const std::exception& error) {
  return kestrel::lab::report_setup_error({error.what()});
}
