// `kestrel-lab run` and `kestrel-lab up`.
#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "lab/command_line.hpp"
#include "lab/scenario_parser.hpp"
#include "namespaces/commands.hpp"
#include "namespaces/control_socket.hpp"
#include "namespaces/fleet.hpp"
#include "namespaces/sandbox.hpp"
#include "namespaces/scheduling.hpp"

namespace kestrel::lab::namespaces {
namespace {

constexpr int kExitInterrupted = 130;

struct Arguments {
  ScenarioOptions scenario;
  ReportOptions report;
  FleetOptions fleet;
  std::string work_directory = "/var/tmp";
  std::string extra_config_path;
  std::string dashboard_node;
  std::string unplug_mode = "delete";
  std::string lab_name;
  bool is_quiet = false;
  bool polls_when_idle = false;
  bool stays_in_foreground = false;
};

void print_status(const std::string& line) { std::fprintf(stderr, "%s\n", line.c_str()); }

NodeIndex find_node(const Scenario& scenario, const std::string& name) {
  const auto node = std::ranges::find(scenario.nodes, name, &NodeSpec::name);
  if (node == scenario.nodes.end()) {
    throw std::runtime_error(
        fmt::format("the scenario has no node named '{}'; its first node is '{}'", name, scenario.nodes.front().name));
  }
  return node - scenario.nodes.begin();
}

// Validates the arguments and completes Arguments::fleet.
Topology prepare_topology(Arguments& arguments) {
  const Scenario scenario = get_or_throw(load_scenario(arguments.scenario));
  if (scenario.tuning) throw std::runtime_error("[tuning] applies only to simulations: daemons run the default values");
  Topology topology = build_topology(scenario);
  check_lab_requirements();
  FleetOptions& options = arguments.fleet;
  options.bin_directory = options.bin_directory.empty() ? get_program_directory() : absolute(options.bin_directory);
  if (!options.output_directory.empty()) options.output_directory = absolute(options.output_directory);
  if (!exists(options.bin_directory / "kestreld")) {
    throw std::runtime_error(
        fmt::format("{} has no kestreld; build it, or pass --bin-directory", options.bin_directory.native()));
  }
  if (!arguments.dashboard_node.empty()) {
    options.dashboard_node = find_node(topology.scenario, arguments.dashboard_node);
  }
  options.unplug_mode = arguments.unplug_mode == "down" ? UnplugMode::kDown : UnplugMode::kDelete;
  if (!arguments.extra_config_path.empty()) {
    std::ifstream file(arguments.extra_config_path);
    options.extra_config.assign(std::istreambuf_iterator<char>(file), {});
  }
  return topology;
}

void start_fleet(Fleet& fleet, const Arguments& arguments) {
  if (arguments.polls_when_idle) start_idle_polling();
  raise_thread_priority();
  if (!arguments.is_quiet) print_status(fmt::format("Starting {} daemons", fleet.get_topology().nodes.size()));
  fleet.start_fleet();
  if (const auto endpoint = fleet.get_dashboard_endpoint()) {
    print_status(fmt::format("Dashboard of {}: http://{}/", arguments.dashboard_node, format_endpoint(*endpoint)));
  }
}

int run_scenario(const Topology& topology, const Arguments& arguments, const std::filesystem::path& work_directory) {
  Fleet fleet(topology, arguments.fleet, work_directory);
  start_fleet(fleet, arguments);
  RealTimeExperiment& experiment = fleet.get_experiment();
  LabTime progress_time = 1s;
  const bool is_finished = fleet.run_until([&] {
    if (!arguments.is_quiet && experiment.read_clock() > progress_time) {
      print_status(experiment.advance_experiment().format_progress());
      progress_time += 1s;
    }
    return experiment.advance_experiment().is_finished();
  });
  if (is_finished) return publish_report(topology.scenario, fleet.stop_fleet(), arguments.report);
  print_status("Interrupted");
  return kExitInterrupted;
}

nlohmann::json list_nodes(const Fleet& fleet) {
  constexpr std::array<std::string_view, 3> kStateNames = {"stopped", "starting", "ready"};
  const Topology& topology = fleet.get_topology();
  nlohmann::json nodes = nlohmann::json::array();
  for (NodeIndex node = 0; node < topology.nodes.size(); ++node) {
    const Host& host = fleet.get_host(node);
    nodes.push_back({{"name", topology.scenario.nodes[node].name},
                     {"ipv4_address", format_address(topology.nodes[node].overlay_address)},
                     {"ipv6_address", format_address(get_ipv6_address(topology.nodes[node]))},
                     {"state", kStateNames[to_index(host.get_state())]},
                     {"log_file", host.get_paths().get_log_file()}});
  }
  return nodes;
}

// NODE resolves to IPv4 only, because many programs prefer IPv6 when they send but listen on IPv4. NODE.ipv6 is the
// other overlay address.
void write_hosts_file(const Fleet& fleet, const std::filesystem::path& path) {
  std::string text = "127.0.0.1 localhost\n::1 localhost\n";
  for (const nlohmann::json& node : list_nodes(fleet)) {
    text += fmt::format("{1} {0}\n{2} {0}.ipv6\n", node.value("name", ""), node.value("ipv4_address", ""),
                        node.value("ipv6_address", ""));
  }
  get_or_throw(write_text_file(path, text));
}

nlohmann::json stop_and_report(Fleet& fleet, bool has_traffic) {
  const Scenario& scenario = fleet.get_topology().scenario;
  const bool is_finished = has_traffic && fleet.get_experiment().advance_experiment().is_finished();
  const Report report = fleet.stop_fleet();
  if (is_finished) {
    return {{"text", format_text_report(scenario, report)},
            {"has_passed", has_passed(evaluate_report(scenario, report))}};
  }
  // The checkers cannot judge packets and messages that are still in transit.
  std::string text = has_traffic ? "The scenario had not finished, so there is no report.\n" : "";
  const bool has_crashed = report.metrics.at("daemon.crash_count") > 0;
  for (const std::string& incident : report.incidents) text += has_crashed ? incident + "\n" : "";
  return {{"text", text}, {"has_passed", !has_crashed}};
}

int serve_fleet(const Topology& topology, const Arguments& arguments, const std::filesystem::path& work_directory) {
  ControlServer server(arguments.lab_name);
  Fleet fleet(topology, arguments.fleet, work_directory);
  const std::filesystem::path hosts_file = work_directory / ".hosts";
  write_hosts_file(fleet, hosts_file);
  start_fleet(fleet, arguments);
  if (fleet.is_interrupted()) return kExitInterrupted;

  std::shared_ptr<FileDescriptor> stopping_client;
  server.serve_requests(fleet.get_reactor(), [&](const nlohmann::json& request, const auto& client) {
    const std::string command = request.at("command");
    if (command == "down") {
      stopping_client = client;
    } else if (command == "event") {
      const EventSpec event = get_or_throw(parse_event(request.at("text").get<std::string>(), topology.scenario));
      fleet.get_experiment().advance_experiment().apply_event(event);
      send_response(*client, nlohmann::json::object());
    } else if (command == "locate") {
      const Host& host = fleet.get_host(find_node(topology.scenario, request.at("node")));
      send_response(*client, {{"namespace_descriptor", host.get_namespace().get_number()},
                              {"hosts_file", hosts_file},
                              {"bin_directory", arguments.fleet.bin_directory},
                              {"config_file", host.get_paths().get_config_file()},
                              {"control_socket", host.get_paths().get_control_socket()}});
    } else {
      send_response(*client, list_nodes(fleet));
    }
  });
  print_status(
      fmt::format("The fleet is up. Try 'kestrel-lab exec {} kestrel status'; stop it with 'kestrel-lab down'.",
                  topology.scenario.nodes.back().name));
  // A zero byte tells the waiting parent that the fleet is up. The write fails if the parent was interrupted.
  if (!arguments.stays_in_foreground && write(STDERR_FILENO, "", 1) < 0) return kExitInterrupted;

  if (!fleet.run_until([&] { return stopping_client != nullptr; })) return kExitInterrupted;
  const nlohmann::json response = stop_and_report(fleet, arguments.fleet.has_traffic);
  send_response(*stopping_client, response);
  return kExitPassed;
}

// Returns nothing in a detached child. In the parent, it relays the child's output until a zero byte arrives or the
// child exits, and returns the exit status.
std::optional<int> detach_process() {
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor reader(ends[0]);
  FileDescriptor writer(ends[1]);
  if (check_system_call(fork(), "fork") == 0) {
    setsid();
    const FileDescriptor null_device = own_descriptor(open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null");
    dup2(null_device.get_number(), STDIN_FILENO);
    dup2(null_device.get_number(), STDOUT_FILENO);
    dup2(writer.get_number(), STDERR_FILENO);
    return std::nullopt;
  }
  writer = {};
  for (char character = 0; read(reader.get_number(), &character, 1) == 1; std::fputc(character, stderr)) {
    if (character == '\0') return kExitPassed;
  }
  return kExitSetupError;
}

void add_fleet_options(CLI::App& command, Arguments& arguments) {
  add_scenario_options(command, arguments.scenario);
  command.add_option("--bin-directory", arguments.fleet.bin_directory,
                     "Where kestreld is; default: beside kestrel-lab");
  command.add_option("--output-directory", arguments.fleet.output_directory, "Keep each node's configuration and log");
  command.add_option("--work-directory", arguments.work_directory, "Where the nodes' temporary disks are")
      ->capture_default_str();
  command.add_option("--extra-config", arguments.extra_config_path, "A file to append to every node's configuration")
      ->check(CLI::ExistingFile);
  command.add_option("--dashboard", arguments.dashboard_node, "Forward this node's dashboard to a loopback port");
  command.add_option("--dashboard-port", arguments.fleet.dashboard_port, "That port; default: any free port");
  command.add_option("--unplug", arguments.unplug_mode, "What an unplug event does to an interface")
      ->check(CLI::IsMember({"delete", "down"}))
      ->capture_default_str();
  command
      .add_option("--io-threads", arguments.fleet.io_thread_count,
                  "Threads that move packets; default: a third of the CPUs above 16 nodes, else 0")
      ->check(CLI::Range(0, 256));
  // Gains punctual timers in a virtual machine, whose halted CPUs wake slowly. Off by default because it keeps every
  // CPU busy. Turn it on for measurements; see journal/namespace-lab.md.
  command.add_flag("--idle-polling", arguments.polls_when_idle, "Keep every CPU awake with a lowest-priority loop");
  command.add_flag("--quiet", arguments.is_quiet, "Print no progress");
}

}  // namespace

void add_fleet_commands(CLI::App& application, int& exit_status) {
  const auto run_arguments = std::make_shared<Arguments>();
  CLI::App& run = *application.add_subcommand("run", "Run a scenario with real daemons in network namespaces");
  add_fleet_options(run, *run_arguments);
  add_report_options(run, run_arguments->report);
  set_command_body(run, exit_status, [arguments = run_arguments]() -> int {
    const Topology topology = prepare_topology(*arguments);
    run_in_sandbox(arguments->work_directory,
                   [&](const auto& directory) { return run_scenario(topology, *arguments, directory); });
  });

  const auto up_arguments = std::make_shared<Arguments>();
  up_arguments->fleet.has_traffic = false;
  CLI::App& up = *application.add_subcommand("up", "Start a scenario's fleet and leave it running");
  add_fleet_options(up, *up_arguments);
  add_name_option(up, up_arguments->lab_name);
  up.add_flag("--traffic", up_arguments->fleet.has_traffic, "Also run the scenario's flows and events");
  up.add_flag("--foreground", up_arguments->stays_in_foreground, "Do not detach; Ctrl-C stops the fleet");
  set_command_body(up, exit_status, [arguments = up_arguments]() -> int {
    const Topology topology = prepare_topology(*arguments);
    if (!arguments->stays_in_foreground) {
      if (const std::optional<int> status = detach_process()) return *status;
    }
    run_in_sandbox(arguments->work_directory,
                   [&](const auto& directory) { return serve_fleet(topology, *arguments, directory); });
  });
}

}  // namespace kestrel::lab::namespaces
