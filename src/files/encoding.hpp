// The fields of file transfer's messages and manifests: LEB128 integers, texts with their length, and arrays.
#pragma once

#include <algorithm>

#include "base/strings.hpp"

namespace kestrel {

inline void append_bytes(Bytes& output, ByteView bytes) { output.insert(output.end(), bytes.begin(), bytes.end()); }

inline void append_varint(Bytes& output, std::uint64_t value) {
  std::array<std::uint8_t, get_varint_size(UINT64_MAX)> buffer{};
  ByteWriter writer(buffer);
  writer.write_varint(value);
  append_bytes(output, writer.get_written_bytes());
}

inline void append_text(Bytes& output, std::string_view text) {
  append_varint(output, text.size());
  output.insert(output.end(), text.begin(), text.end());
}

inline std::string_view read_text(ByteReader& reader, std::size_t max_size) {
  return to_text(reader.read_bytes(reader.read_varint(max_size)));
}

inline void read_array(ByteReader& reader, MutableByteView output) {
  std::ranges::copy(reader.read_bytes(output.size()), output.begin());
}

}  // namespace kestrel
