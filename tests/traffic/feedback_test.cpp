// RADIO_STATUS for autopilots, and keyframe requests for encoders.
#include "classifier_fixture.hpp"
#include "traffic/flow_queue.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kFreePercentOffset = 12;

class FeedbackTest : public ClassifierTest {
 protected:
  FlowKey start_rtp_stream(std::string_view source, std::string_view destination = "10.0.0.2:5600") {
    classify_udp(destination, make_rtp_packet(0, false, {0x67, 66, 0, 31}), 0, source);
    return info.key;
  }

  void send_sender_report(std::string_view source, std::string_view destination = "10.0.0.2:5601") {
    classify_udp(destination, concatenate_bytes({{0x80, 200, 0, 6, 1, 2, 3, 4}, Bytes(20)}), 0, source);
  }

  std::string request_keyframe(const FlowKey& flow) {
    now += 1s;
    const std::optional<Bytes> packet = classifier.build_keyframe_request(flow, now);
    return packet ? format_flow(parse_ip_packet(*packet)->key) : "none";
  }
};

TEST_F(FeedbackTest, SendsRadioStatusFromTheGroundStationsAddress) {
  classify_mavlink(make_mavlink_frame(kAttitude));
  classifier.build_radio_status(info.key, 1, now);
  const Bytes packet = classifier.build_radio_status(info.key, 1, now + 250ms).value();
  const PacketInfo reply = parse_ip_packet(packet).value();
  EXPECT_EQ(format_flow(reply.key), "10.0.0.2:14550 > 10.0.0.1:1000");
  EXPECT_TRUE(extract_udp_template(packet, reply));
  // As node-mavlink serializes it.
  const Bytes expected = {254, 9, 0, 51, 68, 109, 0, 0, 0, 0, 255, 0, 0, 255, 255, 9, 29};
  EXPECT_TRUE(std::ranges::equal(reply.payload, expected));
}

TEST(RadioStatusTest, StaysSilentWhileEachBurstDrains) {
  RadioStatusReporter reporter;
  for (TimePoint now; now < TimePoint(10s); now += 10ms) {
    ASSERT_FALSE(reporter.update_queue(static_cast<double>(now.time_since_epoch() % 250ms / 1ms) / 250, now));
  }
}

// The autopilot follows ArduPilot's rule, with 20 streams of 40 bytes at 10 Hz.
TEST(RadioStatusTest, SlowsAnAutopilotToTheLinksRateAndRestoresIt) {
  for (const double slow_rate : {1500, 2900, 5000}) {
    SCOPED_TRACE(testing::Message() << "bytes_per_second=" << slow_rate);
    FlowQueue<int> queue;
    RadioStatusReporter reporter;
    Duration slowdown{};
    std::array<TimePoint, 20> send_times;
    for (std::size_t key = 0; key < send_times.size(); ++key) send_times[key] = TimePoint(5ms * key);
    double credit = 0;
    int sent_count = 0;
    int drop_count = 0;
    TimePoint last_report_time;
    const auto count_drop = [&](int, QueueDrop) { ++drop_count; };
    for (TimePoint now; now < TimePoint(120s); now += 1ms) {
      if (now == TimePoint(20s)) sent_count = drop_count = 0;
      if (now == TimePoint(60s)) {
        EXPECT_LT(drop_count, sent_count / 20);
        EXPECT_GT(sent_count * 40, 0.8 * slow_rate * 40);
      }
      for (std::size_t key = 0; key < send_times.size(); ++key) {
        if (now - send_times[key] < 100ms + slowdown) continue;
        send_times[key] = now;
        queue.push_packet(0, {.supersession_key = key + 1}, now, now + 1900ms, count_drop);
        const std::optional<Bytes> frame = reporter.update_queue(queue.get_fill_ratio(now), now);
        if (!frame) continue;
        last_report_time = now;
        const int percent = (*frame)[kFreePercentOffset];
        if (percent < 50) slowdown = std::min<Duration>(slowdown + (percent < 20 ? 60ms : 20ms), 2s);
        if (percent > 90) slowdown = std::max(slowdown - (percent > 95 && slowdown > 200ms ? 40ms : 20ms), 0us);
      }
      credit = std::min(credit, 0.0) + (now < TimePoint(60s) ? slow_rate : 1e6) / 1000;
      for (; credit > 0 && queue.select_packet(now, count_drop); credit -= 40, ++sent_count) queue.pop_packet(now);
    }
    EXPECT_EQ(slowdown, 0us);
    EXPECT_LT(last_report_time, TimePoint(100s));
  }
}

TEST_F(FeedbackTest, BuildsACompoundPictureLossIndicationAtMostOnceASecond) {
  const FlowKey flow = start_rtp_stream("10.0.0.1:6970");
  send_sender_report("10.0.0.1:6971");
  const Bytes packet = classifier.build_keyframe_request(flow, now).value();
  const Bytes sender = encode_text("KSTL");
  const Bytes expected = concatenate_bytes({{0x80, 201, 0, 1},
                                            sender,
                                            {0x81, 202, 0, 4},
                                            sender,
                                            {1, 7},
                                            encode_text("kestrel"),
                                            Bytes(3),
                                            {0x81, 206, 0, 2},
                                            sender,
                                            {1, 2, 3, 4}});
  EXPECT_TRUE(std::ranges::equal(parse_ip_packet(packet)->payload, expected));
  EXPECT_FALSE(classifier.build_keyframe_request(flow, now + 999ms));
  EXPECT_EQ(request_keyframe(flow), "10.0.0.2:5601 > 10.0.0.1:6971");
}

TEST_F(FeedbackTest, SendsAKeyframeRequestWhereTheEncoderReceivesRtcp) {
  const FlowKey flow = start_rtp_stream("10.0.0.1:40000");
  EXPECT_EQ(request_keyframe(flow), "none");
  send_sender_report("10.0.0.1:40007");
  EXPECT_EQ(request_keyframe(flow), "10.0.0.2:5601 > 10.0.0.1:40007");
  const Bytes report = make_udp_packet(make_template("10.0.0.2:33000", "10.0.0.1:5005"),
                                       concatenate_bytes({{0x81, 201, 0, 7, 9, 9, 9, 9, 1, 2, 3, 4}, Bytes(20)}));
  classifier.observe_peer_packet(parse_ip_packet(report).value(), now);
  EXPECT_EQ(request_keyframe(flow), "10.0.0.2:33000 > 10.0.0.1:5005");
}

TEST_F(FeedbackTest, RequestsNoKeyframeOfMulticastOrNonRtpStreams) {
  send_sender_report("10.0.0.1:6971");
  send_sender_report("10.0.0.1:6971", "239.1.1.1:5601");
  EXPECT_EQ(request_keyframe(start_rtp_stream("10.0.0.1:6970", "239.1.1.1:5600")), "none");
  classify_udp("10.0.0.2:5600", Bytes(100, 0x80));
  EXPECT_EQ(request_keyframe(info.key), "none");
}

}  // namespace
}  // namespace kestrel
