// What a node reports about itself to its posts, and to the receivers of its video. node_summary.cpp has the format.
#pragma once

#include "fleet/link_health.hpp"
#include "fleet/stream_monitor.hpp"

namespace kestrel {

// The last outage that has ended, which a post may have been unable to hear of meanwhile.
struct PastOutage {
  std::uint64_t number = 0;  // Counts them. 0: there has been none.
  bool is_total = false;     // The link was down and not only silent, or the stream stopped and was not only shed.
  StreamCause cause = StreamCause::kNone;
  Duration duration{};
  Duration end_age{};
};

// Each `state_age` and `end_age` is counted back from the making of the summary. An empty `peer` is the recipient.

struct ReportedLink {
  std::string name;
  LinkHealth state = LinkHealth::kUnused;
  bool has_recipient_path = false;
  Duration state_age{};
  PastOutage past_outage;
  std::optional<LinkUsage> usage;  // Of a metered link.

  [[nodiscard]] AllowanceState get_allowance_state() const { return usage.value_or(LinkUsage()).get_state(); }
  [[nodiscard]] bool has_outage() const { return state >= LinkHealth::kSilent; }
  [[nodiscard]] bool has_problem() const { return has_outage() || get_allowance_state() != AllowanceState::kWithin; }
};

struct ReportedCommands {
  std::string peer;
  std::string link;         // On which most of that peer's commands arrive first. Empty if it sends none.
  bool is_failing = false;  // P1 fails for the commands that the node sends to that peer.
  Duration state_age{};

  [[nodiscard]] bool has_problem() const { return is_failing; }
};

struct ReportedStream {
  std::string peer;
  std::string destination;
  VideoState state = VideoState::kFlowing;
  StreamCause cause = StreamCause::kNone;
  std::uint32_t offered_rate_kbit = 0;
  std::uint32_t usable_rate_kbit = 0;
  std::uint32_t shed_percent = 0;
  Duration state_age{};
  PastOutage past_outage;
  bool is_focused = false;
  bool is_on_fallback = false;

  [[nodiscard]] bool has_problem() const { return state != VideoState::kFlowing; }
};

struct ReportedIncomingStream {
  std::string peer;
  std::string destination;
  VideoState state = VideoState::kFlowing;
  std::optional<std::uint32_t> frame_rate;  // Of complete frames.
  Duration state_age{};

  [[nodiscard]] bool has_problem() const { return state != VideoState::kFlowing; }
};

struct NodeSummary {
  std::vector<ReportedLink> links;
  std::vector<ReportedCommands> commands;
  std::vector<ReportedStream> streams;
  std::vector<ReportedIncomingStream> incoming_streams;
  std::uint32_t omitted_count = 0;  // Of the items that did not fit.
};

// Omits items until the encoding fits kMaxSummarySize, and those with a problem last.
void limit_summary_size(NodeSummary& summary);
// Requires a summary that fits.
Bytes encode_summary(const NodeSummary& summary);
// Returns nothing if `bytes` is malformed, has an invalid name, or repeats a link or a peer's commands.
std::optional<NodeSummary> parse_summary(ByteView bytes);

}  // namespace kestrel
