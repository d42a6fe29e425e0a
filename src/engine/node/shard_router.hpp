// Passes work to the shard that owns a peer. Shards share no state.
#pragma once

#include "engine/engine.hpp"

namespace kestrel {

class Discovery;
class GroupReceiver;
class GroupSender;
class MemberTable;
class NeighborTable;
class RelayService;

// The components of the shard on which a task runs.
struct ShardComponents {
  Node& node;
  RelayService& relays;
  NeighborTable& neighbors;
  MemberTable& group_members;
  GroupSender& group_sender;
  GroupReceiver& group_receiver;
  Discovery* discovery;  // Null on a node without a certificate.
};

// The receiver of a task may already have newer settings, so the task must check that its peer and its link still
// exist.
class ShardRouter : public ShardId {
 public:
  ShardRouter(ShardId id, EngineOutput& output) : ShardId(id), output_(output) {}

  void post_task(std::size_t shard, ShardTask task) const { output_.post_shard_task(shard, std::move(task)); }
  void post_to_owner(PeerId peer, ShardTask task) const { post_task(get_owner(peer), std::move(task)); }
  void post_to_others(const ShardTask& task) const {
    for (std::size_t shard = 0; shard < count; ++shard) {
      if (shard != index) post_task(shard, task);
    }
  }

 private:
  EngineOutput& output_;
};

}  // namespace kestrel
