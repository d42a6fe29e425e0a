#include "fleet/summary_builder.hpp"

#include <fmt/core.h>

namespace kestrel {
namespace {

constexpr double kMinDegradedShedRatio = 0.1;
constexpr Duration kMinOutageDuration = 2s;
// A figure that moves by less than this share of the larger value, or less than its unit, is not worth a message.
constexpr double kMinFigureChange = 0.25;
constexpr std::uint32_t kRateUnitKbit = 50;
constexpr std::uint32_t kShedUnitPercent = 5;
constexpr std::uint32_t kFrameRateUnit = 2;
constexpr std::uint64_t kUsageUnitBytes = 1'000'000;

std::uint32_t round_figure(double value) { return static_cast<std::uint32_t>(std::clamp(value + 0.5, 0.0, 1e9)); }

bool has_moved(std::uint32_t old_value, std::uint32_t value, std::uint32_t unit) {
  const auto [low, high] = std::minmax(old_value, value);
  return high - low >= unit && high - low > kMinFigureChange * high;
}

SummaryChange compare_items(const ReportedLink& old_link, const ReportedLink& link) {
  const auto get_state = [](const ReportedLink& item) {
    return std::tuple(item.name, item.state, item.has_recipient_path, item.usage.has_value(),
                      item.get_allowance_state());
  };
  if (get_state(old_link) != get_state(link)) return SummaryChange::kState;
  const LinkUsage old_usage = old_link.usage.value_or(LinkUsage());
  const LinkUsage usage = link.usage.value_or(LinkUsage());
  // The difference wraps at a reset.
  return usage.allowance_bytes != old_usage.allowance_bytes ||
                 usage.used_bytes - old_usage.used_bytes >= std::max(kUsageUnitBytes, old_usage.used_bytes / 100)
             ? SummaryChange::kFigures
             : SummaryChange::kNone;
}

SummaryChange compare_items(const ReportedCommands& old_commands, const ReportedCommands& commands) {
  const auto get_state = [](const ReportedCommands& item) { return std::tie(item.peer, item.link, item.is_failing); };
  return get_state(old_commands) != get_state(commands) ? SummaryChange::kState : SummaryChange::kNone;
}

SummaryChange compare_items(const ReportedStream& old_stream, const ReportedStream& stream) {
  const bool has_new_cause = old_stream.cause != stream.cause;
  if (old_stream.state != stream.state || old_stream.is_focused != stream.is_focused ||
      old_stream.is_on_fallback != stream.is_on_fallback || (has_new_cause && stream.has_problem())) {
    return SummaryChange::kUrgent;
  }
  if (old_stream.peer != stream.peer || old_stream.destination != stream.destination) return SummaryChange::kState;
  return has_new_cause || has_moved(old_stream.offered_rate_kbit, stream.offered_rate_kbit, kRateUnitKbit) ||
                 has_moved(old_stream.usable_rate_kbit, stream.usable_rate_kbit, kRateUnitKbit) ||
                 has_moved(old_stream.shed_percent, stream.shed_percent, kShedUnitPercent)
             ? SummaryChange::kFigures
             : SummaryChange::kNone;
}

SummaryChange compare_items(const ReportedIncomingStream& old_stream, const ReportedIncomingStream& stream) {
  const auto get_state = [](const ReportedIncomingStream& item) {
    return std::tie(item.peer, item.destination, item.state);
  };
  if (get_state(old_stream) != get_state(stream)) return SummaryChange::kState;
  return has_moved(old_stream.frame_rate.value_or(0), stream.frame_rate.value_or(0), kFrameRateUnit)
             ? SummaryChange::kFigures
             : SummaryChange::kNone;
}

SummaryChange compare_summaries(const NodeSummary& old_summary, const NodeSummary& summary) {
  SummaryChange change =
      old_summary.omitted_count != summary.omitted_count ? SummaryChange::kFigures : SummaryChange::kNone;
  const auto compare_lists = [&](const auto& old_items, const auto& items) {
    if (old_items.size() != items.size()) change = std::max(change, SummaryChange::kState);
    for (std::size_t index = 0; index < std::min(old_items.size(), items.size()); ++index) {
      change = std::max(change, compare_items(old_items[index], items[index]));
    }
  };
  compare_lists(old_summary.links, summary.links);
  compare_lists(old_summary.commands, summary.commands);
  compare_lists(old_summary.streams, summary.streams);
  compare_lists(old_summary.incoming_streams, summary.incoming_streams);
  return change;
}

NodeSummary address_summary(const NodeSummary& whole, const PeerStatus& recipient) {
  NodeSummary summary;
  if (recipient.role == Role::kPost) {
    summary = whole;
  } else {
    std::ranges::copy_if(whole.streams, std::back_inserter(summary.streams),
                         [&](const ReportedStream& stream) { return stream.peer == recipient.name; });
  }
  for (ReportedLink& link : summary.links) {
    link.has_recipient_path = std::ranges::any_of(
        recipient.paths, [&](const PathStatus& path) { return path.answer_age && path.link_name == link.name; });
  }
  const auto omit_recipient_name = [&](auto& items) {
    for (auto& item : items) {
      if (item.peer == recipient.name) item.peer.clear();
    }
  };
  omit_recipient_name(summary.commands);
  omit_recipient_name(summary.streams);
  omit_recipient_name(summary.incoming_streams);
  limit_summary_size(summary);
  return summary;
}

}  // namespace

void SummaryBuilder::History::add_state(std::string new_state, TimePoint now) {
  if (state != new_state || state_time == kNever) state_time = now;
  state = std::move(new_state);
  sample_time = now;
}

// An outage keeps the first cause of its worst state. Later ones often describe only the recovery.
PastOutage SummaryBuilder::History::track_outage(bool is_active, bool is_total, StreamCause cause, TimePoint now) {
  if (is_active && (outage_start_time == kNever || (is_total && !outage.is_total))) {
    outage = {past_outage.number + 1, is_total, cause};
    outage_start_time = std::min(outage_start_time, now);
  }
  if (!is_active) {
    outage.duration = now - std::exchange(outage_start_time, kNever);
    if (outage.duration >= kMinOutageDuration) {
      past_outage = outage;
      past_outage_end_time = now;
    }
  }
  if (past_outage.number > 0) past_outage.end_age = now - past_outage_end_time;
  return past_outage;
}

SummaryBuilder::History& SummaryBuilder::update_history(ItemKind kind, std::string name, std::string state) {
  History& history = histories_[{kind, std::move(name)}];
  history.add_state(std::move(state), now_);
  return history;
}

void SummaryBuilder::add_links(const EngineStatus& engine, const LinkUsages& usages, NodeSummary& summary) {
  const std::vector<LinkHealth> states = list_link_healths(engine);
  for (std::size_t index = 0; index < states.size(); ++index) {
    ReportedLink& link = summary.links.emplace_back(ReportedLink{engine.links[index].name, states[index]});
    History& history = update_history(ItemKind::kLink, link.name, std::string(kLinkHealthNames[to_index(link.state)]));
    link.state_age = now_ - history.state_time;
    link.past_outage = history.track_outage(link.has_outage(), link.state == LinkHealth::kDown, {}, now_);
    if (const auto usage = usages.find(link.name); usage != usages.end()) link.usage = usage->second;
  }
}

void SummaryBuilder::add_peer(const PeerStatus& peer, const NodeView& node, NodeSummary& summary) {
  const bool is_failing = node.has_recent_commands && (!peer.is_connected || !node.commands.failure.empty());
  if (is_failing || !peer.command_link.empty()) {
    const History& history =
        update_history(ItemKind::kCommands, peer.name, fmt::format("{} {}", is_failing, peer.command_link));
    summary.commands.push_back({peer.name, peer.command_link, is_failing, now_ - history.state_time});
  }
  const auto update_stream = [&](ItemKind kind, const std::string& destination, VideoState state) -> History& {
    return update_history(kind, destination + ' ' + peer.name, std::string(kVideoStateNames[to_index(state)]));
  };
  for (const StreamSummary& stream : node.streams) {
    const bool is_degraded = stream.cause != StreamCause::kNone && stream.shed_ratio >= kMinDegradedShedRatio;
    const VideoState running_state = is_degraded ? VideoState::kDegraded : VideoState::kFlowing;
    const VideoState state = stream.is_stopped ? VideoState::kStopped : running_state;
    // The cause is that of the last shed frame, and the estimate of the links' rate may have risen since.
    const bool is_cause_outdated = state == VideoState::kFlowing && stream.cause == StreamCause::kTooSlow &&
                                   peer.usable_video_rate_kbit >= stream.offered_rate_kbit;
    History& history = update_stream(ItemKind::kStream, stream.destination, state);
    summary.streams.push_back(
        {.peer = peer.name,
         .destination = stream.destination,
         .state = state,
         .cause = is_cause_outdated ? StreamCause::kNone : stream.cause,
         .offered_rate_kbit = round_figure(stream.offered_rate_kbit),
         .usable_rate_kbit = round_figure(peer.usable_video_rate_kbit),
         // The ratio decays for many seconds after the last shed frame.
         .shed_percent = stream.cause == StreamCause::kNone ? 0 : round_figure(100 * std::min(1.0, stream.shed_ratio)),
         .state_age = now_ - history.state_time,
         .past_outage = history.track_outage(state != VideoState::kFlowing, stream.is_stopped, stream.cause, now_),
         .is_focused = stream.is_focused,
         .is_on_fallback = stream.is_on_fallback});
  }
  for (const IncomingStreamStatus& stream : peer.incoming_streams) {
    const VideoState state = judge_incoming_stream(stream);
    const History& history = update_stream(ItemKind::kIncomingStream, stream.destination, state);
    summary.incoming_streams.push_back(
        {peer.name, stream.destination, state,
         stream.frame_rate ? std::optional(round_figure(*stream.frame_rate)) : std::nullopt,
         now_ - history.state_time});
  }
}

std::vector<SummaryUpdate> SummaryBuilder::add_sample(const EngineStatus& engine, const FleetStatus& status,
                                                      TimePoint now) {
  now_ = now;
  NodeSummary whole;
  add_links(engine, status.link_usages, whole);
  for (std::size_t index = 0; index < engine.peers.size(); ++index) {
    add_peer(engine.peers[index], status.nodes[index], whole);
  }
  std::erase_if(histories_, [&](const auto& entry) { return entry.second.sample_time != now; });

  std::vector<SummaryUpdate> updates;
  auto old_baselines = std::exchange(baselines_, {});
  for (std::size_t index = 0; index < engine.peers.size(); ++index) {
    const PeerStatus& peer = engine.peers[index];
    const bool is_recipient = peer.role == Role::kPost || !status.nodes[index].streams.empty();
    // A former recipient gets one empty summary.
    if (!is_recipient && !old_baselines.contains(peer.name)) continue;
    NodeSummary summary = address_summary(whole, peer);
    NodeSummary& baseline = old_baselines[peer.name];
    updates.push_back({peer.name, encode_summary(summary), compare_summaries(baseline, summary)});
    if (is_recipient) {
      baselines_[peer.name] = std::move(updates.back().change == SummaryChange::kNone ? baseline : summary);
    }
  }
  return updates;
}

}  // namespace kestrel
