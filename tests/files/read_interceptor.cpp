#include "read_interceptor.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

std::function<bool(const std::string&)> kestrel::should_fail_read;

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (kestrel::should_fail_read &&
      kestrel::should_fail_read(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)))) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
