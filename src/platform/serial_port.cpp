#include "platform/serial_port.hpp"

// <termios.h> has no termios2, which is the only interface that accepts every baud rate.
#include <asm/termbits.h>
#include <fcntl.h>
#include <linux/serial.h>
#include <sys/file.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cmath>

#include "base/time.hpp"

namespace kestrel {
namespace {

constexpr int kBitsPerByte = 10;
// Beyond half a bit in each byte, no receiver can sample the stop bit.
constexpr double kMaxBaudError = 0.5 / kBitsPerByte;
// A port counts as drained when it holds no more than this, so that the UART does not go idle between frames.
constexpr Duration kMaxQueueDelay = 5ms;
constexpr int kMinQueuedSize = 16;

bool set_raw_mode(int descriptor, std::uint32_t baud) {
  termios2 settings{};
  settings.c_iflag = IGNBRK;
  settings.c_cflag = CS8 | CREAD | CLOCAL | BOTHER;
  settings.c_ispeed = settings.c_ospeed = baud;
  settings.c_cc[VMIN] = 1;  // A read of 0 bytes then means a hang-up.
  return ioctl(descriptor, TCSETS2, &settings) == 0;
}

// A driver that does not support a rate selects another one, and TCSETS2 still succeeds.
Result<> check_baud_rate(int descriptor, const std::filesystem::path& device, std::uint32_t baud) {
  termios2 settings{};
  if (ioctl(descriptor, TCGETS2, &settings) < 0) {
    return make_system_error("cannot read the settings of {}", device.native());
  }
  if (std::abs(static_cast<double>(settings.c_ospeed) - baud) <= kMaxBaudError * baud) return {};
  return make_error("{} does not support {} baud; its driver selected {}", device.native(), baud, settings.c_ospeed);
}

// Reduces an FTDI adapter's input batching from 16 ms to 1 ms.
// Drivers without this setting refuse the calls.
void request_low_latency(int descriptor) {
  serial_struct settings{};
  if (ioctl(descriptor, TIOCGSERIAL, &settings) < 0) return;
  settings.flags |= ASYNC_LOW_LATENCY;
  ioctl(descriptor, TIOCSSERIAL, &settings);
}

}  // namespace

Result<std::unique_ptr<SerialPort>> SerialPort::open_port(const std::filesystem::path& device, std::uint32_t baud) {
  FileDescriptor descriptor(open(device.c_str(), O_RDWR | O_NOCTTY | O_NONBLOCK | O_CLOEXEC));
  const int number = descriptor.get_number();
  if (!descriptor.is_open()) return make_system_error("cannot open {}", device.native());
  if (flock(number, LOCK_EX | LOCK_NB) < 0) return make_error("{} is locked by another process", device.native());
  if (!set_raw_mode(number, baud)) return make_system_error("cannot set {} to {} baud", device.native(), baud);
  if (const Result<> result = check_baud_rate(number, device, baud); !result) return tl::unexpected(result.error());
  request_low_latency(number);
  ioctl(number, TCFLSH, TCIOFLUSH);
  return std::unique_ptr<SerialPort>(new SerialPort(std::move(descriptor), baud));
}

SerialPort::SerialPort(FileDescriptor descriptor, std::uint32_t baud)
    : descriptor_(std::move(descriptor)),
      max_queued_size_(std::max(kMinQueuedSize, static_cast<int>(to_seconds(kMaxQueueDelay) * baud / kBitsPerByte))) {}

// Without the flush, close waits up to 30 s for unsent bytes.
SerialPort::~SerialPort() { ioctl(get_descriptor(), TCFLSH, TCOFLUSH); }

Result<ByteView> SerialPort::read_bytes(MutableByteView buffer) {
  const ssize_t size = read(get_descriptor(), buffer.data(), buffer.size());
  if (size > 0) return buffer.first(size);
  if (size == 0) return make_error("the device hung up");
  if (errno == EAGAIN) return ByteView{};
  return make_system_error("cannot read from the device");
}

bool SerialPort::write_frame(ByteView frame) {
  if (has_remainder()) return false;
  if (queued_size_ > max_queued_size_ &&
      (ioctl(get_descriptor(), TIOCOUTQ, &queued_size_) < 0 || queued_size_ > max_queued_size_)) {
    return false;
  }
  const ssize_t size = write(get_descriptor(), frame.data(), frame.size());
  if (size <= 0) return false;
  queued_size_ += static_cast<int>(frame.size());
  remainder_.assign(frame.begin() + size, frame.end());
  return true;
}

void SerialPort::write_remainder() {
  if (!has_remainder()) return;
  const ssize_t size = write(get_descriptor(), remainder_.data(), remainder_.size());
  if (size > 0) remainder_.erase(remainder_.begin(), remainder_.begin() + size);
}

}  // namespace kestrel
