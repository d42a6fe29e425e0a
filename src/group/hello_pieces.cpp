// A piece is two zero bytes, with which no hello starts, the hello's digest (8), the index (1), the count (1) and
// bytes.
#include "group/hello_pieces.hpp"

#include <algorithm>
#include <utility>

#include "crypto/kdf.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMarkerSize = 2;
constexpr std::size_t kDigestSize = 8;
constexpr std::size_t kHeaderSize = kMarkerSize + kDigestSize + 2;
constexpr std::size_t kMaxPieceCount = 8;

}  // namespace

std::vector<Bytes> split_hello(ByteView hello, std::size_t max_size) {
  if (hello.size() <= max_size) return {copy_bytes(hello)};
  const std::size_t count = (hello.size() - 1) / (max_size - kHeaderSize) + 1;
  const Digest digest = compute_digest({}, hello);
  std::vector<Bytes> pieces;
  for (std::size_t index = 0; index < count; ++index) {
    const ByteView part = hello.first(hello.size() * (index + 1) / count).subspan(hello.size() * index / count);
    ByteWriter writer(pieces.emplace_back(kHeaderSize + part.size()));
    writer.write_integer(0, kMarkerSize);
    writer.write_bytes(ByteView(digest).first(kDigestSize));
    writer.write_byte(index);
    writer.write_byte(count);
    writer.write_bytes(part);
  }
  return pieces;
}

bool is_hello_piece(ByteView bytes) { return bytes.size() > kHeaderSize && bytes[0] == 0 && bytes[1] == 0; }

std::optional<Bytes> HelloAssembler::add_piece(ByteView piece) {
  ByteReader reader(piece.subspan(kMarkerSize));
  const std::uint64_t digest = reader.read_integer(kDigestSize);
  const std::size_t index = reader.read_byte();
  const std::size_t count = reader.read_byte();
  if (index >= count || count > kMaxPieceCount) return std::nullopt;
  if (std::exchange(digest_, digest) != digest || pieces_.size() != count) pieces_.assign(count, {});
  pieces_[index] = copy_bytes(reader.read_remaining_bytes());
  if (std::ranges::any_of(pieces_, &Bytes::empty)) return std::nullopt;
  Bytes hello;
  for (const Bytes& part : std::exchange(pieces_, {})) hello.insert(hello.end(), part.begin(), part.end());
  return hello;
}

}  // namespace kestrel
