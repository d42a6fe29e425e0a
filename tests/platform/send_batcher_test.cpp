#include "platform/send_batcher.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

namespace kestrel {
namespace {

TEST(SendBatcher, BatchesInterleavedDestinationsAndEndsABatchAtAShorterDatagram) {
  std::vector<std::pair<int, std::size_t>> batches;
  SendBatcher batcher(
      [&](const DatagramBatch& batch) { batches.emplace_back(batch.destination.port, batch.datagrams.size()); });
  for (const auto& [port, size] : {std::pair{1, 100}, {2, 50}, {1, 100}, {2, 50}, {1, 7}, {1, 100}}) {
    batcher.add_datagram({.port = static_cast<std::uint16_t>(port)}, Bytes(size), TrafficClass::kVideo);
  }
  batcher.flush_batches();
  EXPECT_EQ(batches, (decltype(batches){{1, 207}, {2, 100}, {1, 100}}));
}

RC_GTEST_PROP(SendBatcher, PreservesEachDestinationsDatagramsWithinTheKernelsLimits, ()) {
  std::map<Endpoint, std::vector<Bytes>> expected;
  std::map<Endpoint, std::vector<Bytes>> sent;
  SendBatcher batcher([&](const DatagramBatch& batch) {
    const auto& [destination, traffic_class, segment_size, datagrams] = batch;
    RC_ASSERT(datagrams.size() <= std::min(SendBatcher::kMaxBatchSize, SendBatcher::kMaxSegmentCount * segment_size));
    for (ByteReader reader(datagrams); reader.get_remaining_size() > 0;) {
      const ByteView datagram = reader.read_bytes(std::min(segment_size, reader.get_remaining_size()));
      RC_ASSERT(datagram[0] % kClassCount == to_index(traffic_class));
      sent[destination].emplace_back(datagram.begin(), datagram.end());
    }
  });
  std::uint8_t serial_number = 0;
  for (int run = 0; run < 30; ++run) {
    const Endpoint destination{.port = *rc::gen::inRange<std::uint16_t>(0, 12)};
    const std::size_t size = *rc::gen::element(1, 60, 1400, 1472);
    const std::size_t class_index = *rc::gen::inRange<std::size_t>(0, kClassCount);
    for (int count = *rc::gen::element(1, 2, 70); count > 0; --count) {
      batcher.add_datagram(destination,
                           expected[destination].emplace_back(size, ++serial_number % 40 * kClassCount + class_index),
                           static_cast<TrafficClass>(class_index));
    }
  }
  batcher.flush_batches();
  RC_ASSERT((sent == expected));
}

}  // namespace
}  // namespace kestrel
