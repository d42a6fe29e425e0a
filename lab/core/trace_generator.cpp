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
LinkTrace generate_lte_trace(Random& random) {
  constexpr double kRootDeviation = 0.35;
  constexpr double kStallsPerSecond = 9.0 / 60;
  constexpr double kStallLengthExponent = 1.25;
  constexpr Duration kMaxStallLength = 2s;
  std::array processes = {GaussMarkovProcess(0.62, 20s, random), GaussMarkovProcess(0.26, 500ms, random),
                          GaussMarkovProcess(0.12, 1ms, random)};
  LinkTrace trace;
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
LinkTrace generate_starlink_trace(Random& random) {
  constexpr Duration kCycleLength = 15s;
  constexpr Duration kMinStallLength = 59ms;
  constexpr Duration kMaxStallLength = 135ms;
  constexpr double kCycleSpread = 0.16;
  constexpr double kMinRate = 0.1;
  std::array processes = {GaussMarkovProcess(0.026, 3s, random), GaussMarkovProcess(0.022, 1ms, random)};
  LinkTrace trace;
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

// The delay is the sum of a level, noise that is independent in each step, and spikes that begin at random.
struct DelayParameters {
  Duration step_length;
  Duration level_length;
  double max_level_ms;  // The level is the square of a uniform value, so most levels are low.
  double uniform_noise_ms;
  double mean_exponential_noise_ms;
  double spikes_per_second;
};

constexpr std::array<DelayParameters, kDelayModelNames.size()> kDelayParameters = {{
    {50ms, 5s, 3, 0, 3, 0.08},
    {10ms, 15s, 25, 6, 0.5, 0.1},
}};

// Returns a value whose logarithm is uniform.
double draw_log_uniform(double min_value, double max_value, Random& random) {
  return min_value * std::pow(max_value / min_value, random.draw_uniform());
}

}  // namespace

LinkTrace generate_delay_trace(DelayModel model, double min_delay_ms, Random random) {
  constexpr double kMinSpikeMs = 10;
  constexpr double kMaxSpikeMs = 80;
  constexpr double kMinSpikeSeconds = 0.05;
  constexpr double kMaxSpikeSeconds = 1.5;
  const DelayParameters& parameters = kDelayParameters[static_cast<std::size_t>(model)];
  LinkTrace trace{.has_rate = false, .has_delay = true};
  double level_ms = 0;
  double spike_ms = 0;
  Duration spike_end{};
  for (Duration time{}; time < kTraceLength; time += parameters.step_length) {
    if (time % parameters.level_length == 0us) level_ms = parameters.max_level_ms * std::pow(random.draw_uniform(), 2);
    if (random.draw_bernoulli(parameters.spikes_per_second * to_seconds(parameters.step_length))) {
      spike_ms = draw_log_uniform(kMinSpikeMs, kMaxSpikeMs, random);
      spike_end = time + from_seconds(draw_log_uniform(kMinSpikeSeconds, kMaxSpikeSeconds, random));
    }
    double excess_ms = level_ms + (time < spike_end ? spike_ms : 0);
    excess_ms += parameters.uniform_noise_ms * random.draw_uniform();
    excess_ms += random.draw_exponential(parameters.mean_exponential_noise_ms);
    trace.steps.push_back(
        {.length = parameters.step_length, .delay_ms = min_delay_ms + std::round(10 * excess_ms) / 10});
  }
  return trace;
}

LinkTrace generate_rate_trace(TraceModel model, double mean_rate_kbit, Random random) {
  LinkTrace trace = model == TraceModel::kLte ? generate_lte_trace(random) : generate_starlink_trace(random);
  double mean = 0;
  for (const LinkTrace::Step& step : trace.steps) mean += step.rate_kbit * to_seconds(step.length);
  mean /= to_seconds(kTraceLength);
  for (LinkTrace::Step& step : trace.steps) step.rate_kbit = std::ceil(step.rate_kbit * mean_rate_kbit / mean);
  return trace;
}

}  // namespace kestrel::lab
