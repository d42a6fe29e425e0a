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
// Another format's or another application's first page differs in far more bytes.
constexpr std::size_t kMaxRestoredByteCount = 16;

// The sizes and offsets of SQLite's log format.
constexpr std::uint64_t kLogMagicAndVersion = 0x377f0682'002de218;
constexpr std::size_t kLogHeaderBytes = 32;
constexpr std::size_t kLogSaltOffset = 16;
constexpr std::size_t kFrameHeaderBytes = 24;
constexpr std::size_t kFrameCommitOffset = 4;
constexpr std::size_t kFrameSaltOffset = 8;
constexpr std::size_t kFrameBytes = kFrameHeaderBytes + kPageBytes;
constexpr std::size_t kSaltBytes = 8;
constexpr std::size_t kChecksumBytes = 8;
// A checkpoint ignores a page past the end of the database.
constexpr std::uint64_t kUnusedPageNumber = 0x7fff'ffff;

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
  LogChecksum() = default;
  // `header` ends with a stored checksum.
  explicit LogChecksum(ByteView header) {
    ByteReader reader(header.last(kChecksumBytes));
    for (std::uint32_t& sum : sums_) sum = static_cast<std::uint32_t>(reader.read_integer(sizeof(sum)));
  }

  bool operator==(const LogChecksum&) const = default;

  [[nodiscard]] LogChecksum add_bytes(ByteView bytes) const {
    LogChecksum result = *this;
    auto& [first_sum, second_sum] = result.sums_;
    for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(sums_)) {
      std::array<std::uint32_t, 2> words{};
      std::memcpy(words.data(), &bytes[offset], sizeof(words));
      first_sum += words[0] + second_sum;
      second_sum += words[1] + first_sum;
    }
    return result;
  }

  [[nodiscard]] LogChecksum add_frame(ByteView frame) const {
    return add_bytes(frame.first(kFrameSaltOffset)).add_bytes(frame.subspan(kFrameHeaderBytes));
  }

  void write_to_header(MutableByteView header) const {
    ByteWriter writer(header.last(kChecksumBytes));
    for (const std::uint32_t sum : sums_) writer.write_integer(sum, sizeof(sum));
  }

 private:
  std::array<std::uint32_t, 2> sums_{};
};

// SQLite writes the checksums in the writer's byte order, and every supported host is little-endian.
static_assert(std::endian::native == std::endian::little);

struct LogScan {
  std::array<std::uint8_t, kLogHeaderBytes> header{};  // With a valid checksum.
  // Where each commit ends, from the first damage on.
  std::vector<std::uint64_t> commit_ends;
  bool is_last_commit_intact = false;
  std::uint64_t intact_end = 0;  // Of the last commit before any damage.
};

LogScan scan_log(VolumeFile& log) {
  LogScan scan;
  Bytes frame(kFrameBytes);
  if (!log.read_bytes(0, scan.header) || !log.read_bytes(kLogHeaderBytes, frame)) return scan;
  const ByteView frame_header = ByteView(frame).first(kFrameHeaderBytes);
  const ByteView frame_salt = frame_header.subspan(kFrameSaltOffset, kSaltBytes);
  const MutableByteView salt = MutableByteView(scan.header).subspan(kLogSaltOffset, kSaltBytes);
  const auto compute_header_checksum = [&] {
    return LogChecksum().add_bytes(ByteView(scan.header).first(kLogHeaderBytes - kChecksumBytes));
  };
  // A checksum continues that of the previous frame, whose contents or whose stored checksum may be the damaged part.
  LogChecksum stored(scan.header);
  LogChecksum computed = compute_header_checksum();
  bool is_log_intact = stored == computed;
  if (!is_log_intact) {
    ByteWriter writer(scan.header);
    writer.write_integer(kLogMagicAndVersion, sizeof(kLogMagicAndVersion));
    writer.write_integer(kPageBytes, sizeof(std::uint32_t));
    // Damage to the first sector also takes the salt of the first frame.
    if (ByteReader(frame_salt).read_integer(kSaltBytes) == 0) log.read_bytes(kLogHeaderBytes + kFrameBytes, frame);
    copy_bytes(frame_salt, salt);
    compute_header_checksum().write_to_header(scan.header);
  }

  bool is_commit_intact = true;
  for (std::uint64_t offset = kLogHeaderBytes; log.read_bytes(offset, frame); offset += kFrameBytes) {
    const LogChecksum expected(frame_header);
    const LogChecksum from_stored = stored.add_frame(frame);
    const bool has_checksum = from_stored == expected || computed.add_frame(frame) == expected;
    const bool has_salt = std::ranges::equal(frame_salt, salt);
    // The checksum does not cover the salt, and a frame of an earlier log does not continue an intact one's.
    const bool is_current = has_salt || (is_log_intact && has_checksum);
    stored = expected;
    computed = from_stored;
    is_log_intact = is_log_intact && has_salt && has_checksum;
    is_commit_intact = is_commit_intact && is_current && has_checksum;
    if (!is_current || ByteReader(frame_header.subspan(kFrameCommitOffset)).read_integer(4) == 0) continue;
    if (is_log_intact) {
      scan.intact_end = offset + kFrameBytes;
    } else {
      scan.commit_ends.push_back(offset + kFrameBytes);
    }
    scan.is_last_commit_intact = std::exchange(is_commit_intact, true);
  }
  return scan;
}

// Returns whether it changed the page at `offset`.
bool restore_constant_bytes(VolumeFile& file, std::uint64_t offset, ByteView template_page) {
  // The change counter, the size, the free list and the schema's counter; and the writer's version.
  const auto is_variable = [](std::size_t index) {
    return (index >= 24 && index < 44) || (index >= 92 && index < 100);
  };
  Bytes page(kPageBytes);
  if (!file.read_bytes(offset, page)) return false;
  std::size_t difference_count = 0;
  for (std::size_t index = 0; index < page.size(); ++index) {
    if (is_variable(index) || page[index] == template_page[index]) continue;
    page[index] = template_page[index];
    ++difference_count;
  }
  if (difference_count == 0 || difference_count > kMaxRestoredByteCount) return false;
  file.write_bytes(offset, page);
  return true;
}

// Gives the frames before `end` the salt and the checksums that follow from `header`.
void rewrite_checksums(VolumeFile& log, ByteView header, std::uint64_t end) {
  log.write_bytes(0, header);
  LogChecksum checksum(header);
  Bytes frame(kFrameBytes);
  const MutableByteView frame_header = MutableByteView(frame).first(kFrameHeaderBytes);
  for (std::uint64_t offset = kLogHeaderBytes; offset < end && log.read_bytes(offset, frame); offset += kFrameBytes) {
    if (ByteReader(frame_header).read_integer(4) == 0) ByteWriter(frame_header).write_integer(kUnusedPageNumber, 4);
    copy_bytes(header.subspan(kLogSaltOffset, kSaltBytes), frame_header.subspan(kFrameSaltOffset));
    checksum = checksum.add_frame(frame);
    checksum.write_to_header(frame_header);
    log.write_bytes(offset, frame_header);
  }
  log.sync_data();
}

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

void restore_first_page(Volume& volume, const std::string& template_name) {
  Bytes template_page(kPageBytes);
  if (!volume.open_file(template_name, StoreAccess::kReadOnly)->read_bytes(0, template_page)) return;
  const std::unique_ptr<VolumeFile> database = volume.open_file(kDatabaseName, StoreAccess::kReadWrite);
  if (restore_constant_bytes(*database, 0, template_page)) database->sync_data();
  if (volume.find_file_id(kLogName) == 0) return;

  const std::unique_ptr<VolumeFile> log = volume.open_file(kLogName, StoreAccess::kReadWrite);
  const LogScan scan = scan_log(*log);
  bool is_changed = false;
  std::array<std::uint8_t, 4> page_number{};
  for (std::uint64_t offset = kLogHeaderBytes; offset < scan.intact_end; offset += kFrameBytes) {
    if (log->read_bytes(offset, page_number) && ByteReader(page_number).read_integer(page_number.size()) == 1) {
      is_changed |= restore_constant_bytes(*log, offset + kFrameHeaderBytes, template_page);
    }
  }
  if (is_changed) rewrite_checksums(*log, scan.header, scan.intact_end);
}

bool can_write_files(Volume& volume) {
  try {
    for (const char* name : {kDatabaseName, kLogName, kPayloadFileName}) {
      if (volume.find_file_id(name) == 0) continue;
      const std::unique_ptr<VolumeFile> file = volume.open_file(name, StoreAccess::kReadWrite);
      std::array<std::uint8_t, 1> first_byte{};
      if (file->read_bytes(0, first_byte)) file->write_bytes(0, first_byte);
      file->sync_data();
    }
    // As an attempt to open the store does, so that intermittent read errors fail both.
    scan_log(*volume.open_file(kLogName, StoreAccess::kReadOnly));
    return true;
  } catch (const StoreError&) {
    return false;
  }
}

bool salvage_log(Volume& volume, const std::function<bool()>& is_last_commit_confirmed) {
  if (volume.find_file_id(kLogName) == 0) return false;
  LogScan scan = scan_log(*volume.open_file(kLogName, StoreAccess::kReadOnly));
  // Only the last commit can be incomplete, because each is synced before the next begins.
  if (scan.commit_ends.size() == 1 ? !scan.is_last_commit_intact && !is_last_commit_confirmed()
                                   : !scan.commit_ends.empty() && !scan.is_last_commit_intact) {
    scan.commit_ends.pop_back();
  }
  if (scan.commit_ends.empty()) return false;
  rewrite_checksums(*volume.open_file(kLogName, StoreAccess::kReadWrite), scan.header, scan.commit_ends.back());
  return true;
}

}  // namespace kestrel
