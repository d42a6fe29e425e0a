#include "files/source_reader.hpp"

#include <algorithm>
#include <chrono>

namespace kestrel {
namespace {

// sysfs reports one page, which has up to this size.
constexpr std::uint64_t kMaxGeneratedReportedBytes = 65536;
constexpr std::size_t kSnapshotReadBytes = 16384;

}  // namespace

void OutgoingFile::set_status(const struct stat& status) {
  version = get_file_version(status);
  hole_size = version.size - std::min(version.size, get_allocated_bytes(status));
}

void take_snapshot_if_generated(OutgoingFile& file, const FileOpener& open_file) {
  if (file.is_directory || file.hole_size < file.version.size || file.version.size > kMaxGeneratedReportedBytes) return;
  const FileDescriptor descriptor = open_file(file);
  Bytes contents;
  for (std::array<std::uint8_t, kSnapshotReadBytes> buffer;;) {
    const ssize_t size = read(descriptor.get_number(), buffer.data(), buffer.size());
    check_file_operation(size, "read the file");
    if (size == 0) break;
    contents.insert(contents.end(), buffer.begin(), buffer.begin() + size);
    if (contents.size() > kMaxSnapshotBytes) {
      throw FileError(fmt::format("it reports {} bytes and has more than {}; copy it to a regular file first",
                                  file.version.size, kMaxSnapshotBytes));
    }
  }
  // An ordinary file whose size has changed fails later, as changed.
  if (contents.size() == file.version.size ||
      get_file_version(read_file_status(descriptor)).size != file.version.size) {
    return;
  }
  const std::int64_t time_ns = std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
  file.version = {contents.size(), time_ns, time_ns};
  file.hole_size = 0;
  file.snapshot = std::move(contents);
}

void SourceReader::read_bytes(std::uint64_t offset, MutableByteView output) {
  if (file_.snapshot) {
    copy_bytes(ByteView(*file_.snapshot).subspan(offset, output.size()), output);
    if (!hash_) hash_ = compute_hash(*file_.snapshot);
    return;
  }
  const FileDescriptor file = open_file_(file_);
  check_version(file);
  try {
    hasher_.read_prefix(file, offset, stop_token_);
    if (!read_range(file, offset, output)) throw FileError("the file is shorter than its reported size");
    std::array<std::uint8_t, 1> next_byte{};
    if (offset + output.size() == file_.version.size && read_range(file, file_.version.size, next_byte)) {
      throw FileError("the file is longer than its reported size");
    }
  } catch (const FileError&) {
    check_version(file);
    throw;
  }
  check_version(file);
  hasher_.append_bytes(hasher_.get_new_bytes(offset, output));
  if (hash_ || hasher_.get_size() < file_.version.size) return;
  if (required_hash_ && required_hash_ != hasher_.finish_hash()) throw FileChangedError();
  // The last bytes make the receiver publish the file, which must not be a mixture of two contents.
  if (may_have_changed() && read_current_state().hash != hasher_.finish_hash()) throw FileChangedError();
  hash_ = hasher_.finish_hash();
}

FileContentState SourceReader::read_current_state() const {
  if (file_.snapshot) return {file_.version, compute_hash(*file_.snapshot)};
  const FileDescriptor file = open_file_(file_);
  check_version(file);
  FileContentState state{get_file_version(read_file_status(file))};
  try {
    state.hash = compute_file_hash(file, file_.version.size, stop_token_);
  } catch (const FileError&) {
    check_version(file);
    throw;
  }
  check_version(file);
  if (required_hash_ && required_hash_ != state.hash) throw FileChangedError();
  return state;
}

void SourceReader::check_version() const {
  if (!file_.snapshot && !file_.is_directory) check_version(open_file_(file_));
}

void SourceReader::reset_hash() {
  hasher_ = {};
  hash_.reset();
}

void SourceReader::check_version(const FileDescriptor& file) const {
  if (!get_file_version(read_file_status(file)).has_same_size_and_modification_time(file_.version)) {
    throw FileChangedError();
  }
}

bool SourceReader::may_have_changed() const try {
  const FileDescriptor file = open_file_(file_);
  return !try_acquire_read_lease(file) || get_file_version(read_file_status(file)) != file_.version;
} catch (const FileError&) {
  return true;
}

}  // namespace kestrel
