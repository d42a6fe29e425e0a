// The options and the exit statuses that the lab's commands share.
#pragma once

#include "base/result.hpp"
#include "lab/report.hpp"
#include "lab/text_file.hpp"

namespace CLI {
class App;
}

namespace kestrel::lab {

inline constexpr int kExitPassed = 0;
inline constexpr int kExitFailed = 1;
inline constexpr int kExitSetupError = 2;

struct ScenarioOptions {
  std::string path;
  std::optional<std::uint64_t> seed;
  std::optional<double> duration_s;
  std::vector<std::string> overrides;
};

struct ReportOptions {
  std::string json_path;
  std::string html_path;
  bool prints_timeline = false;
};

// Adds FILE, --seed, --duration and --set.
void add_scenario_options(CLI::App& command, ScenarioOptions& options);
// Adds --json, --html and --timeline.
void add_report_options(CLI::App& command, ReportOptions& options);

// `name` is a family of incidents, or else a path.
Result<std::string> read_scenario_text(const std::string& name, std::uint64_t seed);
Result<Scenario> load_scenario(const ScenarioOptions& options);

// Prints the report, writes the requested files, and returns the exit status.
int publish_report(const Scenario& scenario, const Report& report, const ReportOptions& options);
// Prints `error` to stderr and returns kExitSetupError.
int report_setup_error(const Error& error);

}  // namespace kestrel::lab
