#include "fleet/summary_monitor.hpp"

#include <fmt/format.h>

namespace kestrel {
namespace {

constexpr Duration kMinPastProblemInterval = 5s;

std::string_view get_peer_label(const std::string& name) { return name.empty() ? "this node" : std::string_view(name); }

// The recipient has its own alert for a silent link on which it has a path.
bool is_news(const ReportedLink& link, bool is_down) { return is_down || !link.has_recipient_path; }

Problem describe_links(const std::string& node, const std::vector<std::string_view>& names, bool is_down) {
  return {Topic::kLink,
          node,
          is_down ? "reported down" : "reported silent",
          Severity::kWarning,
          fmt::format("reports {}: {}", is_down ? "a link down" : "no answer from any peer on a link",
                      fmt::join(names, ", ")),
          is_down ? "check that node's cable, modem or radio; `kestrel doctor` there names the cause"
                  : "check the coverage and the antenna of that link on that node"};
}

Problem describe_stream(const std::string& node, const ReportedStream& stream, bool is_stopped, StreamCause cause) {
  const StreamAdvice advice = get_stream_advice(cause);
  const char* const running_text = stream.is_on_fallback ? "is replaced by its fallback" : "is being shed";
  return {Topic::kVideo,
          node,
          "reported video",
          Severity::kWarning,
          fmt::format("reports that its video {}: {}", is_stopped ? "has stopped" : running_text, advice.reason),
          advice.remedy,
          fmt::format("the stream to {} at {}", get_peer_label(stream.peer), stream.destination)};
}

// Returns the first of the streams in the worst state that `is_included` accepts, or null if all of those flow.
template <typename Stream>
const Stream* find_worst_stream(const std::vector<Stream>& streams, auto is_included) {
  const Stream* worst = nullptr;
  for (const Stream& stream : streams) {
    if (stream.state > (worst ? worst->state : VideoState::kFlowing) && is_included(stream)) worst = &stream;
  }
  return worst;
}

}  // namespace

// The last second of a long outage may be all that this node sees of it, and shows only the recovery.
std::vector<PastProblem> SummaryMonitor::list_unseen_outages(const std::string& node, const NodeSummary& summary,
                                                             Duration gap) {
  const auto old_items = std::exchange(items_, {});
  const auto is_unseen = [&](const std::string& key, const PastOutage& outage, bool has_outage, bool is_total) {
    const auto entry = old_items.find(key);
    const SeenItem old_item = entry == old_items.end() ? SeenItem() : entry->second;
    const bool is_new = outage.number != old_item.past_outage_number;
    items_[key] = {outage.number, has_outage, is_total || (has_outage && !is_new && old_item.was_total)};
    const bool was_seen = outage.number == old_item.past_outage_number + 1 && old_item.has_outage &&
                          (old_item.was_total || !outage.is_total);
    return is_new && !was_seen && outage.number > 0 && outage.end_age < gap;
  };
  std::vector<PastProblem> problems;
  for (const ReportedLink& link : summary.links) {
    const PastOutage& outage = link.past_outage;
    if (is_unseen(link.name, outage, link.has_outage(), link.state == LinkHealth::kDown) &&
        is_news(link, outage.is_total) && problems.empty()) {
      problems.push_back({describe_links(node, {link.name}, outage.is_total), outage.duration, outage.end_age});
    }
  }
  const std::size_t link_count = problems.size();
  for (const ReportedStream& stream : summary.streams) {
    const PastOutage& outage = stream.past_outage;
    // No name has a slash.
    if (is_unseen(stream.peer + '/' + stream.destination, outage, stream.has_problem(),
                  stream.state == VideoState::kStopped) &&
        problems.size() == link_count) {
      problems.push_back(
          {describe_stream(node, stream, outage.is_total, outage.cause), outage.duration, outage.end_age});
    }
  }
  return problems;
}

void SummaryMonitor::add_sample(const PeerStatus& peer, TimePoint now, NodeView& node,
                                std::vector<PastProblem>& past_problems) {
  if (!peer.summary) return;
  if (std::exchange(bytes_, peer.summary->bytes) != bytes_) {
    std::optional<NodeSummary> summary = parse_summary(*bytes_);
    summary_ = summary ? std::make_shared<const NodeSummary>(std::move(*summary)) : nullptr;
    const TimePoint publish_time = now - peer.summary->age;
    const Duration gap = publish_time - std::exchange(publish_time_, publish_time);
    std::vector<PastProblem> problems;
    if (summary_) problems = list_unseen_outages(peer.name, *summary_, gap);
    for (PastProblem& past : problems) {
      TimePoint& ready_time = past_problem_ready_times_[past.problem.topic];
      if (now < ready_time) continue;
      ready_time = now + kMinPastProblemInterval;
      past.end_age += peer.summary->age;
      past_problems.push_back(std::move(past));
    }
  }
  node.summary = summary_;
  node.summary_age = peer.summary->age;
  node.is_summary_current = summary_ && peer.summary->is_of_this_connection && peer.is_connected;
}

void report_summary_problems(const PeerStatus& peer, const NodeView& node, ProblemTracker& tracker) {
  if (!node.is_summary_current) return;
  const NodeSummary& summary = *node.summary;
  const auto report_problem = [&](Problem problem, Duration state_age) {
    problem.min_duration = node.summary_age + state_age;
    tracker.report_problem(std::move(problem), {});
  };
  for (const LinkHealth state : {LinkHealth::kDown, LinkHealth::kSilent}) {
    std::vector<std::string_view> names;
    Duration age = Duration::max();
    for (const ReportedLink& link : summary.links) {
      if (link.state != state || !is_news(link, state == LinkHealth::kDown)) continue;
      names.push_back(link.name);
      age = std::min(age, link.state_age);
    }
    if (!names.empty()) report_problem(describe_links(node.name, names, state == LinkHealth::kDown), age);
  }
  if (const auto link = std::ranges::max_element(summary.links, {}, &ReportedLink::get_allowance_state);
      link != summary.links.end() && link->get_allowance_state() != AllowanceState::kWithin) {
    Problem problem = describe_allowance(link->get_allowance_state());
    problem.node = node.name;
    problem.message = fmt::format("reports of its link {}: {}", link->name, problem.message);
    report_problem(std::move(problem), 0us);
  }
  if (const auto commands = std::ranges::find_if(summary.commands, &ReportedCommands::is_failing);
      commands != summary.commands.end()) {
    report_problem({Topic::kCommands, node.name, "reported commands", Severity::kWarning,
                    "reports that its commands are not delivered in time", "restore a fast link between the two nodes",
                    fmt::format("those to {}", get_peer_label(commands->peer))},
                   commands->state_age);
  }
  // The alert about an incoming stream already has its sender's reason. A fallback arrives whole, and has no such
  // alert.
  const auto is_not_received = [&](const ReportedStream& stream) {
    return !stream.peer.empty() || (stream.is_on_fallback && stream.state != VideoState::kStopped) ||
           std::ranges::count(peer.incoming_streams, stream.destination, &IncomingStreamStatus::destination) == 0;
  };
  if (const ReportedStream* stream = find_worst_stream(summary.streams, is_not_received)) {
    report_problem(describe_stream(node.name, *stream, stream->state == VideoState::kStopped, stream->cause),
                   stream->state_age);
  }
  if (const auto* stream = find_worst_stream(summary.incoming_streams, [](const auto&) { return true; })) {
    report_problem({Topic::kVideo, node.name, "reported incoming video", Severity::kWarning,
                    fmt::format("reports that the video from {} {}", get_peer_label(stream->peer),
                                stream->state == VideoState::kStopped ? "has stopped" : "is often frozen"),
                    "see the alerts about that sender; without any, check the loss on the links between the two"},
                   stream->state_age);
  }
}

}  // namespace kestrel
