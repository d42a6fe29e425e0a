#include "cli/command.hpp"
#include "crypto/keys.hpp"

namespace kestrel {

CommandAction define_check_command(CLI::App& command) {
  const auto path = std::make_shared<std::string>(kDefaultConfigPath);
  command.add_option("FILE", *path, "The configuration")->capture_default_str()->envname("KESTREL_CONFIG");
  return [path](CommandContext& context) {
    return load_config(*path).map([&](const Config& config) {
      const EngineSettings& engine = config.engine;
      const std::string public_key = encode_key(derive_public_key(engine.private_key));
      context.print_result(
          {{"name", engine.name},
           {"public_key", public_key},
           {"link_count", engine.links.size()},
           {"peer_count", engine.peers.size()},
           {"rule_count", engine.rules.size()}},
          fmt::format("valid: node {} with {}, {} and {}; public key {}", escape_text(engine.name),
                      format_count(engine.links.size(), "link"), format_count(engine.peers.size(), "peer"),
                      format_count(engine.rules.size(), "rule"), public_key));
      return 0;
    });
  };
}

}  // namespace kestrel
