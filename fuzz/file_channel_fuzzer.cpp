// The bytes that a peer sends on the channel's file transfer stream, through the multiplexer.
#include "files/channel_multiplexer.hpp"
#include "files/file_channel.hpp"
#include "fuzz_target.hpp"

namespace kestrel {

void run_input(ByteView input) {
  constexpr PeerId kPeerId{1};
  static FileChannel channel([](PeerId) {});
  channel.set_peers({{kPeerId, "peer"}});
  ChannelMultiplexer multiplexer(channel, channel);
  multiplexer.handle_channel_open(kPeerId, {});
  const auto transport = channel.open_transport("peer", {});
  std::array<std::uint8_t, 16> output{};
  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    const std::uint8_t step = reader.read_byte();
    if (step % 4 == 0) std::ignore = transport->post_request({step});
    if (step % 4 == 1) multiplexer.read_channel_bytes(kPeerId, output, {});
    multiplexer.write_channel_bytes(kPeerId, reader.read_bytes(step / 4), {}, {});
    if (const auto requester = channel.select_requester()) {
      channel.post_reply(*requester, channel.take_request(*requester).value());
    }
    KESTREL_CHECK(transport->take_state()->pending_count <= kMaxRequestCount);
  }
  channel.set_peers({});
  KESTREL_CHECK(channel.get_receive_window() == FileChannel::kMaxHeldBytes / 2);
}

}  // namespace kestrel
