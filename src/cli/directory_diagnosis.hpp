// The check of `kestrel doctor` for the inbox and outbox directories, with the daemon's user and mounts.
#pragma once

#include <sys/types.h>

#include "cli/diagnosis.hpp"

namespace kestrel {

struct DaemonProcess {
  uid_t user_id = 0;
  std::filesystem::path root_directory;  // Paths below it resolve in the daemon's mount namespace.
};

// Returns nothing if no process listens at `socket_path`, or if this process may not inspect it.
std::optional<DaemonProcess> find_daemon_process(const std::filesystem::path& socket_path);
// Assumes that the daemon is in every directory's group, so a group permission or an access control list passes.
Findings diagnose_directories(const Config& config, const DaemonProcess& process);

}  // namespace kestrel
