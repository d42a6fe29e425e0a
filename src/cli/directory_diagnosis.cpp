#include "cli/directory_diagnosis.hpp"

#include <pwd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <climits>

#include "base/file_descriptor.hpp"
#include "files/space_budget.hpp"

namespace kestrel {
namespace {

namespace filesystem = std::filesystem;

constexpr mode_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
constexpr mode_t kWriteBits = S_IWUSR | S_IWGRP | S_IWOTH;

bool has_access_control_list(const filesystem::path& path) {
  return getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
}

bool has_permission(const DaemonProcess& process, const filesystem::path& path, mode_t permission_bits) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return false;
  const mode_t class_bits = status.st_uid == process.user_id            ? S_IRWXU
                            : has_access_control_list(path)             ? S_IRWXG | S_IRWXO
                            : process.group_ids.contains(status.st_gid) ? S_IRWXG
                                                                        : S_IRWXO;
  return process.user_id == 0 || (status.st_mode & class_bits & permission_bits) != 0;
}

std::set<gid_t> list_peer_groups(const FileDescriptor& descriptor, gid_t primary_group_id) {
  std::vector<gid_t> group_ids(NGROUPS_MAX);
  socklen_t size = group_ids.size() * sizeof(gid_t);
  if (getsockopt(descriptor.get_number(), SOL_SOCKET, SO_PEERGROUPS, group_ids.data(), &size) != 0) size = 0;
  group_ids.resize(size / sizeof(gid_t));
  group_ids.push_back(primary_group_id);
  return {group_ids.begin(), group_ids.end()};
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
std::optional<Finding> check_directory(const filesystem::path& directory, const DaemonProcess& process, bool is_inbox) {
  filesystem::path ancestor = "/";
  const auto get_path = [&] { return process.root_directory / ancestor.relative_path(); };
  for (const filesystem::path& component : resolve_path(directory).relative_path()) {
    if (!has_permission(process, get_path(), kSearchBits) || access((get_path() / component).c_str(), F_OK) != 0) break;
    ancestor /= component;
  }
  const std::string subject = fmt::format("the daemon cannot write to {:?}", directory.string());
  struct statvfs mount{};
  if (statvfs(get_path().c_str(), &mount) == 0 && (mount.f_flag & ST_RDONLY) != 0) {
    return Finding{
        "directories", "failing", subject + ": its mount is read-only for that process",
        "add it to ReadWritePaths= with `systemctl edit kestrel` and restart; it cannot be in /home or /root"};
  }
  if (!has_permission(process, get_path(), kSearchBits) || !has_permission(process, get_path(), kWriteBits)) {
    return Finding{"directories", "failing",
                   fmt::format("{}: user {} lacks permission at {:?}", subject, process.user_id, ancestor.string()),
                   "make the daemon's user its owner, and let that user search its parent directories"};
  }
  if (PeerUsage usage({}); is_inbox && mount.f_blocks > 0 && !SpaceBudget(mount, usage, {}).would_fit({1, 1}, {})) {
    return Finding{"directories", "failing", subject + ": its file system is full, apart from the inbox's reserve",
                   "move or delete received files, or other files of that file system"};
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
  DaemonProcess process{credentials.uid, fmt::format("/proc/{}/root", credentials.pid),
                        list_peer_groups(descriptor, credentials.gid)};
  if (!exists_for_daemon("/", process)) return std::nullopt;
  return process;
}

// The group's bits are also the mask of an access control list, so no list can grant more than they show.
Finding diagnose_key_file(const filesystem::path& path, const std::optional<DaemonProcess>& process) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || (status.st_mode & (S_IRGRP | S_IWGRP | S_IROTH | S_IWOTH)) != 0) {
    return {"key", "warning", fmt::format("other users can read or change {:?}", path.string()),
            fmt::format("run `chmod 600 {:?}`", path.string())};
  }
  const passwd* service_user = getpwnam("kestrel");
  const uid_t daemon_user_id = process ? process->user_id : service_user != nullptr ? service_user->pw_uid : geteuid();
  if (status.st_uid != 0 && status.st_uid != daemon_user_id) {
    return {"key", "warning",
            fmt::format("user {} owns {:?}, and is not the daemon's user", status.st_uid, path.string()),
            fmt::format("run `chown {} {:?}`", daemon_user_id, path.string())};
  }
  return {"key", "ok", "other users cannot read the private key"};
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
    if (const auto finding = check_directory(directory, process, directory == config.inbox_directory)) {
      findings.push_back(*finding);
    }
  }
  if (findings.empty()) findings.push_back({"directories", "ok", "the daemon can write to its file directories"});
  return findings;
}

}  // namespace kestrel
