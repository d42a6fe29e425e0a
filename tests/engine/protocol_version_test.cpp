#include "crypto/handshake_message.hpp"
#include "crypto/noise.hpp"
#include "field_network.hpp"

namespace kestrel {
namespace {

class ProtocolVersionTest : public testing::Test {
 protected:
  ProtocolVersionTest() {
    network.get_delay = [](const FieldNetwork::Datagram&) { return delay_if(true); };
    network.start_node(0);
  }

  // Node 0 receives an initiation of `version` that `private_key` authenticates.
  void send_initiation(std::uint8_t version, const Key& private_key) {
    const Key receiver_key = derive_public_key(network.hosts[0].settings.private_key);
    NoiseInitiator noise(to_bytes("kestrel"), KeyPair(private_key), KeyPair(generate_private_key(random)),
                         receiver_key);
    Bytes payload = encode_handshake_payload({});
    payload[0] = version;
    const Bytes message = noise.write_initiation(payload).value();
    network.receive_datagram({.source = 1,
                              .source_port = FieldNetwork::kPort,
                              .bytes = encode_handshake_message({kInitiationType, 0, message}, receiver_key)});
  }

  std::optional<int> get_reported_version() {
    const FieldNetwork::Host& host = network.hosts[0];
    return host.engine->get_peer_status(*host.engine->find_peer("node1"), host.get_now())->other_protocol_version;
  }

  FieldNetwork network{2};
  SeededRandom random{99};
  const Key peer_key = network.hosts[1].settings.private_key;
};

TEST_F(ProtocolVersionTest, OtherVersionIsReportedUntilThePeerConnects) {
  for (const int version : {kProtocolVersion - 1, kProtocolVersion + 1}) {
    send_initiation(version, peer_key);
    EXPECT_EQ(get_reported_version(), version);
  }
  network.start_node(1);
  network.run_for(2s);
  EXPECT_EQ(get_reported_version(), std::nullopt);
  send_initiation(kProtocolVersion - 1, peer_key);
  EXPECT_EQ(get_reported_version(), std::nullopt);
}

TEST_F(ProtocolVersionTest, ReportNeedsThePeersKeyAndExpires) {
  send_initiation(kProtocolVersion - 1, generate_private_key(random));
  EXPECT_EQ(get_reported_version(), std::nullopt);
  send_initiation(kProtocolVersion - 1, peer_key);
  network.run_for(60s);
  EXPECT_EQ(get_reported_version(), kProtocolVersion - 1);
  network.run_for(61s);
  EXPECT_EQ(get_reported_version(), std::nullopt);
}

}  // namespace
}  // namespace kestrel
