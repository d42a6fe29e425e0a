// Flows under the fec policy, when the receiver cannot hold or decode all that is sent.
#include "engine/flow/flow_receiver.hpp"
#include "lone_connection.hpp"
#include "network_assertions.hpp"
#include "wire/symbol.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

class CodedBacklogTest : public testing::Test {
 protected:
  std::unique_ptr<FlowReceiver> create_receiver(TrafficClass traffic_class) {
    return FlowReceiver::create_receiver(context_,
                                         {.flow = make_flow_id(traffic_class, 0),
                                          .kind = traffic_class == kBulk ? FlowKind::kChannel : FlowKind::kIpPackets,
                                          .is_coded = true});
  }

  // Returns true if the receiver accepts the parity of `row` for the `count` packets from `first_sequence`.
  bool send_parity(FlowReceiver& receiver, std::uint64_t first_sequence, std::size_t count, std::size_t row,
                   std::uint64_t floor) {
    Bytes parity(symbol_.size());
    encode_parity(std::vector<ByteView>(count, symbol_.get_bytes()), row, parity);
    return receiver.add_record(ParityRecord{.first_sequence = first_sequence,
                                            .floor = floor,
                                            .count = static_cast<std::uint8_t>(count),
                                            .row = static_cast<std::uint8_t>(row),
                                            .bytes = parity});
  }

  // Sends only parity, one row of each block in turn. As a sender does, it takes a block for arrived once `block_size`
  // rows are accepted.
  void send_blocks(FlowReceiver& receiver, std::size_t block_count, std::size_t block_size) {
    std::vector<std::size_t> row_counts(block_count);
    for (std::size_t round = 0, first = 0; first < block_count && round < block_count * block_size; ++round) {
      for (std::size_t index = block_count; index-- > first;) {
        if (row_counts[index] == block_size) continue;
        connection_.node.now += 1ms;
        row_counts[index] +=
            send_parity(receiver, index * block_size, block_size, row_counts[index], first * block_size) ? 1 : 0;
      }
      while (first < block_count && row_counts[first] == block_size) ++first;
    }
  }

  LoneConnection connection_;
  ReceiveContext context_{connection_.state};
  PacketBuffer symbol_ = make_symbol(1200, false, {});
};

TEST_F(CodedBacklogTest, AcceptedParityIsNeverDiscarded) {
  for (const TrafficClass traffic_class : {kDefault, kBulk}) {
    for (const auto& [block_count, block_size] : {std::pair<std::size_t, std::size_t>{12, 64}, {60, 16}, {500, 2}}) {
      const std::uint64_t initial_count = connection_.get_delivered_count(traffic_class);
      send_blocks(*create_receiver(traffic_class), block_count, block_size);
      EXPECT_EQ(connection_.get_delivered_count(traffic_class) - initial_count, block_count * block_size);
    }
  }
}

// The packets that fill the node's memory may all be waiting for such a gap.
TEST_F(CodedBacklogTest, ChannelFillsItsGapWhileTheNodesMemoryIsFull) {
  MemoryAccount other_peers(connection_.node.inbound_flow_bytes);
  other_peers.add_bytes(MemoryAccount::kMaxNodeElasticBytes);
  const auto receiver = create_receiver(kBulk);
  const Bytes payload(1200);
  std::uint64_t end = 5 * kMaxWindowSize;
  while (receiver->add_record(PacketRecord{.sequence = end, .payload_size = payload.size(), .bytes = payload})) ++end;
  send_blocks(*receiver, 5, kMaxWindowSize);
  EXPECT_EQ(connection_.get_delivered_count(kBulk), end);
}

TEST_F(CodedBacklogTest, SmallParityThatCausesMuchEliminationIsRefused) {
  const auto receiver = create_receiver(kVideo);
  const Bytes parity(1);
  std::size_t accepted_count = 0;
  for (std::size_t row = 0; row + 1 < kMaxWindowSize; ++row) {
    ASSERT_TRUE(send_parity(*receiver, 0, kMaxWindowSize, row, 0));
  }
  for (int count = 0; count < 10'000; ++count) {
    accepted_count += receiver->add_record(ParityRecord{.count = kMaxWindowSize, .bytes = parity}) ? 1 : 0;
  }
  EXPECT_LT(accepted_count, 1000);
  EXPECT_TRUE(send_parity(*create_receiver(kCommand), 0, 2, 0, 0));
  connection_.node.now += 10ms;
  EXPECT_TRUE(send_parity(*receiver, 0, kMaxWindowSize, kMaxWindowSize, 0));
}

TEST_F(CodedBacklogTest, SmallRecordsThatCauseScansOfTheWindowAreRefused) {
  const auto receiver = create_receiver(kDefault);
  const Bytes payload(kUnitSize);
  ASSERT_TRUE(receiver->add_record(PacketRecord{.sequence = 30'000, .payload_size = kUnitSize, .bytes = payload}));
  std::size_t accepted_count = 0;
  for (int count = 0; count < 10'000; ++count) {
    accepted_count += receiver->add_record(PacketRecord{.payload_size = 2 * kUnitSize, .bytes = payload}) ? 1 : 0;
  }
  EXPECT_LT(accepted_count, 1000);
}

TEST(CodedBulkTest, ArrivesAfterBurstsOfLoss) {
  constexpr std::uint64_t kByteCount = 60'000'000;
  EngineNetwork network(2, {{"mesh", 50ms, 0.1}});
  for (std::size_t index = 0; index < 2; ++index) {
    network.get_host(index).settings.classes[to_index(kBulk)].policy = Policy::kFec;
  }
  network.start_engines();
  network.get_host(0).set_channel_size(kByteCount);
  for (int count = 0; count < 14; ++count) {
    network.run_for(1s);
    network.media[0].loss = 0.6;
    network.run_for(700ms);
    network.media[0].loss = 0.1;
  }
  network.run_for(60s);
  EXPECT_EQ(network.get_host(1).channels[0].received_bytes, kByteCount);
}

}  // namespace
}  // namespace kestrel
