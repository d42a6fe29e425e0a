// The test program replaces renameat2, unlinkat and linkat.
#pragma once

#include <functional>

namespace kestrel {

// If set, each runs before its call, and returns errno or 0.
extern std::function<int(unsigned flags)> handle_rename;
extern std::function<int()> handle_unlink;
// Unless 0, linkat fails with it.
extern int link_error_number;

}  // namespace kestrel
