// The lab's trace files.
#include "base/check.hpp"
#include "base/strings.hpp"
#include "fuzz_target.hpp"
#include "lab/link_trace.hpp"

namespace kestrel {

void run_input(ByteView input) {
  const Result<lab::LinkTrace> trace = lab::parse_link_trace(to_text(input));
  if (!trace) return;
  KESTREL_CHECK(trace->steps.size() >= 2);
  for (const lab::LinkTrace::Step& step : trace->steps) KESTREL_CHECK(step.length >= 1ms && step.rate_kbit >= 0);
}

}  // namespace kestrel
