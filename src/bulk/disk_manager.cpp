#include "bulk/disk_manager.hpp"

#include "bulk/frames.hpp"

namespace kestrel {
namespace {

// The expiry of an outbox message adds up to this much to the database, and cannot be refused.
constexpr std::uint64_t kReserveBytesPerMessage = 32;
// Idempotency keys and finished epochs each keep one record for this much of max_bytes, and at least kMinRecordCount.
constexpr std::uint64_t kQuotaBytesPerRecord = 4096;
constexpr std::uint64_t kMinRecordCount = 100'000;
// Without a reserve, the database keeps this much free, because an acknowledgement can need a new page.
constexpr std::uint64_t kMinFreePageBytes = kMarginBytes / 2;
// An acknowledgement can add a key and an id, each with an index entry. All four repeat the peer's and the stream's
// name.
constexpr std::uint64_t kAcknowledgementNameCount = 4;
constexpr std::uint64_t kAcknowledgementBytes = 128;
// The first rows can split a page at each level of those tables. A store always has this much padding.
constexpr std::uint64_t kMinPaddingBytes = 2 * kMaxChunkBytes;

constexpr Duration kMaintenanceInterval = 5s;
// Another program can free space at any time, and nothing reports that.
constexpr Duration kLowSpaceInterval = 1s;
constexpr Duration kMinKeyPruningInterval = 60s;
// A busy store keeps this much of a file free, or a quarter of its size, because it would soon need the space again.
constexpr std::uint64_t kKeptFreePageBytes = std::uint64_t{16} << 20;
constexpr std::uint64_t kKeptFreeSlotBytes = std::uint64_t{128} << 20;
// One step releases this much of the payload file, which bounds its time.
constexpr std::uint64_t kSlotReleaseBytes = std::uint64_t{64} << 20;

}  // namespace

void spend_reserve(Volume& volume) {
  if (volume.get_reserve_bytes() == 0) return;
  try {
    // This empties the log.
    open_database(volume, kDatabaseName, StoreAccess::kReadWrite);
    volume.replace_log_with_reserve(kCheckpointBytes);
  } catch (const StoreError& error) {
    if (error.get_failure() != StoreFailure::kDiskFull) throw;
    volume.release_reserve();
  }
}

void DiskManager::update_budget() {
  update_reserve();
  // A small payload is written twice, to the log and to the database, with some overhead.
  context_.disk_budget =
      context_.has_reserve ? subtract_saturating(volume_.get_available_bytes(), kMarginBytes) / 9 * 4 : 0;
  if (is_space_low()) next_timeout_ = std::min(next_timeout_, context_.now + kLowSpaceInterval);
}

void DiskManager::update_reserve() {
  const std::uint64_t message_count = count_messages(context_.usage) - context_.usage.inbox.count;
  const std::uint64_t size =
      kMinReserveBytes + message_count * kReserveBytesPerMessage / kCheckpointBytes * kCheckpointBytes;
  std::uint64_t reserve_bytes = volume_.get_reserve_bytes();
  if (reserve_bytes > size + (message_count == 0 ? 0 : kCheckpointBytes) &&
      volume_.get_available_bytes() >= kMarginBytes && volume_.allocate_reserve(size)) {
    reserve_bytes = size;
  }
  // The reserve grows in steps, so that a disk with little space has at least the minimum.
  while (reserve_bytes < size) {
    const std::uint64_t next_size = std::max(kMinReserveBytes, reserve_bytes + kCheckpointBytes);
    // Without a reserve the log has kept its space, which is the margin.
    const std::uint64_t log_bytes = reserve_bytes < kMinReserveBytes ? get_log_bytes(volume_) : 0;
    if (volume_.get_available_bytes() < next_size - reserve_bytes + subtract_saturating(kMarginBytes, log_bytes)) break;
    if (!volume_.allocate_reserve(next_size)) {
      // A failed allocation can leave a part, which would take the last of a user's quota.
      if (reserve_bytes < kMinReserveBytes) volume_.release_reserve();
      break;
    }
    reserve_bytes = next_size;
  }
  context_.has_reserve = reserve_bytes >= kMinReserveBytes;
}

void DiskManager::prune_records() {
  const TimePoint now = context_.now;
  const std::uint64_t kept_count =
      std::max(kMinRecordCount, is_space_low() ? 0 : context_.settings.max_bytes / kQuotaBytesPerRecord);
  const std::size_t max_count = context_.is_disk_nearly_full() ? kMessagesPerBatchCheck : kMessageBatchCount;
  if (context_.store.prune_finished_epochs(kept_count, max_count)) next_timeout_ = now;
  if (const auto due_time = context_.store.get_identities().prune_keys(
          context_.get_uptime(), context_.settings.lifetime, kept_count, max_count)) {
    const TimePoint key_timeout = context_.to_monotonic_time(*due_time + context_.downtime);
    next_timeout_ = std::min(next_timeout_, key_timeout <= now ? now : key_timeout + kMinKeyPruningInterval);
  }
}

std::uint64_t DiskManager::get_acknowledgement_bytes() const {
  return std::max(kMinPaddingBytes, kMaxChunkBytes + context_.usage.inbox.count * kAcknowledgementBytes +
                                        context_.inbox_name_bytes * kAcknowledgementNameCount);
}

std::uint64_t DiskManager::get_padding_deficit() {
  return subtract_saturating(get_acknowledgement_bytes(),
                             context_.store.get_payloads().count_padding_chunks() * kMaxChunkBytes);
}

// Free pages serve as well as padding, but only padding can extend the database without rewriting them all.
void DiskManager::grow_padding() {
  Store& store = context_.store;
  while (context_.disk_budget >= kMaxChunkBytes) {
    const std::uint64_t deficit = get_padding_deficit();
    if (deficit == 0 || deficit <= store.get_free_page_bytes()) return;
    store.get_payloads().add_padding_chunk();
    context_.charge_disk(kMaxChunkBytes);
  }
}

void DiskManager::shrink_padding() {
  PayloadTable& payloads = context_.store.get_payloads();
  const std::uint64_t kept_count = (get_acknowledgement_bytes() + kMaxChunkBytes - 1) / kMaxChunkBytes;
  for (std::size_t count = 0; payloads.count_padding_chunks() > kept_count; ++count) {
    if (count == kMessagesPerBatchCheck) {
      next_timeout_ = context_.now;
      return;
    }
    payloads.delete_padding_chunk();
  }
}

void DiskManager::spend_padding() {
  if (!context_.is_disk_nearly_full() || count_messages(context_.usage) == 0) return;
  Store& store = context_.store;
  while (store.get_free_page_bytes() < kMinPaddingBytes && store.get_payloads().count_padding_chunks() > 0) {
    store.get_payloads().delete_padding_chunk();
  }
}

void DiskManager::record_write() {
  is_log_empty_ = false;
  if (!is_shrinking_) write_time_ = context_.now;
  next_timeout_ = std::min(next_timeout_, context_.now + kMaintenanceInterval);
}

bool DiskManager::run_maintenance() {
  const TimePoint now = context_.now;
  grow_padding();
  if (now < next_timeout_) return false;
  Store& store = context_.store;
  // While lifetimes run, the saved clock must stay recent in case the wall clock is wrong after a reboot.
  const bool should_save_clock = context_.usage.stored.count > 0 && now - write_time_ >= kMaintenanceInterval / 2;
  const bool is_idle = now - write_time_ >= kMaintenanceInterval;
  next_timeout_ = is_idle && context_.usage.stored.count == 0 ? kNever : now + kMaintenanceInterval;
  if (is_space_low()) next_timeout_ = now + kLowSpaceInterval;

  prune_records();
  shrink_padding();

  const auto has_excess_space = [&](std::uint64_t free_bytes, std::uint64_t file_bytes, std::uint64_t kept_bytes) {
    return free_bytes > (is_idle || is_space_low() ? 0 : std::max(kept_bytes, file_bytes / 4));
  };
  SlotFile& slots = store.get_payloads().get_slots();
  if (has_excess_space(slots.get_free_bytes(), slots.get_file_bytes(), kKeptFreeSlotBytes)) {
    slots.release_free_slots(kSlotReleaseBytes);
    next_timeout_ = now;
  }
  const std::uint64_t needed_bytes =
      std::max(context_.has_reserve ? 0 : kMinFreePageBytes,
               get_padding_deficit() +
                   (context_.is_disk_nearly_full() && count_messages(context_.usage) > 0 ? 2 * kMinPaddingBytes : 0));
  const std::uint64_t excess_bytes =
      subtract_saturating(store.get_free_page_bytes(), needed_bytes) / kPageBytes * kPageBytes;
  is_shrinking_ = has_excess_space(excess_bytes, store.get_database_bytes(), kKeptFreePageBytes);
  if (is_shrinking_) {
    // Each page that moves is written to the log, so a step must fit in the margin if space is low.
    store.release_free_pages(std::min(excess_bytes, is_space_low() ? kMarginBytes / 4 : 4 * kCheckpointBytes));
    next_timeout_ = now;
  }
  should_flush_log_ = is_space_low() || (is_idle && !is_shrinking_ && !should_save_clock);
  return should_save_clock;
}

void DiskManager::finish_maintenance() {
  is_shrinking_ = false;
  // Without a reserve the log may be unable to grow.
  const bool should_flush_log =
      std::exchange(should_flush_log_, false) || (!context_.has_reserve && !context_.is_read_only);
  if (!should_flush_log || std::exchange(is_log_empty_, true)) return;
  context_.store.flush_log();
  update_budget();
}

bool DiskManager::is_space_low() const { return context_.disk_budget < 2 * kMaxCreditWindowBytes; }

}  // namespace kestrel
