// Relay and multicast messages. What decodes must encode to bytes that decode.
#include "engine/relay/relay_message.hpp"
#include "engine/settings.hpp"
#include "fuzz_target.hpp"
#include "group/group_frame.hpp"
#include "group/hello.hpp"
#include "group/hello_pieces.hpp"
#include "group/secret_message.hpp"

namespace kestrel {
namespace {

template <typename Decode, typename Encode>
void check_message(ByteView input, Decode decode, Encode encode) {
  if (const auto message = decode(input)) KESTREL_CHECK(decode(encode(*message)));
}

}  // namespace

void run_input(ByteView input) {
  check_message(input, decode_relay_message, encode_relay_message);
  check_message(input, decode_session_packet, [](const SessionPacket& message) {
    std::size_t prefix_size = 0;
    return encode_session_packet(message, prefix_size);
  });
  check_message(input, [](ByteView bytes) { return decode_hello(bytes, kMaxGroupCount); }, encode_hello);
  if (!input.empty()) GroupPieceAssembler().add_piece({}, input);
  if (is_hello_piece(input)) HelloAssembler().add_piece(input);
  check_message(input, decode_secret_message, encode_secret_message);
  static const KeyPair keys(Key{1});
  KESTREL_CHECK(!open_secret_grant(input, keys, keys.get_public_key()));

  static Aead cipher(CipherKind::kDatagram, SecretKey{});
  Bytes plaintext(input.size());
  KESTREL_CHECK(!open_group_frame(input, cipher, plaintext));
  // A header of zeros gives a nonce of zeros.
  constexpr std::size_t kHeaderSize = 21;
  Bytes frame(kHeaderSize + input.size() + get_tag_size(CipherKind::kDatagram));
  frame[0] = kGroupFrameType;
  std::ranges::copy(input, frame.begin() + kHeaderSize);
  cipher.seal({}, ByteView(frame).first(kHeaderSize), MutableByteView(frame).subspan(kHeaderSize));
  open_group_frame(frame, cipher, plaintext);
}

}  // namespace kestrel
