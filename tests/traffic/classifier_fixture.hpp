// The fixture and the MAVLink frames that the classifier's tests share.
#pragma once

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "packet_builder.hpp"
#include "traffic/classifier.hpp"

namespace kestrel {

enum MavlinkMessageId : std::uint32_t {
  kHeartbeat = 0,
  kParamRequestList = 21,
  kParamValue = 22,
  kAttitude = 30,
  kGlobalPosition = 33,
  kManualControl = 69,
  kMissionItemInt = 73,
  kCommandLong = 76,
  kCommandAck = 77,
  kLogData = 120,
};

struct MavlinkSender {
  std::uint8_t system_id = 1;
  std::uint8_t component_id = 1;
  bool is_signed = false;
};
inline constexpr MavlinkSender kGroundStation{255, 190};

// A MAVLink 2 frame with a zero checksum.
inline Bytes make_mavlink_frame(std::uint32_t message_id, MavlinkSender sender = {}, const Bytes& payload = Bytes(9)) {
  return concatenate_bytes({{0xfd},
                            encode_integer(payload.size(), 1),
                            {sender.is_signed, 0, 0, sender.system_id, sender.component_id},
                            encode_integer(message_id, 1),
                            encode_integer(message_id >> 8, 1),
                            encode_integer(message_id >> 16, 1),
                            payload,
                            Bytes(2 + (sender.is_signed ? 13 : 0))});
}

class ClassifierTest : public testing::Test {
 protected:
  Classification classify_packet(Bytes packet) {
    last_packet_ = std::move(packet);
    info = parse_ip_packet(last_packet_).value();
    return classifier.classify_packet(info, now);
  }

  Classification classify_udp(std::string_view destination, const Bytes& payload, std::uint8_t dscp = 0,
                              std::string_view source = "10.0.0.1:1000") {
    UdpTemplate udp_template = make_template(source, destination);
    udp_template.traffic_class_byte = dscp << 2 | 1;
    return classify_packet(make_udp_packet(udp_template, payload));
  }

  Classification classify_mavlink(const Bytes& payload) { return classify_udp("10.0.0.2:14550", payload); }

  void expire_flows() { now += 1min; }

  Bytes draw_bytes(std::size_t size) {
    Bytes bytes(size);
    random.fill_bytes(bytes);
    return bytes;
  }

  Classifier classifier{{}};
  PacketInfo info;
  TimePoint now;
  SeededRandom random{1};

 private:
  Bytes last_packet_;
};

}  // namespace kestrel
