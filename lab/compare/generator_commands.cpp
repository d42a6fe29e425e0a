#include "compare/commands.hpp"
#include "lab/incident.hpp"
#include "lab/trace_generator.hpp"

namespace kestrel::lab {
namespace {

struct GeneratorOptions {
  std::string name;
  std::uint64_t seed = 1;
  double rate_kbit = 10'000;
};

}  // namespace

void add_generator_commands(CLI::App& application) {
  const auto options = std::make_shared<GeneratorOptions>();
  std::vector<std::string> family_names;
  std::string footer = "Families:\n";
  for (const IncidentFamily& family : list_incident_families()) {
    family_names.emplace_back(family.name);
    footer += fmt::format("  {:<14}{}\n", family.name, family.description);
  }
  CLI::App& incident = *application.add_subcommand("incident", "Print a randomly drawn scenario file")->footer(footer);
  incident.add_option("FAMILY", options->name)->required()->check(CLI::IsMember(family_names));
  incident.add_option("--seed", options->seed, "Selects the incident")->capture_default_str();
  incident.callback(
      [options] { fmt::print("{}", draw_incident(*find_incident_family(options->name), options->seed)); });

  CLI::App& trace = *application.add_subcommand("trace", "Print a generated rate trace");
  trace.add_option("MODEL", options->name)
      ->required()
      ->check(CLI::IsMember(std::vector<std::string>(kTraceModelNames.begin(), kTraceModelNames.end())));
  trace.add_option("--seed", options->seed, "Selects the trace")->capture_default_str();
  trace.add_option("--rate", options->rate_kbit, "The mean in kbit/s")
      ->check(CLI::Range(1.0, 1e7))
      ->capture_default_str();
  trace.callback([options] {
    const auto model =
        static_cast<TraceModel>(std::ranges::find(kTraceModelNames, options->name) - kTraceModelNames.begin());
    const Random random(options->seed, SeedDomain::kTraceModel, {});
    fmt::print("{}", format_link_trace(generate_rate_trace(model, options->rate_kbit, random)));
  });
}

}  // namespace kestrel::lab
