#include "cli/command.hpp"
#include "cli/diagnosis.hpp"
#include "cli/directory_diagnosis.hpp"

namespace kestrel {
namespace {

Findings collect_findings(CommandContext& context, const std::string& config_path) {
  Findings findings;
  const auto add_findings = [&](const Findings& more) { findings.insert(findings.end(), more.begin(), more.end()); };
  const auto config = load_config(config_path);
  std::optional<DaemonProcess> process;
  if (config) {
    findings.push_back({"configuration", "ok", fmt::format("{:?} is valid", config_path)});
    if (config->engine.certificate) findings.push_back(diagnose_certificate(config->engine));
    add_findings(diagnose_endpoints(*config));
    if (context.socket_path.empty()) context.socket_path = config->node.control_socket;
    process = find_daemon_process(context.socket_path);
    findings.push_back(diagnose_key_file(config->node.private_key_file, process));
    add_findings(diagnose_host(*config, "/proc/sys"));
  } else {
    std::istringstream lines(config.error().message);
    for (std::string line; std::getline(lines, line);) findings.push_back({"configuration", "failing", line});
    findings.back().remedy =
        "correct the file, or pass the daemon's file as `kestrel doctor FILE`; `kestrel init` creates one";
  }

  const auto status = context.get_client().request_json("GET", "/v1/status");
  if (!status) {
    findings.push_back(
        {"daemon", "failing", status.error().message, "if it exits at once, `journalctl -u kestrel` shows why"});
    return findings;
  }
  if (config) {
    add_findings(diagnose_routes(remove_inactive_peers(*config, *status)));
    if (process) {
      add_findings(diagnose_directories(*config, *process));
    }
  }
  add_findings(diagnose_daemon(*status, config ? &*config : nullptr));
  return findings;
}

}  // namespace

CommandAction define_doctor_command(CLI::App& command) {
  const auto path = std::make_shared<std::string>(kDefaultConfigPath);
  command.add_option("FILE", *path, "The daemon's configuration")->capture_default_str()->envname("KESTREL_CONFIG");
  return [path](CommandContext& context) -> Result<int> {
    const Findings findings = collect_findings(context, *path);
    Json list = Json::array();
    std::vector<Row> rows;
    for (const Finding& finding : findings) {
      list.push_back({{"check", finding.check},
                      {"state", finding.state},
                      {"message", finding.message},
                      {"remedy", finding.remedy}});
      rows.push_back({{finding.state, get_state_style(finding.state)}, finding.check, finding.message});
      if (!finding.remedy.empty()) rows.push_back({"", "", "remedy: " + finding.remedy});
    }
    const std::size_t failure_count = std::ranges::count(findings, "failing", &Finding::state);
    const std::size_t warning_count = std::ranges::count(findings, "warning", &Finding::state);
    context.print_result({{"findings", list}},
                         fmt::format("{}\n{}, {}", format_table(rows, context.uses_color()),
                                     format_count(failure_count, "failure"), format_count(warning_count, "warning")));
    return failure_count > 0 ? kExitFailure : 0;
  };
}

}  // namespace kestrel
