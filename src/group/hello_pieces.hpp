// Carries a hello that exceeds the largest payload of a flow, as one with many groups can.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace kestrel {

// Returns the encoded `hello` itself if it has at most `max_size` bytes, and otherwise pieces that do.
std::vector<Bytes> split_hello(ByteView hello, std::size_t max_size);
bool is_hello_piece(ByteView bytes);

// Joins the pieces of one peer's latest hello. Those of a repeated hello complete the earlier attempt.
class HelloAssembler {
 public:
  // Requires is_hello_piece. Returns the encoded hello if `piece` completes it.
  std::optional<Bytes> add_piece(ByteView piece);

 private:
  std::uint64_t digest_ = 0;
  std::vector<Bytes> pieces_;
};

}  // namespace kestrel
