#include "lab/statistics.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

namespace kestrel::lab {
namespace {

constexpr int kMantissaBits = 9;

std::size_t get_bucket_index(std::uint64_t value) {
  const int shift = std::max(static_cast<int>(std::bit_width(value)) - kMantissaBits - 1, 0);
  return (static_cast<std::size_t>(shift) << kMantissaBits) + (value >> shift);
}

std::uint64_t get_bucket_max(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index >> kMantissaBits, 1) - 1;
  return ((index - (shift << kMantissaBits) + 1) << shift) - 1;
}

std::uint64_t compute_rank(double quantile, std::uint64_t count) {
  return std::clamp<std::uint64_t>(std::ceil(quantile * static_cast<double>(count) - 1e-9), 1, count);
}

}  // namespace

void Histogram::add_sample(Duration sample) {
  const auto value = static_cast<std::uint64_t>(std::max(sample, 0us).count());
  const std::size_t index = get_bucket_index(value);
  if (index >= counts_.size()) counts_.resize(index + 1);
  ++counts_[index];
  ++sample_count_;
  max_sample_ = std::max(max_sample_, value);
}

void Histogram::merge_histogram(const Histogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (std::size_t index = 0; index < other.counts_.size(); ++index) counts_[index] += other.counts_[index];
  sample_count_ += other.sample_count_;
  max_sample_ = std::max(max_sample_, other.max_sample_);
}

double Histogram::get_quantile_ms(double quantile) const {
  if (is_empty()) return 0;
  const std::uint64_t rank = compute_rank(quantile, sample_count_);
  std::size_t index = 0;
  for (std::uint64_t count = counts_[0]; count < rank;) count += counts_[++index];
  return static_cast<double>(std::min(get_bucket_max(index), max_sample_)) / 1000;
}

double compute_jain_index(const std::vector<double>& shares) {
  double sum = 0;
  double square_sum = 0;
  for (const double share : shares) {
    sum += share;
    square_sum += share * share;
  }
  return square_sum > 0 ? sum * sum / (square_sum * static_cast<double>(shares.size())) : 0;
}

double compute_quantile(std::vector<double> values, double quantile) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[compute_rank(quantile, values.size()) - 1];
}

}  // namespace kestrel::lab
