#include "files/kept_segment.hpp"

#include <fcntl.h>

#include "crypto/keys.hpp"
#include "files/encoding.hpp"
#include "files/reference_tracker.hpp"

namespace kestrel {
namespace {

constexpr std::uint8_t kFormatVersion = 2;
// FAT needs one directory slot for a name of this length.
constexpr std::size_t kSegmentNameSize = 8;
// An empty directory in a segment.
constexpr const char* kReferenceMarkName = "referenced";
constexpr std::size_t kMaxEntryBytes = kMaxFileNameBytes + 128;
constexpr std::uint64_t kMaxManifestBytes = (KeptSegment::kMaxFileCount + 1) * kMaxEntryBytes;
// Sums and differences of such times do not overflow.
constexpr std::uint64_t kMaxTime = kNever.time_since_epoch().count() / 4;

bool has_only_characters(std::string_view name, std::string_view characters) {
  return name.find_first_not_of(characters) == std::string_view::npos;
}

std::string join_path(const std::string& path, std::string_view name) {
  return path.empty() ? std::string(name) : fmt::format("{}/{}", path, name);
}

// The size depends only on the peer's name and the format.
Bytes encode_header(const SegmentHeader& header) {
  Bytes bytes(1 + (header.save_time ? 3 : 2) * sizeof(std::uint64_t));
  ByteWriter writer(bytes);
  writer.write_byte(header.save_time ? kFormatVersion : 1);
  writer.write_integer(header.offer_time.count(), sizeof(std::uint64_t));
  writer.write_integer(header.position.release_count, sizeof(std::uint64_t));
  if (header.save_time) writer.write_integer(header.save_time->count(), sizeof(std::uint64_t));
  append_bytes(bytes, header.position.run_id);
  append_bytes(bytes, header.peer_key);
  append_text(bytes, header.peer);
  return bytes;
}

std::optional<SegmentHeader> read_header(ByteReader& reader) {
  const std::uint8_t version = reader.read_byte();
  if (version != 1 && version != kFormatVersion) return std::nullopt;
  SegmentHeader header{.offer_time = Duration(std::min(reader.read_integer(sizeof(std::uint64_t)), kMaxTime))};
  header.position.release_count = reader.read_integer(sizeof(std::uint64_t));
  header.save_time.reset();
  if (version > 1) header.save_time = Duration(std::min(reader.read_integer(sizeof(std::uint64_t)), kMaxTime));
  read_array(reader, header.position.run_id);
  read_array(reader, header.peer_key);
  header.peer = read_text(reader, kMaxNameComponentBytes);
  if (!check_file_name(header.peer) || header.peer.find('/') != std::string::npos) return std::nullopt;
  return header;
}

void append_entry(Bytes& bytes, const KeptFile& file) {
  append_text(bytes, file.name);
  append_bytes(bytes, file.version_id);
  append_bytes(bytes, file.hash);
  append_varint(bytes, file.size);
  append_varint(bytes, static_cast<std::uint64_t>(file.modification_time_ns));
  append_varint(bytes, file.allocated_bytes);
  append_varint(bytes, file.has_other_link ? 1 : 0);
  append_varint(bytes, file.keep_time.count());
}

std::optional<KeptFile> read_entry(ByteReader& reader) {
  KeptFile file{std::string(read_text(reader, kMaxFileNameBytes))};
  read_array(reader, file.version_id);
  read_array(reader, file.hash);
  file.size = reader.read_varint(INT64_MAX);
  file.modification_time_ns = static_cast<std::int64_t>(reader.read_varint());
  file.allocated_bytes = reader.read_varint(INT64_MAX);
  file.has_other_link = reader.read_varint(1) == 1;
  file.keep_time = Duration(reader.read_varint(kMaxTime));
  if (!reader.is_valid() || !check_file_name(file.name)) return std::nullopt;
  return file;
}

// Another user's directory could show that user the files, or have the daemon send files of that user's choice. The
// parent's owner controls all of them anyway, and on FAT owns every entry.
FileDescriptor open_keep_directory(const FileDescriptor& parent) {
  FileDescriptor directory = open_entry(parent, kKeepDirectoryName, O_RDONLY | O_DIRECTORY);
  const uid_t owner = read_file_status(directory).st_uid;
  if (owner != geteuid() && owner != read_file_status(parent).st_uid) {
    throw FileError(fmt::format("{} belongs to user {}, which is not the daemon's", kKeepDirectoryName, owner), EPERM);
  }
  return directory;
}

// A rename fails between mounts, and between the subvolumes of one mount.
auto read_mount_identity(const FileDescriptor& directory) {
  struct statx status{};
  check_file_operation(statx(directory.get_number(), "", AT_EMPTY_PATH, STATX_MNT_ID, &status), "read a file's status");
  return std::tuple(status.stx_mnt_id, status.stx_dev_major, status.stx_dev_minor);
}

}  // namespace

std::string create_keep_directory(const FileDescriptor& root, const std::string& path, SyncBatch& sync_batch) {
  const auto mount = read_mount_identity(open_directory_beneath(root, path));
  for (std::size_t size = 0;; size = std::min(path.find('/', size + 1), path.size())) {
    try {
      const FileDescriptor parent = open_directory_beneath(root, path.substr(0, size));
      if (read_mount_identity(parent) != mount) throw FileError("it is on another mount", EXDEV);
      const int result = mkdirat(parent.get_number(), kKeepDirectoryName, S_IRWXU);
      if (result < 0 && errno != EEXIST) check_file_operation(result, "create a directory for sent files");
      const FileDescriptor directory = open_keep_directory(parent);
      check_file_operation(faccessat(directory.get_number(), ".", W_OK, AT_EACCESS), "write to a directory");
      if (result == 0) sync_batch.add_file(parent);
      return join_path(path.substr(0, size), kKeepDirectoryName);
    } catch (const FileError& error) {
      if (size == path.size() || error.error_number == ENOSPC || error.error_number == EDQUOT) throw;
    }
  }
}

std::vector<std::string> list_segments(const FileDescriptor& root, const std::string& path) try {
  std::vector<std::string> paths;
  const FileDescriptor directory = open_keep_directory(open_directory_beneath(root, split_last_component(path).first));
  visit_entries(directory, [&](const std::string& name) {
    if (name.size() == kSegmentNameSize && has_only_characters(name, "0123456789abcdef")) {
      paths.push_back(join_path(path, name));
    }
    return true;
  });
  return paths;
} catch (const FileError& error) {
  if (error.error_number != ENOENT) throw;
  return {};
}

KeptSegment::KeptSegment(const FileDescriptor& root, const std::string& path)
    : root_(root),
      path_(path),
      keep_directory_(open_keep_directory(
          open_directory_beneath(root, std::filesystem::path(path).parent_path().parent_path().native()))),
      directory_(open_entry(keep_directory_, split_last_component(path).second, O_RDONLY | O_DIRECTORY)) {}

std::string KeptSegment::create_segment(const FileDescriptor& root, const std::string& keep_path,
                                        SyncBatch& sync_batch) {
  const FileDescriptor keep_directory = open_directory_beneath(root, keep_path);
  std::string name;
  do {
    name = fmt::format("{:08x}", static_cast<std::uint32_t>(SystemRandom().draw_integer()));
  } while (find_entry(keep_directory, name));
  check_file_operation(mkdirat(keep_directory.get_number(), name.c_str(), S_IRWXU),
                       "create a directory for sent files");
  const FileDescriptor directory = open_entry(keep_directory, name, O_RDONLY | O_DIRECTORY);
  try {
    open_entry(directory, kManifestName, O_WRONLY | O_CREAT | O_EXCL);
  } catch (const FileError&) {
    unlinkat(keep_directory.get_number(), name.c_str(), AT_REMOVEDIR);
    throw;
  }
  sync_batch.add_file(keep_directory);
  sync_batch.add_file(directory);
  return join_path(keep_path, name);
}

Manifest KeptSegment::read_manifest() const {
  if (find_entry(directory_, ReferenceTracker::kDirectoryName)) ReferenceTracker::remove_directory(directory_);
  if (!find_entry(directory_, kManifestName)) return {};
  const FileDescriptor file = open_entry(directory_, kManifestName, O_RDONLY);
  Bytes bytes(std::min<std::uint64_t>(read_file_status(file).st_size, kMaxManifestBytes));
  if (!read_range(file, 0, bytes)) throw FileError("the manifest was truncated while it was being read");
  ByteReader reader(bytes);
  std::optional<SegmentHeader> header = read_header(reader);
  if (!header) return {};
  Manifest manifest{std::move(*header)};
  while (manifest.files.size() < kMaxFileCount) {
    std::optional<KeptFile> entry = read_entry(reader);
    if (!entry) break;
    manifest.files.push_back(std::move(*entry));
  }
  return manifest;
}

std::uint64_t KeptSegment::append_files(const SegmentHeader& header, std::span<const KeptFile> files,
                                        std::uint64_t expected_size, SyncBatch& sync_batch) const {
  const FileDescriptor file = open_entry(directory_, kManifestName, O_WRONLY);
  if (const std::uint64_t size = read_file_status(file).st_size; size != expected_size) {
    throw FileError(fmt::format("the manifest has {} bytes, expected {}", size, expected_size), ESTALE);
  }
  const Bytes header_bytes = encode_header(header);
  const std::uint64_t offset = std::max<std::uint64_t>(expected_size, header_bytes.size());
  Bytes bytes;
  for (const KeptFile& entry : files) append_entry(bytes, entry);
  write_range(file, 0, header_bytes);
  write_range(file, offset, bytes);
  sync_batch.add_file(file);
  return offset + bytes.size();
}

void KeptSegment::save_header(const SegmentHeader& header) const {
  const FileDescriptor file = open_entry(directory_, kManifestName, O_WRONLY);
  write_range(file, 0, encode_header(header));
  check_file_operation(fsync(file.get_number()), "sync a manifest");
}

void KeptSegment::mark_referenced() const { mkdirat(directory_.get_number(), kReferenceMarkName, S_IRWXU); }

bool KeptSegment::is_marked_referenced() const { return find_entry(directory_, kReferenceMarkName).has_value(); }

std::vector<std::string> KeptSegment::list_files() const {
  std::vector<std::string> names;
  visit_entries(directory_, [&](const std::string& name) {
    if (has_only_characters(name, "0123456789")) names.push_back(name);
    return true;
  });
  return names;
}

bool KeptSegment::try_delete_segment() const {
  unlinkat(directory_.get_number(), kReferenceMarkName, AT_REMOVEDIR);
  bool is_empty = true;
  visit_entries(directory_, [&](const std::string& name) { return is_empty = name == kManifestName; });
  if (!is_empty) return false;
  remove_entry(directory_, kManifestName);
  const auto [keep_path, name] = split_last_component(path_);
  check_file_operation(unlinkat(keep_directory_.get_number(), name.c_str(), AT_REMOVEDIR), "delete a directory");
  const FileDescriptor parent = open_directory_beneath(root_, split_last_component(keep_path).first);
  unlinkat(parent.get_number(), kKeepDirectoryName, AT_REMOVEDIR);  // Fails while it has other segments.
  return true;
}

}  // namespace kestrel
