// Text for terminals.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace kestrel {

// Replaces control characters, other unprintable code points and invalid UTF-8 with backslash escapes.
std::string escape_text(std::string_view text);

// Accepts one or more numbers with a unit, such as "90s" or "1h30m". Returns nothing for over a hundred years.
std::optional<std::chrono::seconds> parse_duration(std::string_view text);

std::string format_bytes(std::uint64_t size);
std::string format_rate(double rate_kbit);
std::string format_milliseconds(double milliseconds);
std::string format_percent(double ratio);
// Returns "1 peer" or "2 peers".
std::string format_count(std::uint64_t count, std::string_view noun);
// Returns "a, b, c and 9 more".
std::string format_names(const std::vector<std::string>& names, std::size_t max_count = 6);

enum class Style : std::uint8_t { kPlain, kHeading, kGood, kWarning, kFailing };

// Returns the style of a promise's state, an alert's severity or a check's outcome.
Style get_state_style(std::string_view state);

struct Cell {
  Cell(std::string_view raw_text, Style cell_style = Style::kPlain) : text(escape_text(raw_text)), style(cell_style) {}
  Cell(const std::string& raw_text) : Cell(std::string_view(raw_text)) {}
  Cell(const char* raw_text) : Cell(std::string_view(raw_text)) {}

  std::string text;
  Style style;
};

using Row = std::vector<Cell>;

Row make_heading(const std::vector<std::string>& titles);
// Aligns the columns. Each line ends with a newline.
std::string format_table(const std::vector<Row>& rows, bool uses_color);

// Overwrites a terminal from the top, so that it does not flicker, and omits the lines that do not fit.
std::string format_screen(std::string_view text, std::size_t row_count, std::size_t column_count);

}  // namespace kestrel
