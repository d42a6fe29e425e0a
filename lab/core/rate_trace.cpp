#include "lab/rate_trace.hpp"

#include <charconv>
#include <cmath>
#include <optional>
#include <sstream>

namespace kestrel::lab {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::string_view kHeader = "time_s,rate_kbit";
constexpr Duration kMinStepLength = 1ms;
constexpr double kMaxTimeSeconds = 1e10;
constexpr double kMaxRateKbit = 1e8;

std::optional<double> parse_number(std::string_view text, double max_value) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() && value >= 0 && value <= max_value ? std::optional(value)
                                                                                       : std::nullopt;
}

}  // namespace

Result<RateTrace> parse_rate_trace(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  RateTrace trace;
  Duration previous_time{};
  std::istringstream lines{std::string(text)};
  std::size_t line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++line_number;
    line = line.substr(0, line.find('#'));
    std::erase_if(line, [](char character) { return character == ' ' || character == '\t' || character == '\r'; });
    if (line.empty() || line == kHeader) continue;
    const std::string_view row = line;
    const std::size_t comma = row.find(',');
    const std::optional<double> time_s = parse_number(row.substr(0, comma), kMaxTimeSeconds);
    const std::optional<double> rate_kbit = parse_number(row.substr(comma + 1), kMaxRateKbit);
    if (comma == std::string_view::npos || !time_s || !rate_kbit) {
      return make_error("line {}: expected {} with a time from 0 to {:g} and a rate from 0 to {:g}", line_number,
                        kHeader, kMaxTimeSeconds, kMaxRateKbit);
    }
    const Duration time{std::llround(*time_s * 1e6)};
    const Duration length = time - previous_time;
    if (!trace.steps.empty()) {
      if (length < kMinStepLength) {
        return make_error("line {}: time_s={} is less than 1 ms after the previous row", line_number, *time_s);
      }
      trace.steps.back().length = length;
    }
    trace.steps.push_back({length, *rate_kbit});
    previous_time = time;
  }
  if (trace.steps.size() < 2) {
    return make_error("expected at least 2 rows of {}, found {}", kHeader, trace.steps.size());
  }
  return trace;
}

std::string format_rate_trace(const RateTrace& trace) {
  std::string text = fmt::format("{}\n", kHeader);
  Duration time{};
  for (const RateTrace::Step& step : trace.steps) {
    text += fmt::format("{:.3f},{}\n", to_seconds(time), step.rate_kbit);
    time += step.length;
  }
  return text;
}

}  // namespace kestrel::lab
