// Summaries of samples in bounded memory.
#pragma once

#include <optional>
#include <vector>

#include "base/time.hpp"

namespace kestrel::lab {

// Durations in logarithmic buckets. A quantile is never below the true value, and at most 0.2% above it.
class Histogram {
 public:
  void add_sample(Duration sample);
  void merge_histogram(const Histogram& other);
  [[nodiscard]] bool is_empty() const { return sample_count_ == 0; }
  // Returns 0 if there are no samples.
  [[nodiscard]] double get_quantile_ms(double quantile) const;

 private:
  std::vector<std::uint64_t> counts_;
  std::uint64_t sample_count_ = 0;
  std::uint64_t max_sample_ = 0;
};

// 1 for equal shares, down to 1/n if one of n takes everything. 0 if all shares are 0.
double compute_jain_index(const std::vector<double>& shares);

// The nearest-rank quantile. Returns 0 if `values` is empty.
double compute_quantile(std::vector<double> values, double quantile);

constexpr double compute_rate_kbit(std::uint64_t byte_count, Duration duration) {
  return static_cast<double>(byte_count) * 8 / to_milliseconds(duration);
}

}  // namespace kestrel::lab
