#include "cli/command.hpp"
#include "cli/fleet_directory.hpp"

namespace kestrel {
namespace {

namespace filesystem = std::filesystem;

constexpr std::string_view kOperatorKeyFileName = "operator.key";

void print_summary(const CommandContext& context, const filesystem::path& directory, const GeneratedFleet& fleet,
                   const FleetChanges& changes, const RosterPointer& previous_roster) {
  const Roster& roster = *fleet.roster;
  std::string text =
      fmt::format("{} in {:?}\nroster version {}, signed by operator_key {}", format_count(roster.nodes.size(), "node"),
                  directory.string(), roster.version, encode_key(roster.operator_key));
  const auto add_line = [&](std::string_view label, const std::vector<std::string>& names) {
    if (!names.empty()) text += fmt::format("\n{}: {}", label, escape_text(format_names(names, 20)));
  };
  add_line("new keys", changes.new_keys);
  add_line("changed; copy each node's directory to its /etc/kestrel and reload kestreld", changes.changed_configs);
  add_line("not in the fleet file, so revoked for good", changes.revoked_nodes);
  if (previous_roster && previous_roster != fleet.roster) {
    text += fmt::format("\nthe roster changed; on any one node, run: kestrel roster apply {:?}",
                        (directory / kRosterFileName).string());
  }
  for (const std::string& warning : fleet.warnings) text += "\nwarning: " + escape_text(warning);
  context.print_result({{"node_count", roster.nodes.size()},
                        {"roster_version", roster.version},
                        {"operator_key", encode_key(roster.operator_key)},
                        {"new_keys", changes.new_keys},
                        {"changed", changes.changed_configs},
                        {"revoked", changes.revoked_nodes},
                        {"warnings", fleet.warnings}},
                       text);
}

Result<int> write_fleet(const CommandContext& context, const filesystem::path& fleet_path,
                        const filesystem::path& directory, const filesystem::path& operator_key_path) {
  FleetDirectory output(directory);
  const Result<FleetSigner> signer = output.create_signer(operator_key_path);
  if (!signer) return tl::unexpected(signer.error());
  const Result<GeneratedFleet> fleet = generate_fleet(fleet_path, *signer);
  if (!fleet) return tl::unexpected(fleet.error());
  return output.write_fleet(*fleet).map([&](const FleetChanges& changes) {
    print_summary(context, directory, *fleet, changes, signer->previous_roster);
    return 0;
  });
}

}  // namespace

CommandAction define_fleet_command(CLI::App& command) {
  struct Options {
    std::string path;
    std::string directory;
    std::string operator_key_path;
  };
  const auto options = std::make_shared<Options>();
  command.add_option("FILE", options->path, "The fleet file")->required();
  command
      .add_option(
          "-o,--output", options->directory,
          "Holds the roster and a directory for each node; existing keys are kept (default: nodes/ beside FILE)")
      ->type_name("PATH");
  command
      .add_option("--operator-key", options->operator_key_path,
                  "Signs the roster; the first run creates it (default: operator.key in the output directory)")
      ->type_name("PATH");
  return [options](CommandContext& context) {
    const filesystem::path path = options->path;
    const auto directory =
        options->directory.empty() ? path.parent_path() / "nodes" : filesystem::path(options->directory);
    return write_fleet(context, path, directory,
                       options->operator_key_path.empty() ? directory / kOperatorKeyFileName
                                                          : filesystem::path(options->operator_key_path));
  };
}

}  // namespace kestrel
