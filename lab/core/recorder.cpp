#include "lab/recorder.hpp"

#include <fmt/core.h>

#include <cmath>

#include "lab/statistics.hpp"

namespace kestrel::lab {
namespace {

constexpr std::int64_t kMaxIntervalCount = 600;
constexpr std::size_t kMaxIncidentsPerKind = 10;

std::int64_t count_intervals(Duration duration, Duration interval) { return (duration + interval - 1us) / interval; }

}  // namespace

SeriesBuilder::SeriesBuilder(Aggregation aggregation, Duration interval, Duration duration)
    : aggregation_(aggregation), interval_(interval), duration_(duration), bins_(count_intervals(duration, interval)) {}

void SeriesBuilder::add_sample(LabTime time, double value) {
  if (time < 0s || time >= duration_) return;
  if (aggregation_ == Aggregation::kLevel && (changes_.empty() || changes_.back().second != value)) {
    changes_.emplace_back(time, value);
  }
  Bin& bin = bins_[time / interval_];
  bin.value = aggregation_ == Aggregation::kMax ? std::max(bin.value, value) : bin.value + value;
  ++bin.sample_count;
}

double SeriesBuilder::get_value(std::size_t index) const {
  const Bin& bin = bins_[index];
  if (aggregation_ == Aggregation::kRateKbit) {
    const Duration length = std::min(interval_, duration_ - interval_ * static_cast<std::int64_t>(index));
    return compute_rate_kbit(static_cast<std::uint64_t>(bin.value), length);
  }
  if (bin.sample_count == 0) return NAN;
  return aggregation_ == Aggregation::kMean ? bin.value / static_cast<double>(bin.sample_count) : bin.value;
}

std::vector<double> SeriesBuilder::get_values() const {
  std::vector<double> values(bins_.size());
  for (std::size_t index = 0; index < values.size(); ++index) values[index] = get_value(index);
  return values;
}

double SeriesBuilder::get_last_value(LabTime time) const {
  const std::int64_t index = time / interval_ - 1;
  return index >= 0 && index < std::ssize(bins_) ? get_value(index) : NAN;
}

Recorder::Recorder(Duration duration)
    : duration_(duration), interval_(1s * count_intervals(duration, 1s * kMaxIntervalCount)) {}

SeriesBuilder& Recorder::get_series(std::string_view chart, const std::string& name, Aggregation aggregation) {
  return series_.try_emplace({std::string(chart), name}, aggregation, interval_, duration_).first->second;
}

void Recorder::add_incident(const std::string& kind, LabTime time, std::string_view description) {
  auto& incidents = incidents_[kind];
  incidents.emplace(time, description);
  if (incidents.size() > kMaxIncidentsPerKind) incidents.erase(std::prev(incidents.end()));
}

std::string Recorder::format_progress(LabTime time) const {
  if (time < 0s) return "settling";
  if (time >= duration_ + interval_) return "draining";
  std::string text = fmt::format("{:3.0f}/{:.0f} s", to_seconds(time), to_seconds(duration_));
  for (const auto& [key, series] : series_) {
    const double value = series.get_last_value(time);
    if (std::isnan(value)) continue;
    if (key.first == kDelayChart) text += fmt::format("  {} {:.0f}", key.second, value);
    if (key.first == kGoodputChart) text += fmt::format("  {} {:.0f}", key.second, value);
  }
  return text;
}

void Recorder::fill_report(Report& report) const {
  report.series_interval = interval_;
  report.events = event_log_.get_costs();
  for (const auto& [key, series] : series_) {
    report.series.push_back({key.first, key.second, series.get_values(), series.get_changes()});
  }
  for (const auto& [kind, incidents] : incidents_) {
    for (const auto& [time, description] : incidents) {
      report.incidents.push_back(fmt::format("{} at {:.3f} s: {}", kind, to_seconds(time), description));
    }
  }
}

}  // namespace kestrel::lab
