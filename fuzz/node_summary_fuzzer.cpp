// A peer's summary. What parses must encode to bytes that parse and encode to the same.
#include "fleet/node_summary.hpp"
#include "fuzz_target.hpp"

namespace kestrel {

void run_input(ByteView input) {
  std::optional<NodeSummary> summary = parse_summary(input);
  if (!summary) return;
  limit_summary_size(*summary);
  const Bytes bytes = encode_summary(*summary);
  KESTREL_CHECK(bytes.size() <= kMaxSummarySize);
  summary = parse_summary(bytes);
  KESTREL_CHECK(summary && encode_summary(*summary) == bytes);
}

}  // namespace kestrel
