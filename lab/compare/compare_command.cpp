// Simulates scenarios and incidents on many seeds, for one build or for a pair of builds or option sets.
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "compare/commands.hpp"
#include "compare/floors.hpp"
#include "lab/command_line.hpp"
#include "lab/cpu_count.hpp"
#include "lab/incident.hpp"

namespace kestrel::lab {
namespace {

// Seeds from this one on are for reported results. Nothing is tuned on them.
constexpr std::uint64_t kFirstReportSeed = 1'000'001;
constexpr std::size_t kMaxSeedCount = kFirstReportSeed - 1;
constexpr const char* kOwnProgram = "/proc/self/exe";

struct CompareOptions {
  std::vector<std::string> names;
  std::size_t seed_count = 10;
  std::uint64_t first_seed = 1;
  bool uses_report_seeds = false;
  std::optional<double> duration_s;
  std::vector<std::string> overrides;
  std::string baseline_program;
  std::vector<std::string> baseline_overrides;
  std::vector<std::pair<std::string, double>> tolerances;
  std::vector<std::string> metrics;
  unsigned job_count = 1;
  std::string cache_directory;
  std::string json_path;
  std::string floors_path;
  bool updates_floors = false;
};

// The first is the candidate, and the second, if there is one, the baseline.
Result<std::vector<SimulationRunner>> create_runners(const CompareOptions& options) {
  const bool has_baseline = !options.baseline_program.empty() || !options.baseline_overrides.empty();
  std::vector<SimulationRunner> runners;
  for (const bool is_baseline : {false, true}) {
    if (is_baseline && !has_baseline) break;
    std::vector<std::string> arguments;
    const auto add_arguments = [&](const char* option, const std::vector<std::string>& values) {
      for (const std::string& value : values) arguments.insert(arguments.end(), {option, value});
    };
    if (options.duration_s) add_arguments("--duration", {fmt::format("{}", *options.duration_s)});
    add_arguments("--set", options.overrides);
    if (is_baseline) add_arguments("--set", options.baseline_overrides);
    const bool is_other_program = is_baseline && !options.baseline_program.empty();
    Result<SimulationRunner> runner = SimulationRunner::create(
        is_other_program ? options.baseline_program : kOwnProgram, std::move(arguments), options.cache_directory);
    if (!runner) return tl::unexpected(runner.error());
    runners.push_back(std::move(*runner));
  }
  return runners;
}

std::vector<std::string> expand_names(const std::vector<std::string>& names) {
  std::vector<std::string> expanded;
  for (const std::string& name : names) {
    if (name != "incidents") {
      expanded.push_back(name);
      continue;
    }
    for (const IncidentFamily& family : list_incident_families()) {
      if (!family.is_large) expanded.emplace_back(family.name);
    }
  }
  return expanded;
}

// Prints the table of each case as soon as its runs are complete. After an error no further run starts.
Result<std::vector<CaseResults>> run_cases(const CompareOptions& options, const std::vector<SimulationRunner>& runners,
                                           Floors& floors) {
  const std::vector<std::string> names = expand_names(options.names);
  const std::uint64_t first_seed = options.first_seed + (options.uses_report_seeds ? kFirstReportSeed - 1 : 0);
  std::vector<std::packaged_task<Result<RunResult>()>> tasks;
  std::vector<std::future<Result<RunResult>>> futures;
  for (const std::string& name : names) {
    for (std::uint64_t seed = first_seed; seed < first_seed + options.seed_count; ++seed) {
      for (const SimulationRunner& runner : runners) {
        futures.push_back(tasks.emplace_back([&, seed] { return runner.run_simulation(name, seed); }).get_future());
      }
    }
  }
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> workers(options.job_count);
  for (std::jthread& worker : workers) {
    worker = std::jthread([&](const std::stop_token& stop_token) {
      for (std::size_t index = next_index++; index < tasks.size() && !stop_token.stop_requested();
           index = next_index++) {
        tasks[index]();
      }
    });
  }
  std::vector<CaseResults> cases;
  auto future = futures.begin();
  for (const std::string& name : names) {
    CaseResults& results = cases.emplace_back(CaseResults{std::filesystem::path(name).stem(), first_seed});
    for (std::size_t index = 0; index < options.seed_count * runners.size(); ++index) {
      Result<RunResult> run = future++->get();
      if (!run) {
        next_index = tasks.size();
        return tl::unexpected(run.error());
      }
      (index % runners.size() == 0 ? results.candidate : results.baseline).push_back(std::move(*run));
    }
    for (const auto& [metric, tolerance] : options.tolerances) check_regression(metric, tolerance, results);
    if (options.updates_floors) update_floors(results, floors);
    apply_floors(floors, results);
    fmt::print("{}\n", format_comparison(results, options.metrics));
    std::fflush(stdout);
  }
  return cases;
}

std::string format_json_results(const std::vector<CaseResults>& cases) {
  nlohmann::json document = nlohmann::json::array();
  for (const CaseResults& results : cases) {
    for (const auto& [side, runs] : {std::pair("candidate", &results.candidate), {"baseline", &results.baseline}}) {
      std::uint64_t seed = results.first_seed;
      for (const RunResult& run : *runs) {
        document.push_back({{"name", results.name},
                            {"side", side},
                            {"seed", seed++},
                            {"failed", run.failed_metrics},
                            {"metrics", run.metrics}});
      }
    }
  }
  return document.dump() + '\n';
}

Result<Floors> load_floors(const std::string& path) {
  if (path.empty()) return Floors();
  return read_text_file(path).and_then(parse_floors).map_error([&](const Error& error) {
    return Error{fmt::format("--floors {}: {}", path, error.message)};
  });
}

int run_compare_command(const CompareOptions& options) {
  Result<Floors> floors = load_floors(options.floors_path);
  if (!floors) return report_setup_error(floors.error());
  const Result<std::vector<SimulationRunner>> runners = create_runners(options);
  if (!runners) return report_setup_error(runners.error());
  const Result<std::vector<CaseResults>> cases = run_cases(options, *runners, *floors);
  if (!cases) return report_setup_error(cases.error());
  bool has_failure = false;
  for (const CaseResults& results : *cases) {
    fmt::print("{}", format_verdict(results));
    for (const RunResult& run : results.candidate) has_failure |= !run.failed_metrics.empty();
  }
  if (!options.json_path.empty()) {
    const Result<> result = write_text_file(options.json_path, format_json_results(*cases));
    if (!result) return report_setup_error(result.error());
  }
  if (options.updates_floors) {
    const Result<> result = write_text_file(options.floors_path, format_floors(*floors));
    if (!result) return report_setup_error(result.error());
  }
  return has_failure ? kExitFailed : kExitPassed;
}

}  // namespace

void add_compare_command(CLI::App& application, int& exit_status) {
  const auto options = std::make_shared<CompareOptions>();
  options->job_count = count_allowed_cpus();
  CLI::App& command =
      *application.add_subcommand("compare", "Simulate many seeds, beside another build or other options");
  const auto add_list = [&](const char* name, std::vector<std::string>& values, const char* description) {
    return command.add_option(name, values, description)->allow_extra_args(false);
  };
  command.add_option("NAME", options->names, "Scenario files, families of incidents, or `incidents` for all families")
      ->required();
  command.add_option("--seeds", options->seed_count, "The number of seeds")
      ->check(CLI::Range(std::size_t{1}, kMaxSeedCount))
      ->capture_default_str();
  command.add_option("--first-seed", options->first_seed, "The first of them")->capture_default_str();
  command.add_flag("--report", options->uses_report_seeds, "Add 1000000 to each seed; tune on the others only");
  command.add_option("--duration", options->duration_s, "Replace each scenario's duration_s");
  add_list("--set", options->overrides, "Change a key of each scenario, on both sides");
  command.add_option("--baseline", options->baseline_program, "Another build of kestrel-lab to compare with")
      ->check(CLI::ExistingFile);
  add_list("--baseline-set", options->baseline_overrides, "Like --set, for the baseline only");
  command
      .add_option("--tolerance", options->tolerances,
                  "METRIC=VALUE: fail a run that is this much worse than the baseline")
      ->delimiter('=')
      ->allow_extra_args(false);
  add_list("--metrics", options->metrics, "The rows of each table; default: the main and the bounded ones")
      ->delimiter(',');
  command.add_option("--jobs", options->job_count, "Simulations to run at once")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command.add_option("--cache", options->cache_directory, "Keep results in this directory, and reuse them");
  command.add_option("--json", options->json_path, "Write every run's metrics to this file");
  CLI::Option* floors =
      command.add_option("--floors", options->floors_path, "A file of accepted values for missed bounds");
  command.add_flag("--update-floors", options->updates_floors, "Rewrite the floors of these cases")->needs(floors);
  command.callback([options, &exit_status] { exit_status = run_compare_command(*options); });
}

}  // namespace kestrel::lab
