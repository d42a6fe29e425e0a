// Runs `kestrel-lab simulate` in a child process, so that any build can be compared and a crash costs one run.
#pragma once

#include <filesystem>

#include "base/result.hpp"
#include "lab/report.hpp"

namespace kestrel::lab {

struct RunResult {
  Metrics metrics;
  std::vector<std::string> bounded_metrics;  // Those that the scenario's [expect] names.
  std::vector<std::string> failed_metrics;   // With a missed bound or a safety count above 0.
};

// The metric that a run whose simulator was killed by a signal has instead of all others.
inline constexpr const char* kSimulatorCrashMetric = "lab.crash_count";

// One build with one set of options.
class SimulationRunner {
 public:
  // If `cache_directory` is not empty, results are kept there under a hash of the program, options, scenario and seed.
  static Result<SimulationRunner> create(const std::string& program, std::vector<std::string> options,
                                         const std::filesystem::path& cache_directory);

  // `name` is a path or a family of incidents. Fails if the program rejects the scenario or the options. Thread-safe.
  [[nodiscard]] Result<RunResult> run_simulation(const std::string& name, std::uint64_t seed) const;

 private:
  SimulationRunner() = default;

  [[nodiscard]] Result<std::string> run_program(const std::string& name, const std::string& text,
                                                std::uint64_t seed) const;

  std::string program_;
  std::vector<std::string> options_;
  std::filesystem::path cache_directory_;
  std::size_t program_hash_ = 0;
};

}  // namespace kestrel::lab
