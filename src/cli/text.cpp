#include "cli/text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/strings.hpp"

namespace kestrel {
namespace {

constexpr std::array<std::string_view, 5> kStyleCodes = {"", "1", "32", "33", "1;31"};

// Counts the code points outside style codes.
std::size_t measure_width(std::string_view text) {
  std::size_t width = 0;
  bool is_in_code = false;
  for (const unsigned char byte : text) {
    is_in_code |= byte == '\x1b';
    width += !is_in_code && (byte & 0xc0) != 0x80;
    is_in_code &= byte != 'm';
  }
  return width;
}

// Three significant digits, in the largest unit that keeps the number at 1 or more.
std::string format_scaled(double value, std::initializer_list<std::string_view> units) {
  const auto* unit = units.begin();
  for (; value >= 999.5 && unit + 1 != units.end(); ++unit) value /= 1000;
  return value >= 999.5 ? fmt::format("{:.0f} {}", value, *unit) : fmt::format("{:.3g} {}", value, *unit);
}

}  // namespace

std::string escape_text(std::string_view text) {
  const std::string quoted = fmt::format("{:?}", text);
  std::string result;
  for (std::size_t index = 1; index + 1 < quoted.size(); ++index) {
    // Quotes and backslashes are printable, and leaving them makes this function idempotent.
    if (quoted[index] == '\\' && (quoted[index + 1] == '"' || quoted[index + 1] == '\\')) ++index;
    result += quoted[index];
  }
  return result;
}

std::optional<std::chrono::seconds> parse_duration(std::string_view text) {
  constexpr std::string_view kUnits = "smhd";
  constexpr std::array<std::int64_t, kUnits.size()> kUnitSeconds = {1, 60, 3600, 86'400};
  constexpr std::int64_t kMaxSeconds = 36'500 * kUnitSeconds.back();
  std::int64_t total = 0;
  do {
    const std::size_t unit_index = text.find_first_of(kUnits);
    const auto count = parse_integer<std::int64_t>(text.substr(0, unit_index), 0, kMaxSeconds);
    if (unit_index == std::string_view::npos || !count) return std::nullopt;
    total += *count * kUnitSeconds[kUnits.find(text[unit_index])];
    text.remove_prefix(unit_index + 1);
  } while (!text.empty() && total <= kMaxSeconds);
  return total <= kMaxSeconds ? std::optional(std::chrono::seconds(total)) : std::nullopt;
}

std::string format_bytes(std::uint64_t size) {
  return format_scaled(static_cast<double>(size), {"B", "kB", "MB", "GB", "TB"});
}

std::string format_rate(double rate_kbit) { return format_scaled(rate_kbit, {"kbit/s", "Mbit/s", "Gbit/s"}); }

std::string format_milliseconds(double milliseconds) {
  const double seconds = milliseconds / 1000;
  if (seconds >= 2 * 3600) return fmt::format("{:.0f} h", seconds / 3600);
  if (seconds >= 120) return fmt::format("{:.0f} min", seconds / 60);
  if (seconds >= 3) return fmt::format("{:.0f} s", seconds);
  return fmt::format("{:.{}f} ms", milliseconds, milliseconds > 0 && milliseconds < 10 ? 1 : 0);
}

std::string format_percent(double ratio) {
  const double percent = ratio * 100;
  if (percent > 0 && percent < 0.001) return "<0.001%";
  return percent >= 10 ? fmt::format("{:.0f}%", percent) : fmt::format("{:.2g}%", percent);
}

std::string format_count(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_names(const std::vector<std::string>& names, std::size_t max_count) {
  const auto listed = std::span(names).first(std::min(names.size(), max_count));
  return fmt::format("{}{}", fmt::join(listed, ", "),
                     names.size() > max_count ? fmt::format(" and {} more", names.size() - max_count) : "");
}

Style get_state_style(std::string_view state) {
  if (state == "failing") return Style::kFailing;
  return state == "warning" ? Style::kWarning : Style::kGood;
}

Row make_heading(const std::vector<std::string>& titles) {
  Row row;
  for (const std::string& title : titles) row.emplace_back(title, Style::kHeading);
  return row;
}

std::string format_table(const std::vector<Row>& rows, bool uses_color) {
  std::vector<std::size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    // The last cell of a row may run past its column.
    for (std::size_t index = 0; index + 1 < row.size(); ++index) {
      widths[index] = std::max(widths[index], measure_width(row[index].text));
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      const Cell& cell = row[index];
      const std::string_view code = uses_color ? kStyleCodes[static_cast<std::size_t>(cell.style)] : "";
      text += code.empty() ? cell.text : fmt::format("\x1b[{}m{}\x1b[0m", code, cell.text);
      if (index + 1 < row.size()) text.append(widths[index] - measure_width(cell.text) + 2, ' ');
    }
    while (text.ends_with(' ')) text.pop_back();
    text += '\n';
  }
  return text;
}

std::string format_screen(std::string_view text, std::size_t row_count, std::size_t column_count) {
  constexpr std::size_t kFooterRowCount = 2;
  std::string screen = "\x1b[H";
  std::size_t used_row_count = kFooterRowCount;
  for (std::size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
    const std::size_t width = measure_width(text.substr(0, end));
    used_row_count += std::max<std::size_t>(1, (width + column_count - 1) / column_count);
    if (used_row_count > row_count) break;
    // Erasing to the end of a full row would remove its last character.
    screen.append(text.substr(0, end)).append(width > 0 && width % column_count == 0 ? "\n" : "\x1b[K\n");
    text.remove_prefix(end + 1);
  }
  screen += "\x1b[J";
  return text.empty() ? screen
                      : screen + format_count(std::ranges::count(text, '\n'), "more line") + " in a larger window\n";
}

}  // namespace kestrel
