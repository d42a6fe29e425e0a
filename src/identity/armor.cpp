#include "identity/armor.hpp"

#include <openssl/evp.h>

#include <algorithm>
#include <optional>

#include "base/strings.hpp"

namespace kestrel {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n\v\f";
constexpr std::size_t kLineSize = 64;

std::string format_marker(std::string_view word, std::string_view label) {
  return fmt::format("-----{} KESTREL {}-----", word, label);
}

std::string encode_base64(ByteView bytes) {
  Bytes text((bytes.size() + 2) / 3 * 4 + 1);
  text.resize(EVP_EncodeBlock(text.data(), bytes.data(), static_cast<int>(bytes.size())));
  return std::string(to_text(text));
}

std::optional<Bytes> decode_base64(std::string text) {
  std::erase_if(text, [](char character) { return kWhitespace.find(character) != std::string_view::npos; });
  Bytes bytes(text.size());
  const int size =
      text.empty() ? -1 : EVP_DecodeBlock(bytes.data(), to_bytes(text).data(), static_cast<int>(text.size()));
  const auto padding_size = std::ranges::count(text, '=');
  if (size < padding_size) return std::nullopt;
  bytes.resize(size - padding_size);
  // EVP_DecodeBlock accepts misplaced padding and nonzero trailing bits.
  return encode_base64(bytes) == text ? std::optional(bytes) : std::nullopt;
}

}  // namespace

std::string encode_armor(std::string_view label, ByteView bytes) {
  const std::string body = encode_base64(bytes);
  std::string text = format_marker("BEGIN", label) + '\n';
  for (std::size_t offset = 0; offset < body.size(); offset += kLineSize) text += body.substr(offset, kLineSize) + '\n';
  return text + format_marker("END", label) + '\n';
}

Result<std::vector<Bytes>> decode_armor(std::string_view label, std::string_view text) {
  const std::string begin_marker = format_marker("BEGIN", label);
  const std::string end_marker = format_marker("END", label);
  std::vector<Bytes> blocks;
  for (std::size_t begin = text.find(begin_marker); begin != std::string_view::npos; begin = text.find(begin_marker)) {
    text.remove_prefix(begin + begin_marker.size());
    const std::size_t end = text.find(end_marker);
    if (end == std::string_view::npos) {
      return make_error("the line {} is missing, so the text is truncated", end_marker);
    }
    std::optional<Bytes> bytes = decode_base64(std::string(text.substr(0, end)));
    if (!bytes) return make_error("the text after {} is not base64", begin_marker);
    blocks.push_back(std::move(*bytes));
    text.remove_prefix(end + end_marker.size());
  }
  if (blocks.empty() && text.find_first_not_of(kWhitespace) != std::string_view::npos) {
    return make_error("the line {} is missing", begin_marker);
  }
  return blocks;
}

}  // namespace kestrel
