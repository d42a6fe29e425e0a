// A damaged store of format 1 or 2, which is migrated, repaired, listed and read.
#include <set>

#include "../tests/bulk/released_store.hpp"
#include "bulk/core.hpp"
#include "bulk/records.hpp"
#include "fuzz_target.hpp"

namespace kestrel {
namespace {

// Returns the payloads in the inbox.
std::set<Bytes> use_store(MemoryVolume& volume, bool is_consuming) {
  SeededRandom random(1);
  BulkCore core({}, {{PeerId{0}, "node-0"}, {PeerId{1}, "node-1"}}, volume, random, {});
  const StreamAddress inbox{"node-0", "log"};
  std::set<Bytes> payloads;
  for (TimePoint now{1h}; now < TimePoint{1h + 15s}; now += 3s) {
    core.process_timeouts(now);
    static_cast<void>(core.post_message({"node-1", "log"}, Bytes(20'000), "key", now));
    if (!is_consuming) break;
    static_cast<void>(core.list_messages({}, {}, now));
    static_cast<void>(core.retry_messages({}, {}, now));
    const auto message = core.read_inbox(inbox, now, kMaxMessageBytes, InboxAccess::kAllowRepeats);
    if (!message || !*message) continue;
    payloads.insert((*message)->payload);
    static_cast<void>(core.acknowledge_message(inbox, (*message)->id, now));
  }
  return payloads;
}

struct IntactStores {
  IntactStores() {
    for (const char* prefix : {"sender-", "receiver-"}) {
      MemoryVolume volume;
      volume.restore_snapshot(snapshots.emplace_back(load_released_store(1, prefix)));
      use_store(volume, /*is_consuming=*/false);
      snapshots.push_back(volume.take_snapshot());
      payloads.merge(use_store(volume, /*is_consuming=*/true));
    }
    KESTREL_CHECK(!payloads.empty());
  }

  std::vector<MemoryVolume::Snapshot> snapshots;
  std::set<Bytes> payloads;
};

}  // namespace

void run_input(ByteView input) {
  static const IntactStores kStores;
  decode_epoch(input);

  ByteReader reader(input);
  MemoryVolume::Snapshot snapshot = kStores.snapshots[reader.read_byte() % kStores.snapshots.size()];
  for (std::size_t change_count = 1 << reader.read_byte() % 10; change_count > 0; --change_count) {
    Bytes& file = std::next(snapshot.begin(), reader.read_byte() % std::ssize(snapshot))->second;
    const std::size_t offset = reader.read_integer(3);
    if (!file.empty()) file[offset % file.size()] ^= reader.read_byte();
  }
  MemoryVolume volume;
  volume.restore_snapshot(snapshot);
  KESTREL_CHECK(std::ranges::includes(kStores.payloads, use_store(volume, /*is_consuming=*/true)));
}

}  // namespace kestrel
