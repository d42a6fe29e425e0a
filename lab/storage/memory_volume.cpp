#include "storage/memory_volume.hpp"

#include <fmt/core.h>
#include <sqlite3.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

#include "base/arithmetic.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kBlockBytes = 4096;

// A write or a truncation that has not been synced.
struct Change {
  std::size_t offset = 0;
  Bytes old_bytes;
  std::size_t old_size = 0;
  std::optional<Bytes> new_bytes;  // Nothing for a truncation at `offset`.
};

struct File {
  Bytes bytes;
  std::vector<Change> changes;
  // The contents of the device, if it lacks writes that are not in `changes`.
  std::unique_ptr<File> device_file;
  std::set<std::size_t> hole_blocks;
  std::set<std::size_t> unreadable_blocks;

  [[nodiscard]] std::uint64_t get_used_bytes() const {
    return subtract_saturating(bytes.size(), hole_blocks.size() * kBlockBytes);
  }

  void write_bytes(std::size_t offset, ByteView data) {
    bytes.resize(std::max(bytes.size(), offset + data.size()));
    copy_bytes(data, MutableByteView(bytes).subspan(offset));
  }

  void apply_change(const Change& change) {
    if (change.new_bytes) {
      write_bytes(change.offset, *change.new_bytes);
    } else {
      bytes.resize(change.offset);
    }
  }

  void record_change(std::size_t offset, std::optional<Bytes> new_bytes) {
    ByteView old_bytes = ByteView(bytes).subspan(std::min(offset, bytes.size()));
    if (new_bytes) old_bytes = old_bytes.first(std::min(old_bytes.size(), new_bytes->size()));
    changes.push_back({offset, {old_bytes.begin(), old_bytes.end()}, bytes.size(), std::move(new_bytes)});
    apply_change(changes.back());
  }

  // Leaves `changes` as it is, and returns `bytes` to the contents of the device.
  void load_from_device() {
    for (const Change& change : std::views::reverse(changes)) {
      write_bytes(change.offset, change.old_bytes);
      bytes.resize(change.old_size);
    }
    if (device_file) bytes = std::exchange(device_file, nullptr)->bytes;
  }

  void sync_changes() {
    if (device_file) {
      for (const Change& change : changes) device_file->apply_change(change);
    }
    changes.clear();
  }

  void mark_clean() {
    const Bytes cached_bytes = bytes;
    load_from_device();
    device_file = std::make_unique<File>(File{std::exchange(bytes, cached_bytes)});
    changes.clear();
  }
};

bool is_failure(DiskOutcome outcome) {
  return outcome == DiskOutcome::kFail || outcome == DiskOutcome::kFailAndMarkClean;
}

struct Disk {
  std::map<std::string, File> files;
  std::uint64_t capacity = std::uint64_t{1} << 50;
  std::uint64_t reserve_bytes = 0;
  bool is_copy_on_write = false;
  std::function<DiskOutcome(DiskOperation)> injector;

  [[nodiscard]] DiskOutcome decide_outcome(DiskOperation operation) const {
    return injector ? injector(operation) : DiskOutcome::kSucceed;
  }

  int sync_file(File& file) const {
    const DiskOutcome outcome = decide_outcome(DiskOperation::kSync);
    if (outcome == DiskOutcome::kSucceed) file.sync_changes();
    if (outcome == DiskOutcome::kFailAndMarkClean) file.mark_clean();
    return is_failure(outcome) ? SQLITE_IOERR_FSYNC : SQLITE_OK;
  }

  // Runs `action` unless the injector decides otherwise, and returns an SQLite result code.
  template <typename Action>
  int run_operation(DiskOperation operation, int error_code, Action action) {
    const DiskOutcome outcome = decide_outcome(operation);
    if (outcome == DiskOutcome::kSucceed) return action();
    return is_failure(outcome) ? error_code : SQLITE_OK;
  }

  [[nodiscard]] std::uint64_t get_used_bytes() const {
    std::uint64_t used_bytes = reserve_bytes;
    for (const auto& [name, file] : files) used_bytes += file.get_used_bytes();
    return used_bytes;
  }

  [[nodiscard]] std::uint64_t get_available_bytes() const { return capacity - std::min(capacity, get_used_bytes()); }
};

struct Handle {
  sqlite3_file base;
  Disk* disk;
  File* file;
  int error_number;
};

Handle& get_handle(sqlite3_file* file) { return *reinterpret_cast<Handle*>(file); }
Disk& get_disk(sqlite3_vfs* vfs) { return *static_cast<Disk*>(vfs->pAppData); }

int read_file(sqlite3_file* file, void* output, int size, sqlite3_int64 offset) {
  Handle& handle = get_handle(file);
  // As SQLite's Unix VFS reports EIO.
  const auto block = handle.file->unreadable_blocks.lower_bound(offset / kBlockBytes);
  const bool is_unreadable =
      block != handle.file->unreadable_blocks.end() && std::cmp_less(*block * kBlockBytes, offset + size);
  if (is_unreadable || is_failure(handle.disk->decide_outcome(DiskOperation::kRead))) {
    handle.error_number = EIO;
    return SQLITE_IOERR_CORRUPTFS;
  }
  const ByteView bytes = handle.file->bytes;
  const ByteView rest = bytes.subspan(std::min<std::size_t>(offset, bytes.size()));
  ByteWriter writer({static_cast<std::uint8_t*>(output), static_cast<std::size_t>(size)});
  writer.write_bytes(rest.first(std::min(rest.size(), writer.get_remaining_size())));
  if (writer.get_remaining_size() == 0) return SQLITE_OK;
  std::ranges::fill(writer.reserve_bytes(writer.get_remaining_size()), 0);
  return SQLITE_IOERR_SHORT_READ;
}

int write_file(sqlite3_file* file, const void* input, int size, sqlite3_int64 offset) {
  const Handle& handle = get_handle(file);
  return handle.disk->run_operation(DiskOperation::kWrite, SQLITE_IOERR_WRITE, [&] {
    std::set<std::size_t>& holes = handle.file->hole_blocks;
    const auto first_hole = holes.lower_bound(offset / kBlockBytes);
    const auto end_hole = holes.lower_bound((offset + size + kBlockBytes - 1) / kBlockBytes);
    const std::uint64_t added_bytes = subtract_saturating(offset + size, handle.file->bytes.size()) +
                                      std::distance(first_hole, end_hole) * kBlockBytes;
    const std::uint64_t needed_bytes = handle.disk->is_copy_on_write ? size : 0;
    if (std::max(added_bytes, needed_bytes) > handle.disk->get_available_bytes()) return SQLITE_FULL;
    holes.erase(first_hole, end_hole);
    std::set<std::size_t>& unreadable = handle.file->unreadable_blocks;
    unreadable.erase(unreadable.lower_bound(offset / kBlockBytes),
                     unreadable.lower_bound((offset + size) / kBlockBytes));
    const auto* bytes = static_cast<const std::uint8_t*>(input);
    handle.file->record_change(offset, Bytes(bytes, bytes + size));
    return SQLITE_OK;
  });
}

int truncate_file(sqlite3_file* file, sqlite3_int64 size) {
  const Handle& handle = get_handle(file);
  return handle.disk->run_operation(DiskOperation::kWrite, SQLITE_IOERR_TRUNCATE, [&] {
    handle.file->record_change(size, std::nullopt);
    std::set<std::size_t>& holes = handle.file->hole_blocks;
    holes.erase(holes.lower_bound(size / kBlockBytes), holes.end());
    if (size == 0) handle.file->bytes.shrink_to_fit();
    return SQLITE_OK;
  });
}

int sync_file(sqlite3_file* file, int /*flags*/) {
  const Handle& handle = get_handle(file);
  return handle.disk->sync_file(*handle.file);
}

constexpr sqlite3_io_methods kFileMethods = {
    .iVersion = 1,
    .xClose = [](sqlite3_file*) { return SQLITE_OK; },
    .xRead = read_file,
    .xWrite = write_file,
    .xTruncate = truncate_file,
    .xSync = sync_file,
    .xFileSize =
        [](sqlite3_file* file, sqlite3_int64* size) {
          *size = static_cast<sqlite3_int64>(get_handle(file).file->bytes.size());
          return SQLITE_OK;
        },
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock =
        [](sqlite3_file*, int* is_locked) {
          *is_locked = 0;
          return SQLITE_OK;
        },
    .xFileControl =
        [](sqlite3_file* file, int operation, void* argument) {
          if (operation != SQLITE_FCNTL_LAST_ERRNO) return SQLITE_NOTFOUND;
          *static_cast<int*>(argument) = get_handle(file).error_number;
          return SQLITE_OK;
        },
    .xSectorSize = [](sqlite3_file*) { return 4096; },
    .xDeviceCharacteristics = [](sqlite3_file*) { return SQLITE_IOCAP_POWERSAFE_OVERWRITE; },
};

int open_vfs_file(sqlite3_vfs* vfs, const char* name, sqlite3_file* file, int flags, int* output_flags) {
  file->pMethods = nullptr;
  if (name == nullptr) return SQLITE_CANTOPEN;
  get_handle(file) = {{&kFileMethods}, &get_disk(vfs), &get_disk(vfs).files[name]};
  if (output_flags != nullptr) *output_flags = flags;
  return SQLITE_OK;
}

int delete_file(sqlite3_vfs* vfs, const char* name, int /*should_sync_directory*/) {
  return get_disk(vfs).run_operation(DiskOperation::kWrite, SQLITE_IOERR_DELETE, [&] {
    get_disk(vfs).files.erase(name);
    return SQLITE_OK;
  });
}

// As in SQLite's Unix VFS, an empty file counts as missing.
int check_access(sqlite3_vfs* vfs, const char* name, int /*flags*/, int* result) {
  const auto file = get_disk(vfs).files.find(name);
  *result = file != get_disk(vfs).files.end() && !file->second.bytes.empty() ? 1 : 0;
  return SQLITE_OK;
}

int resolve_path(sqlite3_vfs* /*vfs*/, const char* name, int size, char* output) {
  sqlite3_snprintf(size, output, "%s", name);
  return SQLITE_OK;
}

void check_result(int result, std::string_view verb, const std::string& name) {
  if (result == SQLITE_OK) return;
  if (result == SQLITE_IOERR_CORRUPTFS) throw StoreError(StoreFailure::kUnreadable, "cannot read " + name);
  throw StoreError(result == SQLITE_FULL ? StoreFailure::kDiskFull : StoreFailure::kOther,
                   fmt::format("cannot {} {}", verb, name));
}

class MemoryFile final : public VolumeFile {
 public:
  MemoryFile(Disk& disk, const std::string& name, StoreAccess access)
      : handle_{{&kFileMethods},
                &disk,
                access == StoreAccess::kReadWrite || disk.files.contains(name) ? &disk.files[name] : &empty_file_},
        name_(name) {}

  [[nodiscard]] std::uint64_t get_size() const override { return handle_.file->bytes.size(); }

  bool read_bytes(std::uint64_t offset, MutableByteView output) override {
    const int result =
        read_file(&handle_.base, output.data(), static_cast<int>(output.size()), static_cast<sqlite3_int64>(offset));
    if (result != SQLITE_IOERR_SHORT_READ) check_result(result, "read", name_);
    return result == SQLITE_OK;
  }

  void write_bytes(std::uint64_t offset, ByteView bytes) override {
    check_result(
        write_file(&handle_.base, bytes.data(), static_cast<int>(bytes.size()), static_cast<sqlite3_int64>(offset)),
        "write", name_);
  }

  void sync_data() override { check_result(sync_file(&handle_.base, 0), "sync", name_); }

  void truncate_to(std::uint64_t size) override {
    check_result(truncate_file(&handle_.base, static_cast<sqlite3_int64>(size)), "truncate", name_);
  }

  void punch_hole(std::uint64_t offset, std::uint64_t size) override {
    const auto punch = [&] {
      size = std::min(size, subtract_saturating(get_size(), offset));
      if (size > 0) handle_.file->record_change(offset, Bytes(size));
      for (std::size_t block = offset / kBlockBytes; block < (offset + size) / kBlockBytes; ++block) {
        handle_.file->hole_blocks.insert(block);
      }
      return SQLITE_OK;
    };
    check_result(handle_.disk->run_operation(DiskOperation::kWrite, SQLITE_IOERR_WRITE, punch), "free space in", name_);
  }

 private:
  File empty_file_;
  Handle handle_;
  std::string name_;
};

}  // namespace

struct MemoryVolume::FileSystem {
  Disk disk;
  std::string name;
  sqlite3_vfs vfs{};
  std::uint64_t restore_count = 0;
  std::uint64_t stamp = 0;  // Of all files.
};

MemoryVolume::MemoryVolume() : file_system_(std::make_unique<FileSystem>()) {
  file_system_->name = fmt::format("kestrel-memory-{}", static_cast<const void*>(this));
  // Randomness, time and sleep come from the default VFS. They affect only the log's salt.
  sqlite3_vfs& vfs = file_system_->vfs = *sqlite3_vfs_find(nullptr);
  vfs.szOsFile = sizeof(Handle);
  vfs.zName = file_system_->name.c_str();
  vfs.pAppData = &file_system_->disk;
  vfs.xOpen = open_vfs_file;
  vfs.xDelete = delete_file;
  vfs.xAccess = check_access;
  vfs.xFullPathname = resolve_path;
  vfs.xGetLastError = nullptr;
  KESTREL_CHECK(sqlite3_vfs_register(&vfs, 0) == SQLITE_OK);
}

MemoryVolume::~MemoryVolume() { sqlite3_vfs_unregister(&file_system_->vfs); }

void MemoryVolume::set_capacity(std::uint64_t bytes) { file_system_->disk.capacity = bytes; }
std::uint64_t MemoryVolume::get_used_bytes() const { return file_system_->disk.get_used_bytes(); }
std::uint64_t MemoryVolume::get_available_bytes() const { return file_system_->disk.get_available_bytes(); }
const char* MemoryVolume::get_vfs_name(StoreAccess /*access*/) const { return file_system_->name.c_str(); }

void MemoryVolume::set_fault_injector(std::function<DiskOutcome(DiskOperation)> injector) {
  file_system_->disk.injector = std::move(injector);
}

void MemoryVolume::make_block_unreadable(const std::string& name, std::size_t offset) {
  file_system_->disk.files.at(name).unreadable_blocks.insert(offset / kBlockBytes);
}

void MemoryVolume::drop_unsynced_writes(SeededRandom& random, double survival_probability) {
  for (auto& [name, file] : file_system_->disk.files) {
    file.load_from_device();
    for (const Change& change : file.changes) {
      if (random.draw_uniform() < survival_probability) file.apply_change(change);
    }
    file.changes.clear();
  }
}

MemoryVolume::Snapshot MemoryVolume::take_snapshot() const {
  Snapshot snapshot;
  for (const auto& [name, file] : file_system_->disk.files) snapshot[name] = file.bytes;
  return snapshot;
}

void MemoryVolume::restore_snapshot(const Snapshot& snapshot) {
  file_system_->stamp = ++file_system_->restore_count;
  file_system_->disk.files.clear();
  for (const auto& [name, bytes] : snapshot) file_system_->disk.files[name].bytes = bytes;
}

MemoryVolume::Image MemoryVolume::take_image() const { return {take_snapshot(), file_system_->stamp}; }

void MemoryVolume::restore_image(const Image& image) {
  restore_snapshot(image.files);
  file_system_->stamp = image.stamp;
}

void MemoryVolume::restore_unsynced_snapshot(const Snapshot& snapshot) {
  file_system_->stamp = ++file_system_->restore_count;
  file_system_->disk.files.clear();
  for (const auto& [name, bytes] : snapshot) file_system_->disk.files[name].record_change(0, bytes);
}

void MemoryVolume::reload_log() {
  Disk& disk = file_system_->disk;
  const auto log = disk.files.find(kLogName);
  if (log == disk.files.end()) return;
  check_result(disk.sync_file(log->second), "sync", log->first);
  if (log->second.changes.empty()) log->second.load_from_device();
}

std::unique_ptr<VolumeFile> MemoryVolume::open_file(const std::string& name, StoreAccess access) {
  return std::make_unique<MemoryFile>(file_system_->disk, name, access);
}

std::uint64_t MemoryVolume::find_file_id(const std::string& name) const { return file_system_->disk.files.count(name); }

std::string MemoryVolume::get_change_stamp(const std::string& /*name*/) const {
  return std::to_string(file_system_->stamp);
}

std::string MemoryVolume::get_birth_stamp(const std::string& name) const {
  return find_file_id(name) == 0 ? "" : get_change_stamp(name);
}

void MemoryVolume::rename_file(const std::string& name, const std::string& new_name) {
  auto& files = file_system_->disk.files;
  const auto rename = [&] {
    if (auto node = files.extract(name)) files[new_name] = std::move(node.mapped());
    return SQLITE_OK;
  };
  check_result(file_system_->disk.run_operation(DiskOperation::kWrite, SQLITE_IOERR_WRITE, rename), "rename", name);
}

void MemoryVolume::remove_file(const std::string& name) {
  check_result(delete_file(&file_system_->vfs, name.c_str(), 1), "delete", name);
}

bool MemoryVolume::allocate_reserve(std::uint64_t size) {
  Disk& disk = file_system_->disk;
  if (size > disk.reserve_bytes + disk.get_available_bytes()) return false;
  disk.reserve_bytes = size;
  return true;
}

void MemoryVolume::release_reserve() { file_system_->disk.reserve_bytes = 0; }

std::uint64_t MemoryVolume::get_reserve_bytes() const { return file_system_->disk.reserve_bytes; }

void MemoryVolume::replace_log_with_reserve(std::uint64_t size) {
  remove_file(kLogName);
  release_reserve();
  file_system_->disk.files[kLogName].bytes.resize(size);
}

void MemoryVolume::enable_copy_on_write() { file_system_->disk.is_copy_on_write = true; }

}  // namespace kestrel
