// Shares the engine's channel to each peer between bulk messages and file transfer.
#pragma once

#include <unordered_map>

#include "bulk/channel.hpp"

namespace kestrel {

// Each direction is a sequence of blocks: two big-endian bytes with the handler's index in the top bit and the size in
// the others, and then that many bytes of the handler's stream. The handlers take turns. For the engine's thread.
class ChannelMultiplexer final : public ChannelHandler {
 public:
  ChannelMultiplexer(ChannelHandler& messages, ChannelHandler& files) : handlers_{&messages, &files} {}

  void handle_channel_open(PeerId peer, TimePoint now) override;
  std::size_t read_channel_bytes(PeerId peer, MutableByteView output, TimePoint now) override;
  void write_channel_bytes(PeerId peer, ByteView bytes, TimePoint peer_time, TimePoint now) override;
  // Divides the rate between the handlers that have bytes to send.
  void handle_channel_state(PeerId peer, const ChannelState& state, TimePoint now) override;
  [[nodiscard]] double get_urgent_rate(PeerId peer) const override { return handlers_[0]->get_urgent_rate(peer); }
  bool has_waiting_data(PeerId peer, TimePoint time) override;

 private:
  static constexpr std::size_t kHandlerCount = 2;

  struct Channel {
    Bytes output;  // One block.
    std::size_t output_offset = 0;
    std::size_t output_index = 0;
    std::array<bool, kHandlerCount> is_backlogged{};
    std::size_t input_header = 0;
    std::size_t input_header_size = 0;
    std::size_t remaining_input_size = 0;
  };

  // Returns false if no handler has bytes.
  bool read_block(PeerId peer, Channel& channel, std::size_t max_size, TimePoint now);

  std::array<ChannelHandler*, kHandlerCount> handlers_;
  std::unordered_map<PeerId, Channel> channels_;
};

}  // namespace kestrel
