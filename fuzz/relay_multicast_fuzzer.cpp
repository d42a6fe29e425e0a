// Relay and multicast messages. What decodes must encode to bytes that decode.
#include "engine/multicast/group_message.hpp"
#include "engine/relay/relay_message.hpp"
#include "fuzz_target.hpp"

namespace kestrel {
namespace {

template <typename Decode, typename Encode>
void check_message(ByteView input, Decode decode, Encode encode) {
  if (const auto message = decode(input)) KESTREL_CHECK(decode(encode(*message)));
}

}  // namespace

void run_input(ByteView input) {
  check_message(input, decode_relay_message, encode_relay_message);
  check_message(input, decode_group_packet, encode_group_packet);
  check_message(input, decode_subscription, encode_subscription);
  check_message(input, decode_grant, encode_grant);

  static Aead cipher(CipherKind::kDatagram, SecretKey{});
  read_key_set_id(input);
  read_group_key_id(input);
  Bytes plaintext(input.size());
  KESTREL_CHECK(!open_group_frame(input, cipher, plaintext));
  // A header of zeros gives a nonce of zeros.
  constexpr std::size_t kHeaderSize = 15;
  Bytes frame(kHeaderSize + input.size() + get_tag_size(CipherKind::kDatagram));
  std::ranges::copy(input, frame.begin() + kHeaderSize);
  cipher.seal({}, {}, MutableByteView(frame).subspan(kHeaderSize));
  open_group_frame(frame, cipher, plaintext);
}

}  // namespace kestrel
