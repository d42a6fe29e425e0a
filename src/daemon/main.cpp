// kestreld: the command line, and the settings of the whole process.
#include <malloc.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <future>

#include "config/config.hpp"
#include "daemon/daemon.hpp"
#include "daemon/tun_routes.hpp"

namespace {

constexpr std::size_t kLogQueueLength = 1024;
constexpr std::chrono::milliseconds kLogFlushTimeout{500};
constexpr int kMmapThreshold = 512 << 10;

// If stderr blocks, the oldest messages are dropped and no other thread waits.
void start_logging() {
  spdlog::init_thread_pool(kLogQueueLength, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_st>("kestreld"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
}

// Writes the queued messages and joins the logging thread. The logger must outlive that thread, or ThreadSanitizer,
// which cannot see the reference counts in an uninstrumented libspdlog, reports its destruction as a race.
void stop_logging() {
  const std::shared_ptr<spdlog::logger> logger = spdlog::default_logger();
  spdlog::shutdown();
}

// Otherwise every arena that once held a large bulk message, and every thread's stack, keeps megabytes resident.
void limit_resident_memory() {
  mallopt(M_MMAP_THRESHOLD, kMmapThreshold);
  mallopt(M_TRIM_THRESHOLD, 2 * kMmapThreshold);
  prctl(PR_SET_THP_DISABLE, 1UL, 0UL, 0UL, 0UL);
}

kestrel::Result<> create_interface(const std::string& config_path) {
  return kestrel::load_config(config_path)
      .and_then([&](const kestrel::Config& config) { return kestrel::open_tunnel(config, config_path); })
      .map([](const auto& /*device*/) {});
}

int run_program(int argument_count, char** arguments) {
  kestrel::block_control_signals();
  CLI::App application("Bonds this node's links into one tunnel to its peers. SIGHUP reloads the configuration.");
  std::string config_path(kestrel::kDefaultConfigPath);
  application.add_option("-c,--config", config_path, "The configuration file")
      ->type_name("FILE")
      ->capture_default_str();
  CLI::Option* create_option =
      application.add_flag("--create-interface")
          ->description("Create the tunnel's interface and routes, which drop traffic until the daemon runs, and exit");
  const CLI::Option* remove_option =
      application.add_flag("--remove-interface")
          ->description("Remove the interface, routes and filter that a stopped daemon left, and exit")
          ->excludes(create_option);
  application.set_version_flag("--version", "kestreld " KESTREL_VERSION);
  CLI11_PARSE(application, argument_count, arguments);

  limit_resident_memory();
  start_logging();
  const kestrel::Result<> result = *create_option   ? create_interface(config_path)
                                   : *remove_option ? kestrel::remove_stopped_tunnel(config_path)
                                                    : kestrel::run_daemon(config_path);
  if (!result) spdlog::error("{}", result.error().message);
  const int exit_status = result ? EXIT_SUCCESS : EXIT_FAILURE;
  // A blocked stderr must not prevent the exit.
  const std::future<void> flush = std::async(std::launch::async, stop_logging);
  if (flush.wait_for(kLogFlushTimeout) == std::future_status::timeout) std::_Exit(exit_status);
  return exit_status;
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    return run_program(argument_count, arguments);
  } catch (const std::exception& exception) {
    std::fprintf(stderr, "kestreld: %s\n", exception.what());
    return EXIT_FAILURE;
  }
}
