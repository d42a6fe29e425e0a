// Collects the time series and the incidents of a report.
#pragma once

#include "lab/event_log.hpp"

namespace kestrel::lab {

enum class Aggregation : std::uint8_t {
  kRateKbit,  // Samples are byte counts.
  kMean,
  kMax,
  kLevel,  // As kMean, and each change of the value is kept with its time.
};

class SeriesBuilder {
 public:
  SeriesBuilder(Aggregation aggregation, Duration interval, Duration duration);

  // Ignores a time outside the traffic period.
  void add_sample(LabTime time, double value);
  [[nodiscard]] std::vector<double> get_values() const;
  [[nodiscard]] const std::vector<std::pair<LabTime, double>>& get_changes() const { return changes_; }
  // The value of the last interval that ended by `time`, or NaN.
  [[nodiscard]] double get_last_value(LabTime time) const;

 private:
  struct Bin {
    double value = 0;
    std::uint64_t sample_count = 0;
  };

  [[nodiscard]] double get_value(std::size_t index) const;

  Aggregation aggregation_;
  Duration interval_;
  Duration duration_;
  std::vector<Bin> bins_;
  std::vector<std::pair<LabTime, double>> changes_;
};

inline constexpr std::string_view kLoadChart = "Offered load, kbit/s";
inline constexpr std::string_view kQueueChart = "Longest queue wait, ms";
inline constexpr std::string_view kLinkStateChart = "Share of members with a working link";
inline constexpr std::string_view kDelayChart = "Longest delay, ms";
inline constexpr std::string_view kRatioChart = "Share on time or decodable";
inline constexpr std::string_view kGoodputChart = "Goodput, kbit/s";

class Recorder {
 public:
  explicit Recorder(Duration duration);

  // Creates the series at the first call. The reference stays valid.
  SeriesBuilder& get_series(std::string_view chart, const std::string& name, Aggregation aggregation);
  // Keeps the earliest few incidents of each kind.
  void add_incident(const std::string& kind, LabTime time, std::string_view description);

  EventLog& get_event_log() { return event_log_; }

  [[nodiscard]] std::string format_progress(LabTime time) const;
  void fill_report(Report& report) const;

 private:
  Duration duration_;
  Duration interval_;
  EventLog event_log_;
  std::map<std::pair<std::string, std::string>, SeriesBuilder> series_;  // By chart and name.
  std::map<std::string, std::multimap<LabTime, std::string>> incidents_;
};

}  // namespace kestrel::lab
