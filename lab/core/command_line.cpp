#include "lab/command_line.hpp"

#include <CLI/CLI.hpp>

#include "lab/incident.hpp"
#include "lab/scenario_parser.hpp"

namespace kestrel::lab {

void add_scenario_options(CLI::App& command, ScenarioOptions& options) {
  command.add_option("FILE", options.path, "The scenario, or a family of incidents from which --seed draws one")
      ->required();
  command.add_option("--seed", options.seed, "Replace the scenario's seed");
  command.add_option("--duration", options.duration_s, "Replace the scenario's duration_s");
  command.add_option("--set", options.overrides, "Change a key, as in medium.mesh.loss=0.2; may be repeated")
      ->allow_extra_args(false);
}

void add_report_options(CLI::App& command, ReportOptions& options) {
  command.add_option("--json", options.json_path, "Write the report to this file as JSON");
  command.add_option("--html", options.html_path, "Write the report to this file as a page with plots");
  command.add_flag("--timeline", options.prints_timeline, "Print load, queues and delivery for each second");
}

Result<std::string> read_scenario_text(const std::string& name, std::uint64_t seed) {
  const IncidentFamily* family = find_incident_family(name);
  return family != nullptr ? draw_incident(*family, seed) : read_text_file(name);
}

Result<Scenario> load_scenario(const ScenarioOptions& options) {
  const Result<std::string> text = read_scenario_text(options.path, options.seed.value_or(1));
  if (!text) return tl::unexpected(text.error());
  std::vector<std::string> overrides = options.overrides;
  if (options.seed) overrides.push_back(fmt::format("seed={}", *options.seed));
  if (options.duration_s) overrides.push_back(fmt::format("duration_s={}", *options.duration_s));
  return parse_scenario(*text, options.path, overrides);
}

int publish_report(const Scenario& scenario, const Report& report, const ReportOptions& options) {
  if (options.prints_timeline) fmt::print("{}\n", format_timeline(report));
  fmt::print("{}", format_text_report(scenario, report));
  for (const auto& [path, format_report] :
       {std::pair(options.json_path, &format_json_report), std::pair(options.html_path, &format_html_report)}) {
    if (path.empty()) continue;
    const Result<> result = write_text_file(path, format_report(scenario, report));
    if (!result) return report_setup_error(result.error());
  }
  return has_passed(evaluate_report(scenario, report)) ? kExitPassed : kExitFailed;
}

int report_setup_error(const Error& error) {
  fmt::print(stderr, "kestrel-lab: {}\n", error.message);
  return kExitSetupError;
}

}  // namespace kestrel::lab
