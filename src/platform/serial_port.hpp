// A raw, non-blocking serial port or pseudo-terminal.
#pragma once

#include <filesystem>
#include <memory>

#include "base/bytes.hpp"
#include "base/file_descriptor.hpp"

namespace kestrel {

// Opening and destroying a port can block on its driver. No other method blocks.
class SerialPort {
 public:
  // Sets 8N1 without flow control, and discards stale input. Fails if another daemon holds the port.
  static Result<std::unique_ptr<SerialPort>> open_port(const std::filesystem::path& device, std::uint32_t baud);
  ~SerialPort();

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_number(); }

  // Returns the filled part of `buffer`, which may be empty. Fails if the device is gone.
  Result<ByteView> read_bytes(MutableByteView buffer);

  // Returns false, having written nothing, if the earlier frames have not drained.
  bool write_frame(ByteView frame);

  // After a partial write, write_remainder must be called whenever the descriptor is writable.
  [[nodiscard]] bool has_remainder() const { return !remainder_.empty(); }
  void write_remainder();

 private:
  SerialPort(FileDescriptor descriptor, std::uint32_t baud);

  FileDescriptor descriptor_;
  int max_queued_size_;
  int queued_size_ = 0;  // The last reading, plus what was written since.
  Bytes remainder_;
};

}  // namespace kestrel
