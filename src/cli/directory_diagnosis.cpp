#include "cli/directory_diagnosis.hpp"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/un.h>
#include <unistd.h>

#include "base/file_descriptor.hpp"

namespace kestrel {
namespace {

namespace filesystem = std::filesystem;

constexpr mode_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
constexpr mode_t kWriteBits = S_IWUSR | S_IWGRP | S_IWOTH;

bool has_permission(uid_t user_id, const struct stat& status, mode_t permission_bits) {
  const mode_t class_bits = status.st_uid == user_id ? S_IRWXU : S_IRWXG | S_IRWXO;
  return user_id == 0 || (status.st_mode & class_bits & permission_bits) != 0;
}

// Symbolic links are resolved first, because an absolute target would lead out of `root_directory`.
filesystem::path resolve_path(const filesystem::path& path) {
  std::error_code error;
  return filesystem::weakly_canonical(filesystem::absolute(path), error);
}

bool exists_for_daemon(const filesystem::path& path, const DaemonProcess& process) {
  return access((process.root_directory / resolve_path(path).relative_path()).c_str(), F_OK) == 0;
}

// The daemon creates a missing directory, which requires that the nearest existing ancestor is writable.
std::optional<Finding> check_directory(const filesystem::path& directory, const DaemonProcess& process) {
  filesystem::path ancestor = "/";
  struct stat status{};
  stat(process.root_directory.c_str(), &status);
  for (const filesystem::path& component : resolve_path(directory).relative_path()) {
    struct stat child_status{};
    if (!has_permission(process.user_id, status, kSearchBits) ||
        stat((process.root_directory / ancestor.relative_path() / component).c_str(), &child_status) != 0) {
      break;
    }
    ancestor /= component;
    status = child_status;
  }
  const std::string subject = fmt::format("the daemon cannot write to {:?}", directory.string());
  struct statvfs mount{};
  if (statvfs((process.root_directory / ancestor.relative_path()).c_str(), &mount) == 0 &&
      (mount.f_flag & ST_RDONLY) != 0) {
    return Finding{
        "directories", "failing", subject + ": its mount is read-only for that process",
        "add it to ReadWritePaths= with `systemctl edit kestrel` and restart; it cannot be in /home or /root"};
  }
  if (!has_permission(process.user_id, status, kSearchBits) || !has_permission(process.user_id, status, kWriteBits)) {
    return Finding{"directories", "failing",
                   fmt::format("{}: user {} lacks permission at {:?}", subject, process.user_id, ancestor.string()),
                   "make the daemon's user its owner, and let that user search its parent directories"};
  }
  return std::nullopt;
}

}  // namespace

std::optional<DaemonProcess> find_daemon_process(const filesystem::path& socket_path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  socket_path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  const FileDescriptor descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  ucred credentials{};
  socklen_t size = sizeof credentials;
  if (!descriptor.is_open() ||
      connect(descriptor.get_number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      getsockopt(descriptor.get_number(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0) {
    return std::nullopt;
  }
  DaemonProcess process{credentials.uid, fmt::format("/proc/{}/root", credentials.pid)};
  if (!exists_for_daemon("/", process)) return std::nullopt;
  return process;
}

Findings diagnose_directories(const Config& config, const DaemonProcess& process) {
  std::vector<filesystem::path> directories = {config.inbox_directory};
  if (const filesystem::path& outbox = config.outbox_directory; !outbox.empty()) {
    // The daemon writes only to the peers' directories of an existing outbox.
    if (!exists_for_daemon(outbox, process)) directories.push_back(outbox);
    for (const PeerSettings& peer : config.engine.peers) {
      if (exists_for_daemon(outbox / peer.name, process)) directories.push_back(outbox / peer.name);
    }
  }
  Findings findings;
  for (const filesystem::path& directory : directories) {
    if (const auto finding = check_directory(directory, process)) findings.push_back(*finding);
  }
  if (findings.empty()) findings.push_back({"directories", "ok", "the daemon can write to its file directories"});
  return findings;
}

}  // namespace kestrel
