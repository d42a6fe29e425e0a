// The subcommands that act on a running fleet.
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <toml++/toml.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <sstream>

#include "lab/command_line.hpp"
#include "namespaces/commands.hpp"
#include "namespaces/control_socket.hpp"
#include "namespaces/daemon_process.hpp"

namespace kestrel::lab::namespaces {
namespace {

struct Arguments {
  std::string lab_name;
  std::string action;
  std::string medium;
  std::string direction;
  std::vector<std::string> nodes;
  std::vector<std::string> peers;
  std::vector<std::string> assignments;
  bool wipes_state = false;
  bool prints_json = false;
};

// Returns the keys of one [[event]] table.
std::string format_event(const Arguments& arguments) {
  toml::table event{{"action", arguments.action}};
  if (!arguments.medium.empty()) event.insert("medium", arguments.medium);
  if (!arguments.direction.empty()) event.insert("direction", arguments.direction);
  if (arguments.wipes_state) event.insert("wipe", true);
  for (const auto& [key, names] : {std::pair{"nodes", &arguments.nodes}, std::pair{"peers", &arguments.peers}}) {
    toml::array list;
    for (const std::string& name : *names) list.push_back(name);
    if (!list.empty()) event.insert(key, std::move(list));
  }
  for (const std::string& assignment : arguments.assignments) {
    const std::size_t separator = assignment.find('=');
    const char* end = assignment.data() + assignment.size();
    double value = 0;
    const auto result = std::from_chars(assignment.data() + (separator + 1), end, value);
    if (separator == std::string::npos || result.ec != std::errc() || result.ptr != end) {
      throw std::runtime_error(fmt::format("'{}' is not KEY=NUMBER, such as loss=0.3", assignment));
    }
    event.insert_or_assign(assignment.substr(0, separator), value);
  }
  std::ostringstream text;
  text << event;
  return text.str();
}

int send_event(const Arguments& arguments) {
  ControlClient(arguments.lab_name).send_request({{"command", "event"}, {"text", format_event(arguments)}});
  return kExitPassed;
}

int print_nodes(const Arguments& arguments) {
  const nlohmann::json nodes = ControlClient(arguments.lab_name).send_request({{"command", "nodes"}});
  if (arguments.prints_json) {
    fmt::print("{}\n", nodes.dump(2));
    return kExitPassed;
  }
  for (const nlohmann::json& node : nodes) {
    fmt::print("{:16} {:15} {:18} {:8} {}\n", node.value("name", ""), node.value("ipv4_address", ""),
               node.value("ipv6_address", ""), node.value("state", ""), node.value("log_file", ""));
  }
  return kExitPassed;
}

[[noreturn]] void execute_on_node(const Arguments& arguments, std::vector<std::string> words) {
  if (words.size() > 1 && words[1] == "--") words.erase(words.begin() + 1);
  if (words.size() < 2) throw std::runtime_error("exec requires NODE and COMMAND");
  ControlClient client(arguments.lab_name);
  const nlohmann::json node = client.send_request({{"command", "locate"}, {"node", words.front()}});
  const std::string path =
      fmt::format("/proc/{}/fd/{}", client.get_server_process_id(), node.at("namespace_descriptor").get<int>());
  const FileDescriptor network_namespace =
      own_descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open the node's network namespace");
  check_system_call(setns(network_namespace.get_number(), CLONE_NEWNET), "enter the node's network namespace");

  // Only this command and its children see the replaced file.
  check_system_call(unshare(CLONE_NEWNS), "create a mount namespace");
  check_system_call(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), "stop mount propagation");
  const std::string hosts_file = node.at("hosts_file");
  check_system_call(mount(hosts_file.c_str(), "/etc/hosts", nullptr, MS_BIND, nullptr), "mount /etc/hosts");

  const char* search_path = std::getenv("PATH");
  setenv("PATH", fmt::format("{}:{}", node.value("bin_directory", ""), search_path ? search_path : "/usr/bin").c_str(),
         1);
  setenv("KESTREL_SOCKET", node.value("control_socket", "").c_str(), 1);
  setenv("KESTREL_CONFIG", node.value("config_file", "").c_str(), 1);
  execute_command({words.begin() + 1, words.end()});
}

int stop_fleet(const Arguments& arguments) {
  ControlClient client(arguments.lab_name);
  const FileDescriptor process =
      own_descriptor(static_cast<int>(syscall(SYS_pidfd_open, client.get_server_process_id(), 0)), "pidfd_open");
  const nlohmann::json response = client.send_request({{"command", "down"}});
  pollfd exit_event{.fd = process.get_number(), .events = POLLIN};
  check_system_call(poll(&exit_event, 1, -1), "wait for the fleet's exit");
  fmt::print("{}", response.value("text", ""));
  return response.at("has_passed").get<bool>() ? kExitPassed : kExitFailed;
}

}  // namespace

void add_control_commands(CLI::App& application, int& exit_status) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* description, std::function<int()> body) -> CLI::App& {
    CLI::App& command = *application.add_subcommand(name, description)->group("Commands for a fleet that is up");
    add_name_option(command, arguments->lab_name);
    set_command_body(command, exit_status, std::move(body));
    return command;
  };
  const auto add_event_command = [&](const char* name, const char* action, const char* description) -> CLI::App& {
    return add_command(name, description, [arguments, action] {
      if (action != nullptr) arguments->action = action;
      return send_event(*arguments);
    });
  };
  const auto add_list_option = [](CLI::App& command, const char* name, std::vector<std::string>& names) {
    command.add_option(name, names, "Nodes or groups, separated by commas")->delimiter(',')->allow_extra_args(false);
  };
  const auto add_link_command = [&](const char* name, const char* action, const char* description) -> CLI::App& {
    CLI::App& command = add_event_command(name, action, description);
    command.add_option("MEDIUM", arguments->medium)->required();
    add_list_option(command, "--nodes", arguments->nodes);
    return command;
  };
  const auto add_node_command = [&](const char* action, const char* description) -> CLI::App& {
    CLI::App& command = add_event_command(action, action, description);
    command.add_option("NODE", arguments->nodes, "Nodes or groups")->required();
    return command;
  };

  add_command("nodes", "List the nodes, their addresses and their logs", [arguments] {
    return print_nodes(*arguments);
  }).add_flag("--json", arguments->prints_json, "Print JSON");

  CLI::App& exec =
      add_command("exec", "Run a command on a node: exec NODE COMMAND...", [arguments, &application]() -> int {
        execute_on_node(*arguments, application.get_subcommand("exec")->remaining());
      });
  exec.prefix_command();

  add_link_command("set", "set", "Change a medium: set lte loss=0.3 rate_kbit=500")
      .add_option("ASSIGNMENT", arguments->assignments, "KEY=NUMBER")
      ->required();
  add_link_command("cut", "down", "Silently drop everything on a medium")
      .add_option("--direction", arguments->direction, "tx or rx; default: both");
  add_link_command("restore", "up", "Undo cut")
      .add_option("--direction", arguments->direction, "tx or rx; default: both");
  add_link_command("unplug", "unplug", "Remove the interface or the serial device of a medium");
  add_link_command("plug", "plug", "Undo unplug");
  add_node_command("kill", "Send SIGKILL to daemons");
  add_node_command("start", "Start killed daemons")
      .add_flag("--wipe", arguments->wipes_state, "Empty their disks first");
  add_node_command("pause", "Send SIGSTOP to daemons");
  add_node_command("resume", "Send SIGCONT to daemons");

  CLI::App& event = add_event_command("event", nullptr, "Apply any other action of a scenario file");
  event.add_option("ACTION", arguments->action)->required();
  event.add_option("ASSIGNMENT", arguments->assignments, "KEY=NUMBER");
  event.add_option("--medium", arguments->medium);
  event.add_option("--direction", arguments->direction, "tx or rx; default: both");
  add_list_option(event, "--nodes", arguments->nodes);
  add_list_option(event, "--peers", arguments->peers);

  add_command("down", "Stop the fleet and remove its files", [arguments] { return stop_fleet(*arguments); });
}

}  // namespace kestrel::lab::namespaces
