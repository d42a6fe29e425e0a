#include "lab/link_trace.hpp"

#include <charconv>
#include <cmath>
#include <optional>
#include <ranges>
#include <sstream>

namespace kestrel::lab {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr Duration kMinStepLength = 1ms;
constexpr double kMaxTimeSeconds = 1e10;
constexpr double kMaxRateKbit = 1e8;
constexpr double kMaxDelayMs = 600'000;

std::optional<double> parse_number(std::string_view text, double max_value) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() && value >= 0 && value <= max_value ? std::optional(value)
                                                                                       : std::nullopt;
}

std::string format_header(const LinkTrace& trace) {
  return fmt::format("time_s{}{}", trace.has_rate ? ",rate_kbit" : "", trace.has_delay ? ",delay_ms" : "");
}

// Returns false, and leaves `trace` unchanged, unless `line` is a header.
bool read_header(std::string_view line, LinkTrace& trace) {
  const LinkTrace columns{.has_rate = line.starts_with("time_s,rate_kbit"), .has_delay = line.ends_with("delay_ms")};
  if (line != format_header(columns) || (!columns.has_rate && !columns.has_delay)) return false;
  trace = columns;
  return true;
}

}  // namespace

Result<LinkTrace> parse_link_trace(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  LinkTrace trace;
  Duration previous_time{};
  std::istringstream lines{std::string(text)};
  std::size_t line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++line_number;
    line = line.substr(0, line.find('#'));
    std::erase_if(line, [](char character) { return character == ' ' || character == '\t' || character == '\r'; });
    if (line.empty() || line == format_header(trace) || (trace.steps.empty() && read_header(line, trace))) continue;
    std::vector<std::string_view> fields;
    for (const auto field : std::views::split(line, ',')) fields.emplace_back(field.begin(), field.end());
    const bool is_complete = std::ssize(fields) == 1 + (trace.has_rate ? 1 : 0) + (trace.has_delay ? 1 : 0);
    const std::optional<double> time_s = parse_number(fields.front(), kMaxTimeSeconds);
    const std::optional<double> rate_kbit = is_complete && trace.has_rate ? parse_number(fields[1], kMaxRateKbit) : 0;
    const std::optional<double> delay_ms = trace.has_delay ? parse_number(fields.back(), kMaxDelayMs) : 0;
    if (!is_complete || !time_s || !rate_kbit || !delay_ms) {
      return make_error("line {}: expected {}, with time_s from 0 to {:g}, rate_kbit to {:g} and delay_ms to {:g}",
                        line_number, format_header(trace), kMaxTimeSeconds, kMaxRateKbit, kMaxDelayMs);
    }
    const Duration time{std::llround(*time_s * 1e6)};
    const Duration length = time - previous_time;
    if (!trace.steps.empty()) {
      if (length < kMinStepLength) {
        return make_error("line {}: time_s={} is less than 1 ms after the previous row", line_number, *time_s);
      }
      trace.steps.back().length = length;
    }
    trace.steps.push_back({length, *rate_kbit, *delay_ms});
    previous_time = time;
  }
  if (trace.steps.size() < 2) {
    return make_error("expected at least 2 rows of {}, found {}", format_header(trace), trace.steps.size());
  }
  return trace;
}

std::string format_link_trace(const LinkTrace& trace) {
  std::string text = fmt::format("{}\n", format_header(trace));
  Duration time{};
  for (const LinkTrace::Step& step : trace.steps) {
    text += fmt::format("{:.3f}", to_seconds(time));
    if (trace.has_rate) text += fmt::format(",{}", step.rate_kbit);
    if (trace.has_delay) text += fmt::format(",{}", step.delay_ms);
    text += '\n';
    time += step.length;
  }
  return text;
}

}  // namespace kestrel::lab
