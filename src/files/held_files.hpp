// Lists the files that an outbox directory had when its name passed to another key. Later files are for that key.
#pragma once

#include "files/file_io.hpp"

namespace kestrel {

// Does nothing if `directory` has a list. Ignores errors, because without a list every file is held.
void save_held_files(const FileDescriptor& directory);
// Returns the path of each file that a scan would send or recover, except those that the list lacks. Throws FileError.
std::vector<std::string> list_held_files(const FileDescriptor& directory);
// Throws FileError.
void clear_held_files(const FileDescriptor& directory);

}  // namespace kestrel
