// Configuration and fleet files. A configuration that loads must start an engine.
#include "../tests/support/temporary_directory.hpp"
#include "config/config.hpp"
#include "config/fleet.hpp"
#include "crypto/keys.hpp"
#include "engine/engine.hpp"
#include "fuzz_target.hpp"

namespace kestrel {
namespace {

class NullOutput final : public EngineOutput {
  void send_datagram(LinkId /*link*/, const Endpoint& /*destination*/, ByteView /*datagram*/,
                     TrafficClass /*traffic_class*/) override {}
  bool send_serial_frame(LinkId /*link*/, ByteView /*frame*/) override { return true; }
  void deliver_packet(ByteView /*packet*/, TimePoint /*expiry_time*/) override {}
};

}  // namespace

void run_input(ByteView input) {
  static TemporaryDirectory directory;
  SeededRandom random(1);
  const std::string key_path = directory.write_file(kPrivateKeyFileName, encode_key(generate_private_key(random)));
  std::filesystem::permissions(key_path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  const std::string text(input.begin(), input.end());
  decode_key(text);
  static_cast<void>(generate_fleet(
      directory.write_file("fleet.toml", text),
      [&](const std::string&, const std::optional<Key>&) -> Result<Key> { return generate_private_key(random); }));
  // TOML forbids a second value for a key, so the input cannot name another private key to read.
  if (text.find("_file") != std::string::npos) return;
  const Result<Config> config =
      load_config(directory.write_file("kestrel.toml", "[node]\nprivate_key_file = 'private.key'\n" + text));
  KESTREL_CHECK(config || !config.error().message.empty());
  if (!config) return;
  NullOutput output;
  Engine engine(config->engine, output, nullptr, random, TimePoint{});
  for (const LinkConfig& link : config->links) {
    engine.set_link_state(engine.find_link(link.name).value(), true, 1500, TimePoint{});
  }
  engine.process_timeouts(TimePoint{1s});
}

}  // namespace kestrel
