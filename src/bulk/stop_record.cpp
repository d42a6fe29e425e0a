#include "bulk/stop_record.hpp"

#include <fmt/core.h>

#include "base/strings.hpp"
#include "bulk/checksum.hpp"

namespace kestrel {
namespace {

constexpr const char* kStopRecordName = "stopped";

// The change times of the directory and of the state directory show that one of them has been moved back.
std::uint64_t get_file_hash(const Volume& volume) {
  return compute_content_hash(to_bytes(fmt::format("{} {} {}", volume.get_change_stamp(kDatabaseName),
                                                   volume.get_change_stamp("."), volume.get_change_stamp(".."))));
}

}  // namespace

void allocate_stop_record(Volume& volume) {
  try {
    if (volume.open_file(kStopRecordName, StoreAccess::kReadOnly)->get_size() > 0) return;
    volume.open_file(kStopRecordName, StoreAccess::kReadWrite)->write_bytes(0, Bytes(sizeof(std::uint64_t)));
  } catch (const StoreError&) {
    // The store works without it, and the stop tries again.
    return;
  }
}

void save_stop_record(Volume& volume, const StoreHeader& header) {
  // Creating the file changes the directory.
  const std::unique_ptr<VolumeFile> file = volume.open_file(kStopRecordName, StoreAccess::kReadWrite);
  std::array<std::uint8_t, sizeof(std::uint64_t)> bytes{};
  ByteWriter(bytes).write_integer(get_commit_hash(header) ^ get_file_hash(volume), bytes.size());
  file->write_bytes(0, bytes);
  file->sync_data();
}

std::uint64_t load_stop_record(Volume& volume) {
  std::array<std::uint8_t, sizeof(std::uint64_t)> bytes{};
  try {
    if (!volume.open_file(kStopRecordName, StoreAccess::kReadOnly)->read_bytes(0, bytes)) return 0;
  } catch (const StoreError&) {
    return 0;
  }
  return ByteReader(bytes).read_integer(bytes.size()) ^ get_file_hash(volume);
}

std::uint64_t get_commit_hash(const StoreHeader& header) {
  return compute_content_hash(to_bytes(fmt::format("{} {} {} {}", header.boot_id, header.commit_number,
                                                   header.monotonic_time.count(), header.wall_time.count())));
}

}  // namespace kestrel
