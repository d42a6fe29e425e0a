#include "entry_interceptor.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

std::function<int(unsigned)> kestrel::handle_rename;
std::function<int()> kestrel::handle_unlink;
int kestrel::link_error_number = 0;

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int renameat2(int old_directory, const char* old_name, int new_directory, const char* new_name,
                         unsigned flags) noexcept {
  errno = kestrel::handle_rename ? kestrel::handle_rename(flags) : 0;
  if (errno != 0) return -1;
  return static_cast<int>(syscall(SYS_renameat2, old_directory, old_name, new_directory, new_name, flags));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int unlinkat(int directory, const char* name, int flags) noexcept {
  errno = kestrel::handle_unlink ? kestrel::handle_unlink() : 0;
  return errno != 0 ? -1 : static_cast<int>(syscall(SYS_unlinkat, directory, name, flags));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int linkat(int old_directory, const char* old_name, int new_directory, const char* new_name,
                      int flags) noexcept {
  errno = kestrel::link_error_number;
  return errno != 0 ? -1
                    : static_cast<int>(syscall(SYS_linkat, old_directory, old_name, new_directory, new_name, flags));
}
