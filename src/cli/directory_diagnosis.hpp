// The checks of `kestrel doctor` for the private key and the inbox and outbox directories, with the daemon's user and
// mounts.
#pragma once

#include <sys/types.h>

#include <set>

#include "cli/diagnosis.hpp"

namespace kestrel {

struct DaemonProcess {
  uid_t user_id = 0;
  std::filesystem::path root_directory;  // Paths below it resolve in the daemon's mount namespace.
  std::set<gid_t> group_ids;
};

// Returns nothing if no process listens at `socket_path`, or if this process may not inspect it.
std::optional<DaemonProcess> find_daemon_process(const std::filesystem::path& socket_path);
// `process` is absent while the daemon is stopped.
Finding diagnose_key_file(const std::filesystem::path& path, const std::optional<DaemonProcess>& process);
// Assumes that an access control list names the daemon, and so grants whatever its mask permits.
Findings diagnose_directories(const Config& config, const DaemonProcess& process);

}  // namespace kestrel
