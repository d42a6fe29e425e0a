#include "cli/command.hpp"
#include "cli/diagnosis.hpp"
#include "config/fleet.hpp"
#include "config/topology_checker.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

// The keys are not written anywhere.
Result<int> check_fleet_file(const CommandContext& context, const std::string& path) {
  SystemRandom random;
  const auto make_key = [&](const std::string&, const std::optional<Key>& listed_key) {
    return listed_key.value_or(derive_public_key(generate_private_key(random)));
  };
  return generate_fleet(path, make_key).map([&](const GeneratedFleet& fleet) {
    context.print_result(
        {{"node_count", fleet.configs.size()}, {"warnings", fleet.warnings}},
        "valid: fleet of " + format_count(fleet.configs.size(), "node") + format_warnings(fleet.warnings));
    return 0;
  });
}

Result<int> check_configs(const CommandContext& context, const std::vector<std::string>& paths) {
  TopologyChecker checker(list_local_prefixes());
  std::vector<std::pair<Json, std::string>> results;
  std::vector<std::string> warnings;
  for (const std::string& path : paths) {
    const Result<Config> config = load_config(path);
    if (!config) return tl::unexpected(config.error());
    const EngineSettings& engine = config->engine;
    const Key public_key = derive_public_key(engine.private_key);
    checker.add_node(*config, public_key);
    results.emplace_back(
        Json{{"name", engine.name},
             {"public_key", encode_key(public_key)},
             {"link_count", engine.links.size()},
             {"peer_count", engine.peers.size()},
             {"rule_count", engine.rules.size()}},
        fmt::format("valid: node {} with {}, {} and {}; public key {}", escape_text(engine.name),
                    format_count(engine.links.size(), "link"), format_count(engine.peers.size(), "peer"),
                    format_count(engine.rules.size(), "rule"), encode_key(public_key)));
    if (!engine.certificate) continue;
    if (const Finding finding = diagnose_certificate(engine); finding.remedy.empty()) {
      results.back().second += "; " + finding.message;
    } else {
      warnings.push_back(finding.message + "; " + finding.remedy);
    }
  }
  auto& [last_value, last_text] = results.back();
  std::ranges::move(checker.list_warnings(), std::back_inserter(warnings));
  const std::vector<std::string> unchecked_peers = checker.list_unchecked_peers();
  last_value["warnings"] = warnings;
  last_value["peers_without_path"] = unchecked_peers;
  last_text += format_warnings(warnings);
  if (!unchecked_peers.empty()) {
    last_text += fmt::format(
        "\nnote: no path leads to {}, so each connects only if it has a path to this node or a relay; pass their "
        "files too, to check that",
        escape_text(format_names(unchecked_peers)));
  }
  for (const auto& [value, text] : results) context.print_result(value, text);
  return 0;
}

}  // namespace

CommandAction define_check_command(CLI::App& command) {
  const auto paths = std::make_shared<std::vector<std::string>>(1, std::string(kDefaultConfigPath));
  command.add_option("FILE", *paths, "A fleet file, or the configurations of one or more nodes")
      ->default_str(std::string(kDefaultConfigPath))
      ->envname("KESTREL_CONFIG");
  return [paths](CommandContext& context) {
    return paths->size() == 1 && is_fleet_file(paths->front()) ? check_fleet_file(context, paths->front())
                                                               : check_configs(context, *paths);
  };
}

}  // namespace kestrel
