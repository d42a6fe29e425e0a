#include <gtest/gtest.h>

#include <atomic>
#include <fstream>
#include <mutex>
#include <thread>

#include "bulk/realtime_sync.hpp"
#include "network_namespace.hpp"

namespace kestrel {
namespace {

// Returns the priority field of proc_pid_stat(5), which is negative for a real-time one.
int read_effective_priority() {
  std::ifstream file("/proc/thread-self/stat");
  std::string field;
  std::getline(file, field, ')');
  for (int index = 3; index <= 18; ++index) file >> field;
  return std::stoi(field);
}

TEST(PriorityMutex, OwnerInheritsThePriorityOfARealTimeWaiter) {
  PriorityMutex mutex;
  std::atomic<int> error = 0;
  std::jthread waiter;
  const std::lock_guard lock(mutex);
  waiter = std::jthread([&] {
    const sched_param parameters{.sched_priority = 1};
    error = pthread_setschedparam(pthread_self(), SCHED_FIFO, &parameters);
    const std::lock_guard waiter_lock(mutex);
  });
  EXPECT_TRUE(wait_until([&] { return error != 0 || read_effective_priority() < 0; }));
  if (error != 0) GTEST_SKIP() << "real-time scheduling is not permitted";
}

}  // namespace
}  // namespace kestrel
