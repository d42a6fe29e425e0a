// Writes a small file atomically.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/result.hpp"

namespace kestrel {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kPublicFileMode = 0644;

enum class ExistingFile : std::uint8_t { kFail, kReplace };

// Creates the directory if it is missing. The file appears complete and synced, or not at all.
Result<> write_file(const std::filesystem::path& path, std::string_view text, mode_t mode, ExistingFile existing_file);
// The same in the directory of `path` that is open as `directory_descriptor`, whatever has been mounted over it since.
Result<> write_file_at(int directory_descriptor, const std::filesystem::path& path, std::string_view text, mode_t mode,
                       ExistingFile existing_file);

}  // namespace kestrel
