#include <unistd.h>

#include "base/file_output.hpp"
#include "cli/command.hpp"
#include "config/fleet.hpp"
#include "config/sections.hpp"
#include "config/text_file.hpp"
#include "config/values.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

struct InitOptions {
  std::string name;
  std::string address;
  std::vector<std::string> interfaces;
  std::string directory = std::filesystem::path(kDefaultConfigPath).parent_path();
};

constexpr std::string_view kExampleTables = R"(
# [[link]]
# name = "radio"
# type = "serial"
# device = "/dev/ttyUSB0"
# baud = 115200

# Append the [[peer]] table that `kestrel init` printed on each other node.
)";

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

std::string format_config(const InitOptions& options) {
  std::string text = fmt::format(
      "[node]\nname = {}\nprivate_key_file = \"{}\"\naddress = {}\n# dashboard = \"127.0.0.1:7471\"\n"
      "# certificate_file = \"node.crt\"\n# authority_files = [\"ca.crt\"]\n",
      quote_toml_string(options.name), kPrivateKeyFileName, quote_toml_string(options.address));
  if (options.interfaces.empty()) text += "\n[[link]]\nname = \"udp\"\ntype = \"udp\"\n";
  for (const std::string& interface : options.interfaces) {
    text += fmt::format("\n[[link]]\nname = {0}\ntype = \"udp\"\ninterface = {0}\n", quote_toml_string(interface));
  }
  return text.append(kExampleTables);
}

std::string format_peer_table(const Config& config, const std::string& public_key) {
  return fmt::format(
      "[[peer]]\nname = {}\npublic_key = \"{}\"\nallowed_ips = [\"{}\"]\n# paths = [{{ link = {}, endpoint = "
      "\"THIS_HOST:{}\" }}]",
      quote_toml_string(config.engine.name), public_key, format_address(config.node.addresses[0].address),
      quote_toml_string(config.links[0].name), kDefaultUdpPort);
}

Result<int> create_config(CommandContext& context, const InitOptions& options) {
  const auto config_path = options.directory / std::filesystem::path(kDefaultConfigPath).filename();
  const auto key_path = std::filesystem::path(options.directory) / kPrivateKeyFileName;
  if (std::filesystem::exists(config_path)) {
    return make_error("{:?} exists; edit it, or pass another --directory", config_path.string());
  }
  const bool has_key = std::filesystem::exists(key_path);
  SystemRandom random;
  const auto key = has_key ? read_key_file(key_path) : generate_private_key(random);
  if (!key) return tl::unexpected(key.error());
  const std::string text = format_config(options);
  const auto config = TomlDocument::parse(text, config_path).and_then([&](TomlDocument document) {
    return read_config(document, *key);
  });
  if (!config) {
    return make_error("nothing was written, because the configuration would be invalid:\n{}", config.error().message);
  }

  Result<> result =
      has_key ? Result<>() : write_file(key_path, encode_key(*key) + "\n", kPrivateFileMode, ExistingFile::kFail);
  if (result) result = write_file(config_path, text, kPublicFileMode, ExistingFile::kFail);
  return result.map([&] {
    const std::string public_key = encode_key(derive_public_key(*key));
    const std::string peer_table = format_peer_table(*config, public_key);
    context.print_result(
        {{"config_file", config_path.string()}, {"public_key", public_key}, {"peer_table", peer_table}},
        fmt::format(
            "# Wrote {:?}. Append this table to the configuration of each other node,\n"
            "# and set `paths` on at least one side of each pair. Or pass this public key to `kestrel ca sign`.\n{}",
            config_path.string(), peer_table));
    return 0;
  });
}

}  // namespace

CommandAction define_init_command(CLI::App& command) {
  const auto options = std::make_shared<InitOptions>(InitOptions{.name = get_host_name()});
  command.add_option("--address", options->address, "This node's overlay address, such as 10.99.0.7/16")
      ->type_name("PREFIX")
      ->required();
  command.add_option("--name", options->name, "This node's name (default: the host name)")->type_name("NAME");
  command
      .add_option("--interface", options->interfaces,
                  "Add a UDP link on each of these interfaces (default: one link on all)")
      ->type_name("NAME");
  command.add_option("--directory", options->directory, "Where to write; an existing key is kept")
      ->type_name("PATH")
      ->capture_default_str();
  return [options](CommandContext& context) { return create_config(context, *options); };
}

}  // namespace kestrel
