#include "bulk/watermark_responder.hpp"

namespace kestrel {

void WatermarkResponder::answer_peers(const std::vector<BulkPeer>& peers,
                                      const std::map<std::string, OutboxWatermarks>& watermarks, TimePoint now) {
  const std::vector<PeerId> pending_ids = buffers_.take_pending_peers();
  const std::set<PeerId> ids(pending_ids.begin(), pending_ids.end());
  for (const BulkPeer& peer : peers) {
    if (!ids.contains(peer.id)) continue;
    const auto entry = watermarks.find(peer.name);
    answer_peer(peer.id, entry == watermarks.end() ? nullptr : &entry->second, now);
  }
}

void WatermarkResponder::answer_peer(PeerId peer, const OutboxWatermarks* watermarks, TimePoint now) {
  Session& session = sessions_[peer];
  const std::uint64_t number = buffers_.get_snapshot(peer, now).session;
  if (session.number != number) session = {.number = number};

  Bytes output;
  for (InputBlock& block : buffers_.take_input(peer, number, SIZE_MAX, now)) {
    for (auto input = block.read_frame(); input && watermarks != nullptr && !session.is_finished;
         input = block.read_frame()) {
      const std::optional<BulkFrame> frame = decode_bulk_frame(input->first);
      if (const auto* ack = frame ? std::get_if<AckFrame>(&*frame) : nullptr) {
        const auto epoch = watermarks->epochs.find(ack->epoch);
        // The watermarks of any other epoch may be on the disk, so the peer must go on waiting.
        session.is_finished = epoch == watermarks->epochs.end();
        if (!session.is_finished && session.announced_ids.insert(ack->epoch).second) {
          append_bulk_frame(output, epoch->second.frame);
          append_range_frames<ReleasedFrame>(output, ack->epoch, epoch->second.released_ranges);
        }
      } else if (frame && std::holds_alternative<SyncEndFrame>(*frame)) {
        append_bulk_frame(output, SyncReplyFrame{watermarks->sent_number});
        session.is_finished = true;
      }
    }
  }
  if (buffers_.append_output(peer, number, std::move(output), false, now)) environment_.notify_channel_readable(peer);
}

}  // namespace kestrel
