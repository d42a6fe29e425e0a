#include "identity/name.hpp"

#include <fnmatch.h>
#include <openssl/asn1.h>

#include <algorithm>

#include "base/strings.hpp"

namespace kestrel {
namespace {

bool is_printable_utf8(ByteView bytes) {
  while (!bytes.empty()) {
    unsigned long character = 0;  // NOLINT(google-runtime-int)
    const int size = UTF8_getc(bytes.data(), static_cast<int>(bytes.size()), &character);
    if (size <= 0 || character < 0x20 || (character >= 0x7f && character < 0xa0)) return false;
    bytes = bytes.subspan(size);
  }
  return true;
}

}  // namespace

bool is_valid_name(std::string_view text, std::size_t max_size) {
  return !text.empty() && text.size() <= max_size && text != "." && text != ".." &&
         text.find('/') == std::string_view::npos && is_printable_utf8(to_bytes(text));
}

bool matches_any_pattern(std::span<const std::string> patterns, const std::string& name) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    return pattern == name || fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  });
}

}  // namespace kestrel
