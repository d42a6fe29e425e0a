#include "files/channel_multiplexer.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kHeaderBytes = 2;
constexpr unsigned kSizeBitCount = 15;
constexpr std::size_t kMaxBlockBytes = (1U << kSizeBitCount) - 1;
// A block fills this many of the engine's packets, so a turn is short on a radio and cheap on a fast link.
constexpr std::size_t kPacketsPerBlock = 8;

}  // namespace

void ChannelMultiplexer::handle_channel_open(PeerId peer, TimePoint now) {
  channels_[peer] = {};
  for (ChannelHandler* handler : handlers_) handler->handle_channel_open(peer, now);
}

std::size_t ChannelMultiplexer::read_channel_bytes(PeerId peer, MutableByteView output, TimePoint now) {
  Channel& channel = channels_[peer];
  ByteWriter writer(output);
  while (writer.get_remaining_size() > 0) {
    if (channel.output_offset == channel.output.size() &&
        !read_block(peer, channel, std::min(kPacketsPerBlock * output.size(), kMaxBlockBytes), now)) {
      break;
    }
    const std::size_t size = std::min(channel.output.size() - channel.output_offset, writer.get_remaining_size());
    writer.write_bytes(ByteView(channel.output).subspan(channel.output_offset, size));
    channel.output_offset += size;
  }
  return writer.get_size();
}

bool ChannelMultiplexer::read_block(PeerId peer, Channel& channel, std::size_t max_size, TimePoint now) {
  channel.output_offset = 0;
  channel.output.resize(kHeaderBytes + max_size);
  for (std::size_t count = 0; count < kHandlerCount; ++count) {
    const std::size_t index = channel.output_index = (channel.output_index + 1) % kHandlerCount;
    const std::size_t size =
        handlers_[index]->read_channel_bytes(peer, MutableByteView(channel.output).subspan(kHeaderBytes), now);
    channel.is_backlogged[index] = size > 0;
    if (size == 0) continue;
    ByteWriter(channel.output).write_integer(index << kSizeBitCount | size, kHeaderBytes);
    channel.output.resize(kHeaderBytes + size);
    return true;
  }
  channel.output = Bytes();  // Frees the buffer of an idle peer.
  return false;
}

void ChannelMultiplexer::write_channel_bytes(PeerId peer, ByteView bytes, TimePoint peer_time, TimePoint now) {
  Channel& channel = channels_[peer];
  for (ByteReader reader(bytes); reader.get_remaining_size() > 0;) {
    if (channel.remaining_input_size == 0) {
      channel.input_header = (channel.input_header << 8 | reader.read_byte()) & 0xffff;
      channel.input_header_size = (channel.input_header_size + 1) % kHeaderBytes;
      if (channel.input_header_size == 0) channel.remaining_input_size = channel.input_header & kMaxBlockBytes;
      continue;
    }
    const ByteView part = reader.read_bytes(std::min(channel.remaining_input_size, reader.get_remaining_size()));
    channel.remaining_input_size -= part.size();
    handlers_[channel.input_header >> kSizeBitCount]->write_channel_bytes(peer, part, peer_time, now);
  }
}

void ChannelMultiplexer::handle_channel_state(PeerId peer, const ChannelState& state, TimePoint now) {
  const Channel& channel = channels_[peer];
  for (std::size_t index = 0; index < kHandlerCount; ++index) {
    ChannelState share = state;
    if (channel.is_backlogged[1 - index]) share.backlogged_rate /= kHandlerCount;
    handlers_[index]->handle_channel_state(peer, share, now);
  }
}

bool ChannelMultiplexer::has_waiting_data(PeerId peer, TimePoint time) {
  return std::ranges::any_of(handlers_, [&](ChannelHandler* handler) { return handler->has_waiting_data(peer, time); });
}

}  // namespace kestrel
