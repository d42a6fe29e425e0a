// Handshake messages: arbitrary bytes, the same under a valid MAC, and as the payload of a peer's valid initiation.
#include "../tests/crypto/test_node.hpp"
#include "crypto/noise.hpp"
#include "fuzz_target.hpp"

namespace kestrel {

void run_input(ByteView input) {
  static const KeyPair peer_key(make_private_key(2));
  static const Key public_key = derive_public_key(make_private_key(1));
  TestNode node(1, 2);
  const auto send_message = [&](const HandshakeMessage& message) {
    return node.handle_message(encode_handshake_message(message, public_key)).kind;
  };
  const auto is_refused = [](HandshakeResult::Kind kind) {
    return kind != HandshakeResult::Kind::kReply && kind != HandshakeResult::Kind::kEstablished;
  };
  KESTREL_CHECK(is_refused(node.handle_message(input).kind));
  KESTREL_CHECK(is_refused(send_message({kInitiationType, 0, input})));

  const Bytes initiation = node.get_initiation();
  NoiseResponder responder(to_bytes("kestrel"), peer_key);
  KESTREL_CHECK(responder.read_initiator_key(decode_handshake_message(initiation).value().noise_message));
  const std::uint32_t index = decode_handshake_payload(responder.read_payload().value()).value().index;
  KESTREL_CHECK(is_refused(send_message({kResponseType, index, input})));

  const std::optional<HandshakePayload> payload = decode_handshake_payload(input);
  const bool is_valid = payload && payload->versions.get_nearest_version() == kProtocolVersion;
  if (payload) {
    const Bytes encoded = encode_handshake_payload(*payload);
    KESTREL_CHECK(encode_handshake_payload(decode_handshake_payload(encoded).value()) == encoded);
  }
  NoiseInitiator initiator(to_bytes("kestrel"), peer_key, KeyPair(make_private_key(3)), public_key);
  KESTREL_CHECK(is_refused(send_message({kInitiationType, 0, initiator.write_initiation(input).value()})) || is_valid);
  const Bytes response = responder.write_response(KeyPair(make_private_key(4)), input).value().message;
  KESTREL_CHECK(is_refused(send_message({kResponseType, index, response})) || is_valid);
}

}  // namespace kestrel
