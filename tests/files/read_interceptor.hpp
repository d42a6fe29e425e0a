// The test program replaces pread.
#pragma once

#include <functional>
#include <string>

namespace kestrel {

// If set, it runs before each read, and returns whether that fails with EIO.
extern std::function<bool(const std::string& path)> should_fail_read;

}  // namespace kestrel
