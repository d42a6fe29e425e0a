// Shows `kestrel wait --bulk` that a `kestrel send` runs, also while that command has no connection: it connects to a
// restarted daemon only when it has finished a hash, a write to its output, or a suspension.
//
// The lock is a shared byte-range lock on the control socket's directory. The kernel releases it when the command ends.
#pragma once

#include <filesystem>

#include "base/file_descriptor.hpp"

namespace kestrel {

// The lock lasts until the result is closed. There is none if the directory is unreadable.
[[nodiscard]] FileDescriptor acquire_send_lock(const std::filesystem::path& socket_path, std::string_view peer);
[[nodiscard]] bool is_send_lock_held(const std::filesystem::path& socket_path, std::string_view peer);

}  // namespace kestrel
