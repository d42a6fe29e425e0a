// RTP, H.264, H.265, MPEG-TS and SRT, over the packets of one flow.
#include "../tests/traffic/packet_builder.hpp"
#include "fuzz_target.hpp"
#include "traffic/media_detector.hpp"
#include "traffic/media_parser.hpp"

namespace kestrel {

void run_input(ByteView input) {
  MediaParser parser;
  MediaDetector detector;
  TimePoint now;
  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    const std::uint8_t kind = reader.read_byte();
    Bytes payload = read_chunk(reader);
    if ((kind & 1) != 0) {
      payload.resize((payload.size() / kTransportPacketSize + 1) * kTransportPacketSize, 0xff);
      for (std::size_t offset = 0; offset < payload.size(); offset += kTransportPacketSize) payload[offset] = 0x47;
    }
    if ((kind & 2) != 0) payload = make_rtp_packet(kind >> 4, (kind & 4) != 0, payload, (kind & 8) != 0 ? 33 : 96);
    payload.shrink_to_fit();
    detector.detect_kind(payload, (kind & 16) != 0, now += (kind & 64) != 0 ? 200ms : 1ms);
    for (const Bytes& packet : fragment_udp_datagram(5600, payload, (kind & 32) != 0 ? 100 : 1500, 1)) {
      const MediaInfo info = parser.parse_packet(parse_ip_packet(packet).value());
      KESTREL_CHECK(!info.has_auxiliary_data || !parser.get_auxiliary_payload().empty());
    }
  }
}

}  // namespace kestrel
