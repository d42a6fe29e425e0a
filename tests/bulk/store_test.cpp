#include "bulk/store.hpp"

#include <gtest/gtest.h>

#include "storage/memory_volume.hpp"

namespace kestrel {
namespace {

TEST(StoreTest, ReportsAMissingPayloadAsCorruption) {
  MemoryVolume volume;
  Store store(volume, StoreAccess::kReadWrite);
  store.get_payloads().write_payload(2, 0, Bytes(10));
  // No chunk precedes payload 1, and a chunk of another payload precedes payload 3.
  for (const std::uint64_t payload_key : {1, 3}) {
    Bytes output(10);
    try {
      store.get_payloads().read_payload(payload_key, 0, output);
      ADD_FAILURE() << "read the missing payload " << payload_key;
    } catch (const StoreError& error) {
      EXPECT_EQ(error.get_failure(), StoreFailure::kCorrupt) << "payload " << payload_key;
    }
  }
}

}  // namespace
}  // namespace kestrel
