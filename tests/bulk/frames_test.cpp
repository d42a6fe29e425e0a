#include "bulk/frames.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "bulk/channel_buffers.hpp"

namespace kestrel {
namespace {

Bytes encode_frame(const BulkFrame& frame) {
  Bytes bytes;
  append_bulk_frame(bytes, frame);
  return bytes;
}

TEST(BulkFrameTest, EveryTypeRoundTrips) {
  const Bytes payload(32'000, 7);
  const std::vector<BulkFrame> frames = {
      HelloFrame{3},
      SyncEndFrame{},
      SyncReplyFrame{77},
      EpochFrame{UINT64_MAX, 9, 8, 7, {5, 6}, "log", 70, true},
      ForgetFrame{1},
      SelectFrame{2},
      BeginFrame{300, 4000, 256, 1'000'000, {1, 2}, 9, {3, UINT64_MAX, 5}, 800, true},
      DataFrame{true, payload},
      DataFrame{true, {}},
      SkipFrame{5},
      AckFrame{4, 10, 2, 512, {{1, 2}, {5, 10}}, 3},
      CreditFrame{1 << 24, UINT64_MAX},
      StartFrame{UINT32_MAX, 1, 63},
      ClockFrame{true, kMaxWallTimeSeconds},
      DeletedFrame{1, {{2, 3}, {7, 7}}},
      ReleasedFrame{1, {{4, 4}}},
      StartFrame{1, 2, 0, true},
      AckFrame{4, 10, 2, 0, {{1, 2}}, 0, 2, 9, 2},
      RewindFrame{1, 2},
      SettledFrame{3}};
  for (const BulkFrame& frame : frames) {
    const Bytes bytes = encode_frame(frame);
    EXPECT_EQ(get_bulk_frame_size(bytes), bytes.size());
    EXPECT_EQ(decode_bulk_frame(bytes), frame) << "type " << frame.index();
  }
}

TEST(BulkFrameTest, MatchesTheDocumentedEncoding) {
  EXPECT_EQ(encode_frame(BeginFrame{.sequence = 1, .size = 300}), (Bytes{9, 6, 1, 0xac, 0x02, 0, 0, 0, 0, 0}));
}

TEST(BulkFrameTest, RejectsSkippedRangesThatAreNotAscendingOrResolved) {
  for (const auto& ranges : std::vector<std::vector<SequenceRange>>{{{0, 1}}, {{3, 2}}, {{1, 3}, {3, 4}}, {{5, 11}}}) {
    EXPECT_FALSE(decode_bulk_frame(encode_frame(AckFrame{1, 10, 0, 0, ranges})));
  }
}

RC_GTEST_PROP(BulkMessageIdTest, TextFormRoundTrips, (std::uint64_t epoch, std::uint64_t sequence)) {
  RC_ASSERT((parse_message_id(format_message_id({epoch, sequence})) == MessageId{epoch, sequence}));
}

TEST(BulkMessageIdTest, RejectsOtherText) {
  for (const char* text : {"", "1-1", "000000000000000g-1", "0000000000000001-", "0000000000000001-1x",
                           "0000000000000001+1", "0000000000000001-99999999999999999999"}) {
    EXPECT_FALSE(parse_message_id(text)) << text;
  }
}

TEST(BulkChannelBuffersTest, DropsTheInputOfAPeerThatIgnoresItsWindow) {
  ChannelBuffers buffers([] {});
  buffers.handle_channel_open(PeerId{1}, {});
  buffers.write_channel_bytes(PeerId{1}, encode_frame(HelloFrame{1}), {}, {});
  const std::uint64_t session = buffers.get_snapshot(PeerId{1}, {}).session;
  const Bytes payload(30'000);
  const Bytes frame = encode_frame(DataFrame{false, payload});
  const auto write_window = [&] {
    for (std::size_t size = 0; size < kMaxCreditWindowBytes; size += payload.size()) {
      buffers.write_channel_bytes(PeerId{1}, frame, {}, {});
    }
    return buffers.get_snapshot(PeerId{1}, TimePoint{1s});
  };
  const ChannelSnapshot within_credit = write_window();
  EXPECT_EQ(within_credit.session, session);
  EXPECT_TRUE(within_credit.is_input_congested);
  const ChannelSnapshot past_credit = write_window();
  EXPECT_NE(past_credit.session, session);
  EXPECT_TRUE(buffers.take_input(PeerId{1}, past_credit.session, SIZE_MAX, {}).empty());
}

TEST(BulkChannelBuffersTest, BoundsTheInputOfAllPeersWhileTheDiskIsStalled) {
  ChannelBuffers buffers([] {});
  const Bytes payload(30'000);
  const Bytes frame = encode_frame(DataFrame{false, payload});
  const std::array peers = {PeerId{1}, PeerId{2}, PeerId{3}, PeerId{4}};
  for (const PeerId peer : peers) {
    buffers.handle_channel_open(peer, {});
    buffers.write_channel_bytes(peer, encode_frame(HelloFrame{1}), {}, {});
    for (std::size_t size = 0; size < kMaxCreditWindowBytes * 3 / 4; size += payload.size()) {
      buffers.write_channel_bytes(peer, frame, {}, {});
    }
  }
  std::size_t total_size = 0;
  for (const PeerId peer : peers) {
    for (const InputBlock& block : buffers.take_input(peer, buffers.get_snapshot(peer, {}).session, SIZE_MAX, {})) {
      total_size += block.get_size();
    }
  }
  EXPECT_GE(total_size, std::size_t{24} << 20);
  EXPECT_LE(total_size, std::size_t{32} << 20);
}

}  // namespace
}  // namespace kestrel
