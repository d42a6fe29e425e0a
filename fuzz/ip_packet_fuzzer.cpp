// Inner packets, the classifier and header compression, over a sequence of packets.
#include "../tests/traffic/packet_builder.hpp"
#include "fuzz_target.hpp"
#include "traffic/classifier.hpp"

namespace kestrel {
namespace {

// Supplies the length fields and checksums that mutation rarely gets right.
Bytes wrap_body(std::uint8_t kind, std::uint8_t parameter, const Bytes& body) {
  static constexpr std::array<std::uint16_t, 6> kPorts = {14550, 6969, 5600, 5004, 38801, 7};
  if (kind % 4 == 0) return body;
  if (kind % 4 == 1) return make_ipv4_packet(parameter, body, (kind & 4) << 11 | (kind & 8));
  if (kind % 4 == 2) return make_ipv6_packet(parameter, body);
  UdpTemplate udp_template =
      (kind & 4) != 0 ? make_template("[::1]:1", "[ff02::1]:1") : make_template("10.0.0.1:1", "10.0.0.2:1");
  udp_template.key.destination_port = kPorts[kind / 8 % kPorts.size()];
  udp_template.traffic_class_byte = parameter;
  return make_udp_packet(udp_template, body);
}

void check_template(const UdpTemplate& udp_template, ByteView payload) {
  Bytes encoded(get_template_size(udp_template));
  ByteWriter writer(encoded);
  write_template(writer, udp_template);
  ByteReader reader(encoded);
  KESTREL_CHECK(read_template(reader) == udp_template);
  const Bytes packet = make_udp_packet(udp_template, payload);
  const PacketInfo info = parse_ip_packet(packet).value();
  KESTREL_CHECK(std::ranges::equal(info.payload, payload) && extract_udp_template(packet, info) == udp_template);
}

}  // namespace

void run_input(ByteView input) {
  ByteReader template_reader(input);
  if (const std::optional<UdpTemplate> udp_template = read_template(template_reader)) {
    check_template(*udp_template, input.first(7));
  }

  Classifier classifier({{.traffic_class = TrafficClass::kPosition, .destination_ports = {{7, 7}}}});
  TimePoint now;
  for (ByteReader reader(input); reader.get_remaining_size() > 0; now += 700ms) {
    const std::uint8_t kind = reader.read_byte();
    const std::uint8_t parameter = reader.read_byte();
    const Bytes packet = wrap_body(kind, parameter, read_chunk(reader));
    std::optional<PacketInfo> info = parse_ip_packet(packet);
    if (!info) continue;
    KESTREL_CHECK(classifier.classify_packet(*info, now).traffic_class != TrafficClass::kBulk);
    classifier.observe_peer_packet(*info, now);
    for (const auto& feedback : {classifier.build_radio_status(info->key, classifier.is_command(*info) ? 1 : 0, now),
                                 classifier.build_keyframe_request(info->key, now)}) {
      KESTREL_CHECK(!feedback || parse_ip_packet(*feedback));
    }
    if (const auto udp_template = extract_udp_template(packet, *info)) check_template(*udp_template, info->payload);
  }
}

}  // namespace kestrel
