// A peer's fleet messages, and the files of the fleet directory.
#include "../tests/fleet/memory_storage.hpp"
#include "engine/engine.hpp"
#include "fleet/fleet_node.hpp"
#include "fuzz_target.hpp"

namespace kestrel {
namespace {

class CheckedOutput final : public FleetOutput {
  void send_message(const std::string& /*peer*/, Bytes message) override {
    KESTREL_CHECK(message.size() <= kMaxMessageSize && parse_fleet_message(message));
  }
  Result<std::shared_ptr<const Roster>> parse_roster(std::string /*text*/, const Key& /*operator_key*/) override {
    return make_error("not signed");
  }
  void apply_roster(std::shared_ptr<const Roster> /*roster*/) override { KESTREL_CHECK(false); }
  void apply_controls(const FleetControls& controls) override {
    KESTREL_CHECK(controls.video_weight >= kMinVideoWeight && controls.video_weight <= kMaxVideoWeight);
  }
};

}  // namespace

void run_input(ByteView input) {
  ByteReader reader(input);
  MemoryStorage storage;
  for (const char* name : {"priorities", "metered-bytes", "events.jsonl"}) {
    storage.files[name] = to_text(read_chunk(reader));
  }
  CheckedOutput output;
  FleetSample sample{{.name = "a", .links = {{.name = "b", .is_metered = true}}}};
  for (const char* name : {"b", "c"}) {
    sample.engine.peers.push_back({.name = name, .is_connected = true, .paths = {{.link_name = "b"}}});
  }
  FleetNode node({.name = "a", .operator_key = Key{}, .is_watching = true}, output, storage, sample.time, 0);
  while (reader.get_remaining_size() > 0) {
    const std::uint8_t flags = reader.read_byte();
    PeerStatus& peer = sample.engine.peers[flags & 1];
    node.handle_message(peer.name, read_chunk(reader));
    peer.is_connected = (flags & 2) == 0;
    sample.time += (flags >> 2) * 100ms;
    node.add_sample(sample);
  }
  node.stop();
}

}  // namespace kestrel
