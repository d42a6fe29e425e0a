#include "traffic/checksum.hpp"

#include <endian.h>

namespace kestrel {
namespace {

// A ones' complement sum of 64-bit words in native byte order, with the end-around carries deferred.
struct Accumulator {
  std::uint64_t sum = 0;
  std::uint64_t carry_count = 0;

  void add_word(const std::uint8_t* bytes) {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes, sizeof(word));
    carry_count += __builtin_add_overflow(sum, word, &sum);
  }

  [[nodiscard]] std::uint64_t get_total() const { return (sum & UINT32_MAX) + (sum >> 32) + carry_count; }
};

#ifdef __x86_64__
// Returns the sum of the 32-bit words of every whole 64 bytes, and removes those from `bytes`.
[[gnu::target("avx2")]] std::uint64_t sum_blocks_with_avx2(ByteView& bytes) {
  using Vector [[gnu::vector_size(32)]] = std::uint64_t;
  Vector sums{};  // They wrap around, and `high_sums` recovers the sums of the low halves.
  Vector high_sums{};
  const std::size_t size = bytes.size() / 64 * 64;
  for (std::size_t offset = 0; offset < size; offset += 64) {
    Vector first;
    Vector second;
    std::memcpy(&first, &bytes[offset], sizeof first);
    std::memcpy(&second, &bytes[offset + sizeof first], sizeof second);
    sums += first + second;
    high_sums += (first >> 32) + (second >> 32);
  }
  bytes = bytes.subspan(size);
  sums += high_sums - (high_sums << 32);
  return sums[0] + sums[1] + sums[2] + sums[3];
}
#endif

// Requires sum < 2^48.
std::uint16_t fold_sum(std::uint64_t sum) {
  for (int i = 0; i < 4; ++i) sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<std::uint16_t>(sum);
}

}  // namespace

std::uint16_t compute_partial_checksum(ByteView bytes, std::uint32_t initial_sum) {
  // Two independent dependency chains.
  Accumulator even;
  Accumulator odd;
#ifdef __x86_64__
  if (bytes.size() >= 128 && __builtin_cpu_supports("avx2")) even.sum = sum_blocks_with_avx2(bytes);
#endif
  for (; bytes.size() >= 32; bytes = bytes.subspan(32)) {
    even.add_word(&bytes[0]);
    odd.add_word(&bytes[8]);
    even.add_word(&bytes[16]);
    odd.add_word(&bytes[24]);
  }
  for (; bytes.size() >= 8; bytes = bytes.subspan(8)) even.add_word(bytes.data());
  std::uint64_t sum = std::uint64_t{initial_sum} + be16toh(fold_sum(even.get_total() + odd.get_total()));
  for (std::size_t i = 0; i < bytes.size(); ++i) sum += i % 2 == 0 ? bytes[i] << 8 : bytes[i];
  return fold_sum(sum);
}

std::uint16_t compute_pseudo_header_sum(const IpAddress& source, const IpAddress& destination, std::uint8_t protocol,
                                        std::size_t transport_size) {
  // The unused bytes of an IPv4 address are zero.
  return compute_partial_checksum(source.bytes, compute_partial_checksum(destination.bytes, protocol + transport_size));
}

}  // namespace kestrel
