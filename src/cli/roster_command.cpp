#include "base/file_output.hpp"
#include "cli/command.hpp"
#include "config/fleet.hpp"
#include "config/text_file.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

namespace filesystem = std::filesystem;

Result<int> join_fleet(const CommandContext& context, const filesystem::path& roster_path,
                       const filesystem::path& directory) {
  const Result<RosterPointer> roster = load_roster(roster_path, std::nullopt);
  if (!roster) return tl::unexpected(roster.error());
  const Result<Key> public_key = read_key_file(directory / kPrivateKeyFileName).map(derive_public_key);
  if (!public_key) return make_error("{}; create it with `kestrel genkey`", public_key.error().message);
  const RosterNode* node = (*roster)->find_node(*public_key);
  if (node == nullptr) {
    return make_error("roster version {} {} this node's public key {}; give the operator {} for the fleet file",
                      (*roster)->version, (*roster)->revoked_keys.contains(*public_key) ? "revokes" : "does not list",
                      encode_key(*public_key),
                      (*roster)->revoked_keys.contains(*public_key) ? "a new one" : "that key");
  }
  const filesystem::path config_path = directory / filesystem::path(kDefaultConfigPath).filename();
  if (filesystem::exists(config_path) && !read_text_file(config_path).value_or("").starts_with(kGeneratedHeader)) {
    return make_error("{:?} was not generated from a roster; move it away, or add a [roster] table to it",
                      config_path.string());
  }
  const std::string operator_key = encode_key((*roster)->operator_key);
  return write_file(directory / kRosterFileName, (*roster)->text, kPublicFileMode, ExistingFile::kReplace)
      .and_then([&] { return generate_node_config(**roster, *node); })
      .and_then([&](const std::string& text) {
        return write_file(config_path, text, kPublicFileMode, ExistingFile::kReplace);
      })
      .map([&] {
        context.print_result(
            {{"name", node->name}, {"config", config_path.string()}, {"operator_key", operator_key}},
            fmt::format("wrote {:?} for {}\nit trusts operator_key {}; compare that with the operator's, then start "
                        "kestreld",
                        config_path.string(), escape_text(node->name), operator_key));
        return 0;
      });
}

Result<int> apply_roster_file(CommandContext& context, const filesystem::path& roster_path) {
  return read_text_file(roster_path, 2 * kMaxRosterSize)
      .and_then([&](const std::string& text) {
        return context.get_client().send_request({"PUT", "/v1/roster", {}, Bytes(text.begin(), text.end())});
      })
      .and_then(parse_json_response)
      .map([&](const Json& result) {
        context.print_result(result, fmt::format("roster version {} is in force here, and spreads to the other nodes",
                                                 result.at("version").dump()));
        return 0;
      });
}

}  // namespace

CommandAction define_roster_command(CLI::App& command) {
  struct Options {
    std::string path;
    std::string directory = filesystem::path(kDefaultConfigPath).parent_path();
  };
  const auto options = std::make_shared<Options>();
  command.require_subcommand(1);
  CLI::App* apply = command.add_subcommand("apply", "Give a new roster to this node, which passes it to all others");
  CLI::App* join = command.add_subcommand("join", "Write this node's configuration from its private key and a roster");
  for (CLI::App* action : {apply, join}) {
    action->add_option("FILE", options->path, "The roster.toml that `kestrel fleet` wrote")->required();
  }
  join->add_option("--directory", options->directory, "Holds private.key, and receives the configuration")
      ->type_name("PATH")
      ->capture_default_str();
  return [options, apply](CommandContext& context) {
    return apply->parsed() ? apply_roster_file(context, options->path)
                           : join_fleet(context, options->path, options->directory);
  };
}

}  // namespace kestrel
