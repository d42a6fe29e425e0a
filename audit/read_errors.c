// Preloaded into kestreld. While the file that AUDIT_READ_ERROR_FILE names exists, positioned reads fail with EIO.
// The file's first byte is the percentage that fail. Each failure appends one byte, so that the audit can count them.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool draw_failure(void) {
  const char* path = getenv("AUDIT_READ_ERROR_FILE");
  const int descriptor = path ? open(path, O_RDWR | O_APPEND | O_CLOEXEC) : -1;
  if (descriptor < 0) return false;
  unsigned char percentage = 0;
  const bool fails =
      read(descriptor, &percentage, 1) == 1 && random() % 100 < percentage && write(descriptor, "x", 1) == 1;
  close(descriptor);
  return fails;
}

ssize_t pread64(int descriptor, void* buffer, size_t size, off64_t offset) {
  if (!draw_failure()) return syscall(SYS_pread64, descriptor, buffer, size, offset);
  errno = EIO;
  return -1;
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  return pread64(descriptor, buffer, size, offset);
}
