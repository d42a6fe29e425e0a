// Answers the peers from memory while the store cannot even be read, so that a peer whose inbox waits for this node's
// watermarks can open it. It sends no message and grants no credit.
#pragma once

#include <map>
#include <set>

#include "bulk/channel_buffers.hpp"
#include "bulk/core.hpp"

namespace kestrel {

struct EpochWatermarks {
  EpochFrame frame;
  std::vector<SequenceRange> released_ranges;
  std::uint64_t undelivered_count = 0;
};

// What an outbox announced at its last commit.
struct OutboxWatermarks {
  std::map<std::uint64_t, EpochWatermarks> epochs;  // By id.
  std::uint64_t sent_number = 0;                    // At least that of any SyncReplyFrame.
};

class WatermarkResponder {
 public:
  WatermarkResponder(ChannelBuffers& buffers, const BulkEnvironment& environment)
      : buffers_(buffers), environment_(environment) {}

  // Handles the pending input. `watermarks` has each peer's by name. A peer without an entry gets no answer.
  void answer_peers(const std::vector<BulkPeer>& peers, const std::map<std::string, OutboxWatermarks>& watermarks,
                    TimePoint now);

 private:
  struct Session {
    std::uint64_t number = 0;
    std::set<std::uint64_t> announced_ids;
    bool is_finished = false;
  };

  void answer_peer(PeerId peer, const OutboxWatermarks* watermarks, TimePoint now);

  ChannelBuffers& buffers_;
  const BulkEnvironment& environment_;
  std::map<PeerId, Session> sessions_;
};

}  // namespace kestrel
