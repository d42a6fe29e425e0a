#include "lab/trace_generator.hpp"

#include <algorithm>

namespace kestrel::lab {
namespace {

constexpr Duration kTraceLength = 600s;
constexpr Duration kStepLength = 40ms;

// A stationary Gaussian process whose autocorrelation decays exponentially, sampled once for each step.
class GaussMarkovProcess {
 public:
  GaussMarkovProcess(double variance, Duration correlation_time, Random& random)
      : deviation_(std::sqrt(variance)),
        correlation_(std::exp(-to_seconds(kStepLength) / to_seconds(correlation_time))),
        random_(random),
        value_(random.draw_normal()) {}

  double draw_value() {
    value_ = correlation_ * value_ + std::sqrt(1 - correlation_ * correlation_) * random_.draw_normal();
    return deviation_ * value_;
  }

 private:
  double deviation_;
  double correlation_;
  Random& random_;
  double value_;
};

// The square root of the rate is normal. Stalls begin at random, and their lengths have a Pareto distribution.
RateTrace generate_lte_trace(Random& random) {
  constexpr double kRootDeviation = 0.35;
  constexpr double kStallsPerSecond = 9.0 / 60;
  constexpr double kStallLengthExponent = 1.25;
  constexpr Duration kMaxStallLength = 2s;
  std::array processes = {GaussMarkovProcess(0.62, 20s, random), GaussMarkovProcess(0.26, 500ms, random),
                          GaussMarkovProcess(0.12, 1ms, random)};
  RateTrace trace;
  std::int64_t stalled_step_count = 0;
  for (Duration time{}; time < kTraceLength; time += kStepLength) {
    double root = 1;
    for (GaussMarkovProcess& process : processes) root += kRootDeviation * process.draw_value();
    if (stalled_step_count == 0 && random.draw_bernoulli(kStallsPerSecond * to_seconds(kStepLength))) {
      const double step_count = std::pow(1 - random.draw_uniform(), -1 / kStallLengthExponent);
      stalled_step_count = static_cast<std::int64_t>(std::min<double>(step_count, kMaxStallLength / kStepLength));
    }
    trace.steps.push_back({kStepLength, stalled_step_count > 0 ? 0 : root * root});
    if (stalled_step_count > 0) --stalled_step_count;
  }
  return trace;
}

// Each cycle begins with a stall, and has a mean rate of its own.
RateTrace generate_starlink_trace(Random& random) {
  constexpr Duration kCycleLength = 15s;
  constexpr Duration kMinStallLength = 59ms;
  constexpr Duration kMaxStallLength = 135ms;
  constexpr double kCycleSpread = 0.16;
  constexpr double kMinRate = 0.1;
  std::array processes = {GaussMarkovProcess(0.026, 3s, random), GaussMarkovProcess(0.022, 1ms, random)};
  RateTrace trace;
  for (Duration cycle_time{}; cycle_time < kTraceLength; cycle_time += kCycleLength) {
    const Duration stall_length =
        kMinStallLength + 1ms * (random.draw_bits() % ((kMaxStallLength - kMinStallLength) / 1ms + 1));
    const double cycle_rate = 1 + kCycleSpread * (2 * random.draw_uniform() - 1);
    trace.steps.push_back({stall_length, 0});
    for (Duration time = stall_length; time < kCycleLength; time += kStepLength) {
      double rate = cycle_rate;
      for (GaussMarkovProcess& process : processes) rate += process.draw_value();
      trace.steps.push_back({std::min(kStepLength, kCycleLength - time), std::max(rate, kMinRate)});
    }
  }
  return trace;
}

}  // namespace

RateTrace generate_rate_trace(TraceModel model, double mean_rate_kbit, Random random) {
  RateTrace trace = model == TraceModel::kLte ? generate_lte_trace(random) : generate_starlink_trace(random);
  double mean = 0;
  for (const RateTrace::Step& step : trace.steps) mean += step.rate_kbit * to_seconds(step.length);
  mean /= to_seconds(kTraceLength);
  for (RateTrace::Step& step : trace.steps) step.rate_kbit = std::ceil(step.rate_kbit * mean_rate_kbit / mean);
  return trace;
}

}  // namespace kestrel::lab
