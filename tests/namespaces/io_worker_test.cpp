#include "namespaces/io_worker.hpp"

#include <gmock/gmock.h>

namespace kestrel::lab::namespaces {
namespace {

TEST(IoWorker, PassesTasksBothWaysInOrderWithTheirBytes) {
  constexpr std::size_t kTaskCount = 1000;
  for (const bool has_thread : {false, true}) {
    Reactor reactor;
    IoWorker worker(reactor, has_thread);
    worker.start_thread();
    std::vector<Bytes> sent;
    std::vector<Bytes> received;
    for (std::size_t index = 0; index < kTaskCount; ++index) {
      sent.emplace_back(index % 100, static_cast<std::uint8_t>(index));
      worker.get_worker_queue().submit_task(sent.back(), [&](ByteView bytes) {
        worker.get_main_queue().submit_task(bytes,
                                            [&](ByteView copy) { received.emplace_back(copy.begin(), copy.end()); });
      });
    }
    while (received.size() < kTaskCount) reactor.poll_events(1s);
    worker.stop_thread();
    EXPECT_EQ(received, sent);
  }
}

TEST(IoWorker, ReportsAnErrorOnTheMainThread) {
  Reactor reactor;
  IoWorker worker(reactor, true);
  worker.start_thread();
  worker.get_worker_queue().submit_task({}, [](ByteView) { throw std::runtime_error("no device"); });
  const auto run_main_loop = [&] {
    for (;;) {
      reactor.poll_events(1ms);
      worker.check_thread();
    }
  };
  EXPECT_THAT(run_main_loop, testing::ThrowsMessage<std::runtime_error>("no device"));
}

TEST(LagStatistics, CountsEachStallOnce) {
  LagStatistics lag;
  for (const Duration due_time : {0ms, 1ms, 2ms, 9ms}) lag.record_packet(due_time, 10ms);
  lag.record_packet(20ms, 26ms);
  EXPECT_EQ(lag.stall_count, 2);
  EXPECT_EQ(lag.stall_time, 16ms);
  LagStatistics total;
  total.merge_statistics(lag);
  EXPECT_NEAR(total.packet_lags.get_quantile_ms(0.5), 8, 0.02);
}

}  // namespace
}  // namespace kestrel::lab::namespaces
