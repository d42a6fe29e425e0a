// Byte strings, and bounds-checked big-endian readers and writers.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "base/check.hpp"

namespace kestrel {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;
// An X25519 private or public key.
using Key = std::array<std::uint8_t, 32>;

// Copies to the start of `destination`, which must not overlap `source`. With g++ 12, std::ranges::copy compiles to a
// byte loop when only the source is const.
inline void copy_bytes(ByteView source, MutableByteView destination) {
  KESTREL_CHECK(source.size() <= destination.size());
  if (!source.empty()) std::memcpy(destination.data(), source.data(), source.size());
}

inline Bytes copy_bytes(ByteView source) { return {source.begin(), source.end()}; }

// Returns the size of `value` as an unsigned LEB128 integer.
constexpr std::size_t get_varint_size(std::uint64_t value) {
  std::size_t size = 1;
  for (; value >= 0x80; value >>= 7) ++size;
  return size;
}

// A read past the end returns zero or an empty view, and makes is_valid() false from then on.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : bytes_(bytes) {}

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] std::size_t get_remaining_size() const { return bytes_.size(); }

  void invalidate() {
    is_valid_ = false;
    bytes_ = {};
  }

  ByteView read_bytes(std::size_t size) {
    if (size > bytes_.size()) {
      invalidate();
      return {};
    }
    const ByteView result = bytes_.first(size);
    bytes_ = bytes_.subspan(size);
    return result;
  }

  ByteView read_remaining_bytes() { return read_bytes(bytes_.size()); }

  std::uint64_t read_integer(std::size_t size) {
    std::uint64_t value = 0;
    for (const std::uint8_t byte : read_bytes(size)) value = value << 8 | byte;
    return value;
  }

  std::uint8_t read_byte() { return static_cast<std::uint8_t>(read_integer(1)); }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const std::uint8_t byte = read_byte();
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    invalidate();
    return 0;
  }

  // Invalidates the reader if the value exceeds `max_value`.
  std::uint64_t read_varint(std::uint64_t max_value) {
    const std::uint64_t value = read_varint();
    if (value <= max_value) return value;
    invalidate();
    return 0;
  }

 private:
  ByteView bytes_;
  bool is_valid_ = true;
};

// Writes into the caller's buffer. A write past its end is a defect and aborts.
class ByteWriter {
 public:
  explicit ByteWriter(MutableByteView buffer) : buffer_(buffer) {}

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::size_t get_remaining_size() const { return buffer_.size() - size_; }
  [[nodiscard]] MutableByteView get_written_bytes() const { return buffer_.first(size_); }

  // Appends `size` bytes for the caller to fill.
  MutableByteView reserve_bytes(std::size_t size) {
    KESTREL_CHECK(size <= get_remaining_size());
    size_ += size;
    return buffer_.subspan(size_ - size, size);
  }

  void write_bytes(ByteView bytes) { copy_bytes(bytes, reserve_bytes(bytes.size())); }

  // Writes the `size` low bytes of `value`.
  void write_integer(std::uint64_t value, std::size_t size) {
    const MutableByteView bytes = reserve_bytes(size);
    for (; size > 0; value >>= 8) bytes[--size] = static_cast<std::uint8_t>(value);
  }

  void write_byte(std::uint64_t value) { write_integer(value, 1); }

  void write_varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) write_byte(value | 0x80);
    write_byte(value);
  }

 private:
  MutableByteView buffer_;
  std::size_t size_ = 0;
};

}  // namespace kestrel
