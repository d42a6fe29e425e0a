#include "fleet/summary_exchange.hpp"

namespace kestrel {
namespace {

// The shortest intervals between two summaries to one watcher. With more than two watchers they grow in proportion, so
// a node's traffic does not. A summary of a drone with four links has about 100 bytes.
struct Intervals {
  Duration state;
  Duration figures;
};
constexpr Intervals kFreePathIntervals = {400ms, 3s};
constexpr Intervals kCostlyPathIntervals = {4s, 30s};

// A figure that moves by less than these is not worth a message.
constexpr double kMinRateChangeRatio = 0.15;
constexpr double kMinRateChangeKbit = 20;
constexpr double kMinUsageChangeBytes = 100'000;

NodeSummary remove_figures(NodeSummary summary) {
  for (StreamSummary& stream : summary.streams) stream.offered_rate_kbit = stream.usable_rate_kbit = 0;
  for (LinkSummary& link : summary.links) {
    link.used_bytes = 0;
    link.carries_commands = false;
  }
  return summary;
}

bool has_rate_changed(double old_kbit, double new_kbit) {
  return std::abs(new_kbit - old_kbit) > std::max(kMinRateChangeKbit, kMinRateChangeRatio * old_kbit);
}

// Requires summaries that differ only in their figures.
bool have_figures_changed(const NodeSummary& left, const NodeSummary& right) {
  const auto is_stream_similar = [](const StreamSummary& old_stream, const StreamSummary& stream) {
    return !has_rate_changed(old_stream.offered_rate_kbit, stream.offered_rate_kbit) &&
           !has_rate_changed(old_stream.usable_rate_kbit, stream.usable_rate_kbit);
  };
  const auto is_link_similar = [](const LinkSummary& old_link, const LinkSummary& link) {
    return old_link.carries_commands == link.carries_commands && link.used_bytes >= old_link.used_bytes &&
           static_cast<double>(link.used_bytes - old_link.used_bytes) < kMinUsageChangeBytes;
  };
  return !std::ranges::equal(left.streams, right.streams, is_stream_similar) ||
         !std::ranges::equal(left.links, right.links, is_link_similar);
}

}  // namespace

void SummaryExchange::publish_summaries(std::vector<Watcher> watchers, TimePoint now) {
  const double interval_scale = std::max(1.0, static_cast<double>(watchers.size()) / 2);
  std::map<std::string, SentSummary> old_summaries = std::exchange(sent_summaries_, {});
  for (Watcher& watcher : watchers) {
    SentSummary& sent = sent_summaries_[watcher.name] = std::move(old_summaries[watcher.name]);
    const Intervals& intervals = watcher.has_free_path ? kFreePathIntervals : kCostlyPathIntervals;
    if (now - sent.send_time < scale_duration(intervals.state, interval_scale)) continue;
    limit_summary_size(watcher.summary);
    const bool is_changed = remove_figures(sent.update.summary) != remove_figures(watcher.summary) ||
                            (now - sent.send_time >= scale_duration(intervals.figures, interval_scale) &&
                             have_figures_changed(sent.update.summary, watcher.summary));
    if (!is_changed && (sent.is_acknowledged || !sent.retry.is_due(now))) continue;
    if (is_changed) sent.retry = {};
    sent.retry.record_attempt(now);
    sent.update = {static_cast<std::uint8_t>(sent.update.sequence + 1), std::move(watcher.summary)};
    sent.send_time = now;
    sent.is_acknowledged = false;
    send_message_(watcher.name, sent.update);
  }
}

void SummaryExchange::handle_ack(const std::string& peer, const SummaryAck& ack) {
  const auto entry = sent_summaries_.find(peer);
  if (entry != sent_summaries_.end() && entry->second.update.sequence == ack.sequence) {
    entry->second.is_acknowledged = true;
  }
}

void SummaryExchange::handle_update(const std::string& peer, SummaryUpdate update, TimePoint now) {
  received_summaries_[peer] = {std::move(update.summary), now};
  send_message_(peer, SummaryAck{update.sequence});
}

}  // namespace kestrel
