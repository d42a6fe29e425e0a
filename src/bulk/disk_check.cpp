#include "bulk/disk_check.hpp"

#include <fmt/core.h>

#include <bit>

#include "bulk/schema.hpp"
#include "bulk/slot_file.hpp"

namespace kestrel {
namespace {

// A block is unreadable after this many failed reads, each followed by a successful read of another block. Random
// errors of any frequency do that with a probability of at most 2^-48.
constexpr int kReadAttemptCount = 24;
constexpr std::size_t kMaxUnreadableBlockCount = 64;

// The sizes and offsets of SQLite's log format.
constexpr std::size_t kLogHeaderBytes = 32;
constexpr std::size_t kLogSaltOffset = 16;
constexpr std::size_t kFrameHeaderBytes = 24;
constexpr std::size_t kFrameCommitOffset = 4;
constexpr std::size_t kFrameSaltOffset = 8;

bool can_read(VolumeFile& file, std::uint64_t offset, MutableByteView buffer) {
  try {
    file.read_bytes(offset, buffer);
    return true;
  } catch (const StoreError&) {
    return false;
  }
}

// `reference` is a file whose first block must stay readable.
std::vector<std::uint64_t> find_unreadable_blocks(VolumeFile& file, VolumeFile& reference) {
  std::vector<std::uint64_t> offsets;
  Bytes buffer(kSlotBytes);
  const MutableByteView block = MutableByteView(buffer).first(kPageBytes);
  const std::uint64_t size = file.get_size();
  for (std::uint64_t start = 0; start < size; start += buffer.size()) {
    if (can_read(file, start, buffer)) continue;
    for (std::uint64_t offset = start; offset < std::min(size, start + buffer.size()); offset += kPageBytes) {
      int failure_count = 0;
      for (; failure_count < kReadAttemptCount && !can_read(file, offset, block); ++failure_count) {
        reference.read_bytes(0, block);
      }
      if (failure_count == kReadAttemptCount) offsets.push_back(offset);
      if (offsets.size() > kMaxUnreadableBlockCount) {
        throw StoreError(StoreFailure::kOther, fmt::format("over {} blocks are unreadable", kMaxUnreadableBlockCount));
      }
    }
  }
  return offsets;
}

// The log's running checksum, over 32-bit words in this host's byte order.
class LogChecksum {
 public:
  void add_bytes(ByteView bytes) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(sums_)) {
      std::array<std::uint32_t, 2> words{};
      std::memcpy(words.data(), &bytes[offset], sizeof(words));
      sums_[0] += words[0] + sums_[1];
      sums_[1] += words[1] + sums_[0];
    }
  }

  // `header` ends with the stored checksum.
  [[nodiscard]] bool matches_header(ByteView header) const {
    return ByteReader(header.last(8)).read_integer(8) == (std::uint64_t{sums_[0]} << 32 | sums_[1]);
  }

 private:
  std::array<std::uint32_t, 2> sums_{};
};

// SQLite writes the checksums in the writer's byte order, and every supported host is little-endian.
static_assert(std::endian::native == std::endian::little);

}  // namespace

std::size_t erase_unreadable_blocks(Volume& volume) {
  const std::unique_ptr<VolumeFile> database = volume.open_file(kDatabaseName, StoreAccess::kReadWrite);
  const std::unique_ptr<VolumeFile> payloads = volume.open_file(kPayloadFileName, StoreAccess::kReadWrite);
  std::size_t block_count = 0;
  for (const auto& [file, offsets] : {std::pair(database.get(), find_unreadable_blocks(*database, *database)),
                                      std::pair(payloads.get(), find_unreadable_blocks(*payloads, *database))}) {
    for (const std::uint64_t offset : offsets) file->write_bytes(offset, Bytes(kPageBytes));
    if (!offsets.empty()) file->sync_data();
    block_count += offsets.size();
  }
  return block_count;
}

bool has_unreachable_commits(Volume& volume) {
  if (volume.find_file_id(kLogName) == 0) return false;
  const std::unique_ptr<VolumeFile> log = volume.open_file(kLogName, StoreAccess::kReadOnly);
  std::array<std::uint8_t, kLogHeaderBytes> header{};
  if (!log->read_bytes(0, header)) return false;
  const ByteView salt = ByteView(header).subspan(kLogSaltOffset, 8);
  LogChecksum checksum;
  checksum.add_bytes(ByteView(header).first(kLogHeaderBytes - 8));
  bool is_intact = checksum.matches_header(header);

  // Only the last commit can be incomplete, because each is synced before the next begins.
  int commit_count = 0;
  Bytes frame(kFrameHeaderBytes + kPageBytes);
  for (std::uint64_t offset = header.size(); log->read_bytes(offset, frame); offset += frame.size()) {
    const ByteView frame_header = ByteView(frame).first(kFrameHeaderBytes);
    const bool is_current = std::ranges::equal(frame_header.subspan(kFrameSaltOffset, salt.size()), salt);
    checksum.add_bytes(frame_header.first(kFrameSaltOffset));
    checksum.add_bytes(ByteView(frame).subspan(kFrameHeaderBytes));
    is_intact = is_intact && is_current && checksum.matches_header(frame_header);
    const bool is_commit = ByteReader(frame_header.subspan(kFrameCommitOffset)).read_integer(4) != 0;
    if (!is_intact && is_current && is_commit) ++commit_count;
  }
  return commit_count > 1;
}

}  // namespace kestrel
