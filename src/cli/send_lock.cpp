#include "cli/send_lock.hpp"

#include <fcntl.h>

#include "base/strings.hpp"
#include "files/file_hasher.hpp"

namespace kestrel {
namespace {

// An offset of this size is never negative.
constexpr std::size_t kOffsetBytes = sizeof(off_t) - 1;

struct LockTarget {
  FileDescriptor directory;
  struct flock range{};
};

LockTarget open_lock_target(const std::filesystem::path& socket_path, std::string_view peer, short type) {
  std::error_code error;  // The path is then empty, and cannot be opened.
  const std::filesystem::path path = std::filesystem::canonical(socket_path, error);
  const FileHash hash = compute_hash(to_bytes(fmt::format("{}/{}", path.filename().native(), peer)));
  LockTarget target{FileDescriptor(open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC))};
  target.range.l_type = type;
  target.range.l_start = static_cast<off_t>(ByteReader(hash).read_integer(kOffsetBytes));
  target.range.l_len = 1;
  return target;
}

}  // namespace

FileDescriptor acquire_send_lock(const std::filesystem::path& socket_path, std::string_view peer) {
  LockTarget target = open_lock_target(socket_path, peer, F_RDLCK);
  if (target.directory.is_open()) fcntl(target.directory.get_number(), F_OFD_SETLK, &target.range);
  return std::move(target.directory);
}

bool is_send_lock_held(const std::filesystem::path& socket_path, std::string_view peer) {
  LockTarget target = open_lock_target(socket_path, peer, F_WRLCK);
  return target.directory.is_open() && fcntl(target.directory.get_number(), F_OFD_GETLK, &target.range) == 0 &&
         target.range.l_type != F_UNLCK;
}

}  // namespace kestrel
