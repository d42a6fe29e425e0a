// LD_PRELOAD library that stalls every 100th writev for 200 ms, as a host that stops the process inside the call does.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

struct iovec;

extern "C" ssize_t writev(int descriptor, const iovec* parts, int part_count) {
  static std::atomic<int> call_count;
  if (++call_count % 100 == 0) usleep(200'000);
  return syscall(SYS_writev, descriptor, parts, part_count);
}
