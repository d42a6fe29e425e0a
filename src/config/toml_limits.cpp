#include "config/toml_limits.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// Returns the index of the last character of the string that starts at `start`, or text.size() if it has no end.
std::size_t find_string_end(std::string_view text, std::size_t start) {
  const char quote = text[start];
  const std::string_view triple_quote = quote == '"' ? R"(""")" : "'''";
  const std::string_view delimiter =
      text.substr(start).starts_with(triple_quote) ? triple_quote : text.substr(start, 1);
  for (std::size_t index = start + delimiter.size(); index < text.size(); ++index) {
    if (text[index] == '\\' && quote == '"') {
      ++index;
    } else if (text.substr(index).starts_with(delimiter)) {
      // The content of a multi-line string may end with quotes.
      return delimiter.size() == 1 ? index : std::min(text.find_first_not_of(quote, index), text.size()) - 1;
    }
  }
  return text.size();
}

}  // namespace

Result<> check_toml_limits(std::string_view text) {
  std::size_t key_part_count = 1;
  std::size_t value_count = 0;
  std::size_t table_count = 0;
  bool has_assignment = false;  // On this line.
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index = find_string_end(text, index);
    } else if (character == '#') {
      index = std::min(text.find('\n', index), text.size()) - 1;
    } else if (character == '.') {
      ++key_part_count;
      ++table_count;
    } else if (character == '\n') {
      key_part_count = 1;
      has_assignment = false;
    } else if (character == '=' || character == ',' || character == '[') {
      key_part_count = 1;
      ++value_count;
      table_count += character == '[' && !has_assignment && (index == 0 || text[index - 1] != '[');
      has_assignment |= character == '=';
    }
    const auto get_line = [&] { return std::ranges::count(text.substr(0, index), '\n') + 1; };
    if (key_part_count > kMaxDottedKeyPartCount) {
      return make_error("{}: a key has more than {} dotted parts; remove it, or put a string in double quotes",
                        get_line(), kMaxDottedKeyPartCount);
    }
    if (value_count > kMaxTomlValueCount || table_count > kMaxTomlTableCount) {
      return make_error("{}: the file has more than {} values or {} tables; remove some", get_line(),
                        kMaxTomlValueCount, kMaxTomlTableCount);
    }
  }
  return {};
}

}  // namespace kestrel
