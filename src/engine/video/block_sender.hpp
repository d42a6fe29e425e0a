// The fec policy. Each video frame is one systematic Reed-Solomon block. Source shards leave at once, and parity
// follows in rounds until the acknowledgements show that the block decodes.
#pragma once

#include "engine/video/fallback_switch.hpp"
#include "engine/video/parity_planner.hpp"
#include "engine/video/stream_deadline.hpp"

namespace kestrel {

class BlockSender final : public FlowSender {
 public:
  // `get_committed_rate` returns what the connection's other running streams of at least this priority offer.
  BlockSender(SendContext& context, FlowDescription description,
              std::function<double(const BlockSender&)> get_committed_rate);

  void offer_packet(const OfferedPacket& offered) override;
  void start_pass() override;
  bool send_next() override;

  // Call before the first packet with is_fallback. Grants for `demand_flow` must come to this sender.
  void add_fallback(FlowId demand_flow, std::shared_ptr<SplicedStream> stream);
  void handle_grant(const GrantRecord& grant) override;
  [[nodiscard]] std::optional<double> get_fair_rate(const PeerPath& path) const override {
    return admission_.get_fair_rate(path);
  }
  [[nodiscard]] bool is_shedding() const override { return shedder_.is_shedding(); }
  // Returns true if `other`, which is shed and has the same priority, has the next turn.
  [[nodiscard]] bool yields_to(const BlockSender& other) const;
  [[nodiscard]] bool needs_keyframe(bool is_fallback) const {
    return is_fallback ? fallback_->needs_keyframe() : shedder_.needs_keyframe();
  }
  void mark_keyframe_request(bool is_fallback) { get_shedder(is_fallback).mark_keyframe_request(); }
  [[nodiscard]] StreamStatus get_status() const;

 private:
  // The rest of a source that takes several frames of one path.
  struct Remainder {
    std::uint64_t block_index = 0;
    std::uint64_t sequence = 0;
    std::uint64_t units = 0;
    ByteUse use{};
    std::uint32_t tag = 0;
  };

  void handle_outcome(PeerPath& path, const SentItem& item, bool has_arrived) override;

  [[nodiscard]] StreamLoad get_load() const;
  // Returns the load of the stream that is being sent.
  [[nodiscard]] StreamLoad get_sent_load() const {
    return fallback_ && fallback_->is_active() ? fallback_->get_load() : get_load();
  }
  FrameShedder& get_shedder(bool is_fallback) { return is_fallback ? fallback_->get_shedder() : shedder_; }
  void add_packet(const OfferedPacket& offered, const FrameShedder::Verdict& verdict);
  void close_newest_block();
  // True if the block at `first_index` has hardly begun a keyframe that the paths cannot carry by its deadline.
  [[nodiscard]] bool is_hopeless_keyframe(std::uint64_t first_index) const;
  void review_block(Block& block);
  void finish_block(Block& block, ParityPlanner::Outcome outcome);
  void release_block(Block& block, std::optional<DropReason> reason);
  void drop_dependent_blocks(const Block& lost);
  bool send_shard(Block& block, std::uint64_t block_index);
  void send_fragments(PeerPath& path, Remainder remainder);
  bool send_remainders();
  // Returns a source that repairs `block` better than parity would on `path`.
  std::optional<std::uint64_t> choose_resend(const PeerPath& path, Block& block) const;

  std::function<double(const BlockSender&)> get_committed_rate_;
  StreamAdmission admission_;
  FrameShedder shedder_;
  std::unique_ptr<FallbackSwitch> fallback_;
  ParityPlanner planner_;
  StreamDeadline stream_deadline_;
  SequenceRing<Block> blocks_;
  absl::InlinedVector<std::pair<std::uint8_t, Remainder>, 1> remainders_;  // By path id.
  std::uint64_t next_block_ = 0;                                           // No earlier block has anything to send.
  std::size_t backlog_bytes_ = 0;
  bool is_forwarded_ = false;
  DecayingSum source_shards_{2s};
  DecayingSum parity_shards_{2s};
  DecayingSum finished_blocks_{5s};
  DecayingSum missed_blocks_{5s};
};

}  // namespace kestrel
