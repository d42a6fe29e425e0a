// Passes work to the shard that owns a peer. Shards share no state.
#pragma once

#include "engine/engine.hpp"

namespace kestrel {

class Discovery;
class GroupReceiver;
class GroupService;
class MemberFanOut;
class NeighborTable;
class RelayService;
class SessionAgent;

// The components of the shard on which a task runs.
struct ShardComponents {
  Node& node;
  RelayService& relays;
  NeighborTable& neighbors;
  SessionAgent& group_agent;
  MemberFanOut& member_fan_out;
  GroupReceiver& group_receiver;
  GroupService& groups;
  Discovery* discovery;  // Null on a node without a certificate.
};

// The receiver of a task may already have newer settings, so the task must check that its peer and its link still
// exist.
class ShardRouter : public ShardId {
 public:
  ShardRouter(ShardId id, EngineOutput& output) : ShardId(id), output_(output) {}

  void post_task(std::size_t shard, ShardTask task) const { output_.post_shard_task(shard, std::move(task)); }
  void post_to_owner(PeerId peer, ShardTask task) const { post_task(get_owner(peer), std::move(task)); }
  // Runs `task` at once if this is the primary shard.
  void run_on_primary(ShardTask task) const {
    index == kPrimaryShard ? task.run(*components) : post_task(kPrimaryShard, std::move(task));
  }
  void post_to_others(const ShardTask& task) const {
    for (std::size_t shard = 0; shard < count; ++shard) {
      if (shard != index) post_task(shard, task);
    }
  }

  std::optional<ShardComponents> components;  // Of this shard.

 private:
  EngineOutput& output_;
};

}  // namespace kestrel
