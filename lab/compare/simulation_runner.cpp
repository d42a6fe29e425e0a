#include "compare/simulation_runner.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "base/file_descriptor.hpp"
#include "lab/command_line.hpp"
#include "lab/incident.hpp"

namespace kestrel::lab {
namespace {

// A file without a name, which a child process opens through /proc.
class MemoryFile {
 public:
  MemoryFile() : descriptor_(check_system_call(memfd_create("kestrel-lab", MFD_CLOEXEC), "memfd_create")) {}

  [[nodiscard]] std::string get_path() const {
    return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_.get_number());
  }

 private:
  FileDescriptor descriptor_;
};

// Returns the wait status.
Result<int> run_process(std::vector<std::string> arguments, const std::string& error_path) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, error_path.c_str(), O_WRONLY, 0);
  pid_t process_id = 0;
  const int error = posix_spawn(&process_id, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_error("cannot run {}: {}", arguments[0], std::strerror(error));
  int status = 0;
  check_system_call(waitpid(process_id, &status, 0), "waitpid");
  return status;
}

RunResult read_result(const nlohmann::json& report) {
  RunResult result;
  for (const auto& [name, value] : report.at("metrics").items()) {
    if (value.is_number()) result.metrics[name] = value;
  }
  for (const nlohmann::json& check : report.at("checks")) {
    result.bounded_metrics.push_back(check.at("metric"));
    if (check.at("passed") == false) result.failed_metrics.push_back(check.at("metric"));
  }
  return result;
}

}  // namespace

Result<SimulationRunner> SimulationRunner::create(const std::string& program, std::vector<std::string> options,
                                                  const std::filesystem::path& cache_directory) {
  SimulationRunner runner;
  runner.program_ = program;
  runner.options_ = std::move(options);
  runner.cache_directory_ = cache_directory;
  if (cache_directory.empty()) return runner;
  const Result<std::string> contents = read_text_file(program);
  if (!contents) return tl::unexpected(contents.error());
  runner.program_hash_ = std::hash<std::string>()(*contents);
  std::filesystem::create_directories(cache_directory);
  return runner;
}

// Returns the JSON report, which is empty after a crash. An incident is passed as a file, because the two programs
// might draw different ones.
Result<std::string> SimulationRunner::run_program(const std::string& name, const std::string& text,
                                                  std::uint64_t seed) const {
  const MemoryFile incident_file;
  const MemoryFile report_file;
  const MemoryFile error_file;
  const bool is_incident = find_incident_family(name) != nullptr;
  if (const Result<> result = write_text_file(incident_file.get_path(), text); !result) {
    return tl::unexpected(result.error());
  }
  std::vector<std::string> arguments = {program_,
                                        "simulate",
                                        is_incident ? incident_file.get_path() : name,
                                        "--seed",
                                        std::to_string(seed),
                                        "--json",
                                        report_file.get_path()};
  arguments.insert(arguments.end(), options_.begin(), options_.end());
  const Result<int> status = run_process(std::move(arguments), error_file.get_path());
  if (!status) return tl::unexpected(status.error());
  std::string report = read_text_file(report_file.get_path()).value_or("");
  if (WIFEXITED(*status) && WEXITSTATUS(*status) < kExitSetupError && !report.empty()) return report;
  const std::string errors = read_text_file(error_file.get_path()).value_or("");
  if (WIFEXITED(*status) && WEXITSTATUS(*status) == kExitSetupError) {
    return make_error("{} failed on {} with seed {}: {}", program_, name, seed, errors);
  }
  fmt::print(stderr, "{} crashed on {} with seed {}, wait status {}\n{}", program_, name, seed, *status, errors);
  return std::string();
}

Result<RunResult> SimulationRunner::run_simulation(const std::string& name, std::uint64_t seed) const {
  const Result<std::string> text = read_scenario_text(name, seed);
  if (!text) return tl::unexpected(text.error());
  const std::size_t input_hash =
      std::hash<std::string>()(fmt::format("{}\n{}\n{}\n{}", fmt::join(options_, "\n"), name, seed, *text));
  const std::string cache_path = cache_directory_ / fmt::format("{:016x}-{:016x}.json", program_hash_, input_hash);
  if (!cache_directory_.empty()) {
    const auto report = nlohmann::json::parse(read_text_file(cache_path).value_or(""), nullptr, false);
    if (!report.is_discarded()) return read_result(report);
  }
  const Result<std::string> output = run_program(name, *text, seed);
  if (!output) return tl::unexpected(output.error());
  if (output->empty()) return RunResult{{{kSimulatorCrashMetric, 1}}, {}, {kSimulatorCrashMetric}};
  nlohmann::json report = nlohmann::json::parse(*output);
  if (!cache_directory_.empty()) {
    for (const char* key : {"series", "events", "incidents"}) report.erase(key);
    if (const Result<> result = write_text_file(cache_path, report.dump()); !result) {
      return tl::unexpected(result.error());
    }
  }
  return read_result(report);
}

}  // namespace kestrel::lab
