#include "engine/node/node_context.hpp"

#include "crypto/keys.hpp"

namespace kestrel {

NodeContext::NodeContext(const EngineSettings& initial_settings, EngineOutput& engine_output, ChannelHandler* channel,
                         DeliveryHandler& delivery, RandomSource& random_source, TimePoint start_time, ShardId shard)
    : settings(initial_settings),
      output(engine_output),
      channel_handler(channel),
      delivery_handler(delivery),
      random(random_source),
      jitter(random_source.draw_integer()),
      shards(shard, engine_output),
      sessions(
          settings.private_key, random_source, shard, [this](const Key& key) { return directory.find_peer(key); },
          start_time),
      now(start_time) {}

void NodeContext::log_event(std::string_view message) {
  if (log_pacer_.try_add_bytes(1, now)) output.log_event(message);
}

}  // namespace kestrel
