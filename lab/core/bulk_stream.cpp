#include "lab/bulk_stream.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace kestrel::lab {
namespace {

constexpr std::size_t kIndexBytes = 8;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kRefusalDelay = 100ms;
constexpr Duration kExpiryTolerance = 1s;

}  // namespace

BulkStream::BulkStream(const Topology& topology, const Stream& stream, EventQueue& queue, Testbed& testbed,
                       Recorder& recorder)
    : topology_(topology),
      stream_(stream),
      flow_(topology.scenario.flows[stream.flow_index]),
      queue_(queue),
      testbed_(testbed),
      recorder_(recorder),
      remaining_destinations_(stream.destinations.begin(), stream.destinations.end()) {
  if (flow_.is_for_role()) counts_["repeat_count"] = 0;
  for (const char* kind :
       {"confirmed", "refused", "expired", "stranded", "lost", "duplicate", "reordered", "corrupt"}) {
    counts_[fmt::format("{}_count", kind)] = 0;
  }
  if (flow_.rate_kbit == 0) return;
  const double interval_s = static_cast<double>(flow_.message_bytes) / (flow_.rate_kbit * stream.rate_factor * 125);
  interval_ = from_seconds(std::min(interval_s, to_seconds(kEndOfTime) / 2));
}

Bytes BulkStream::make_body(std::uint64_t index) const {
  Bytes body(flow_.message_bytes);
  ByteWriter writer(body);
  writer.write_integer(index, kIndexBytes);
  Random(topology_.scenario.seed, SeedDomain::kStream, {stream_.index, index})
      .fill_bytes(writer.reserve_bytes(writer.get_remaining_size()));
  return body;
}

void BulkStream::start_sending() {
  Random random(topology_.scenario.seed, SeedDomain::kStream, {stream_.index});
  due_time_ = flow_.start_time + scale_duration(interval_, random.draw_uniform());
  schedule_next_message();
}

// A sender that was held up catches up with its schedule, unless it was refused.
void BulkStream::schedule_next_message() {
  is_sending_ = std::max(due_time_, queue_.get_time()) < flow_.stop_time;
  if (!is_sending_) return;
  queue_.schedule_event(due_time_, [this] {
    missing_messages_[next_index_++] = queue_.get_time();
    submit_message();
  });
}

void BulkStream::submit_message() {
  testbed_.submit_bulk_message(stream_, std::to_string(next_index_ - 1), make_body(next_index_ - 1));
}

void BulkStream::handle_submit_result(SubmitResult result) {
  if (result == SubmitResult::kFailed) {
    return queue_.schedule_event(queue_.get_time() + kRetryDelay, [this] { submit_message(); });
  }
  due_time_ += interval_;
  if (result == SubmitResult::kConfirmed) {
    counts_["confirmed_count"] += 1;
  } else {
    const std::uint64_t index = next_index_ - 1;
    counts_["refused_count"] += 1;
    refused_indexes_.insert(index);
    if (missing_messages_.erase(index) == 0 && index >= first_checked_index_) count_violation("corrupt", index);
    due_time_ = std::max(due_time_, queue_.get_time() + kRefusalDelay);
  }
  schedule_next_message();
}

bool BulkStream::may_have_expired(const MissingMessages::value_type& message) const {
  const std::vector<NodeSpec>& nodes = topology_.scenario.nodes;
  const Duration lifetime = std::min(nodes[stream_.source].bulk_lifetime, nodes[stream_.destinations[0]].bulk_lifetime);
  return queue_.get_time() - message.second >= lifetime - kExpiryTolerance;
}

bool BulkStream::handle_message(ByteView body, const BulkArrival& arrival) {
  const std::uint64_t index = ByteReader(body).read_integer(kIndexBytes);
  const bool is_checked = index >= first_checked_index_;
  if (index >= next_index_ || (is_checked && refused_indexes_.contains(index)) ||
      !std::ranges::equal(body, make_body(index))) {
    count_violation("corrupt", index);
    return false;
  }
  auto message = missing_messages_.find(index);
  const bool is_allowed_copy =
      flow_.is_for_role() && record_role_copy(index, message != missing_messages_.end(), arrival);
  if (message == missing_messages_.end()) {
    if (is_allowed_copy) {
      counts_["repeat_count"] += 1;
    } else if (is_checked) {
      count_violation("duplicate", index);
    }
    return false;
  }
  if (index < next_received_index_) count_violation("reordered", index);
  next_received_index_ = std::max(next_received_index_, index + 1);
  // A message that is reported as expired before its lifetime has passed stays missing.
  message = missing_messages_.erase(message);
  for (std::uint64_t expired_count = arrival.expired_count; expired_count > 0 && message != missing_messages_.begin();
       --expired_count) {
    if (!may_have_expired(*--message)) continue;
    message = missing_messages_.erase(message);
    counts_["expired_count"] += 1;
  }
  return true;
}

bool BulkStream::record_role_copy(std::uint64_t index, bool is_first, const BulkArrival& arrival) {
  const bool is_new_at_node = index >= std::exchange(next_indexes_by_node_[arrival.node], index + 1);
  if (is_first && arrival.is_possible_repeat) marked_indexes_.insert(index);
  return (arrival.is_possible_repeat || marked_indexes_.erase(index) > 0) && is_new_at_node;
}

bool BulkStream::poll_expired_messages() {
  const std::size_t count = std::erase_if(missing_messages_, [&](const MissingMessages::value_type& message) {
    return message.first >= first_checked_index_ && may_have_expired(message) &&
           testbed_.is_bulk_message_expired(stream_, std::to_string(message.first));
  });
  counts_["expired_count"] += static_cast<double>(count);
  return count > 0;
}

void BulkStream::handle_destruction(NodeIndex node) {
  is_source_destroyed_ |= node == stream_.source;
  remaining_destinations_.erase(node);
}

bool BulkStream::is_drained() const {
  if (is_source_destroyed_ || remaining_destinations_.empty()) return true;
  return !is_sending_ && missing_messages_.lower_bound(first_checked_index_) == missing_messages_.end();
}

const Metrics& BulkStream::finish_counts() {
  for (const auto& [index, submit_time] : std::exchange(missing_messages_, {})) {
    if (index < first_checked_index_ || is_source_destroyed_) continue;
    count_violation(remaining_destinations_.empty() ? "stranded" : "lost", index);
  }
  return counts_;
}

void BulkStream::count_violation(const char* kind, std::uint64_t index) {
  counts_[fmt::format("{}_count", kind)] += 1;
  recorder_.add_incident(
      fmt::format("{} {}", flow_.get_label(), kind), queue_.get_time(),
      fmt::format("{}, message {}", topology_.format_pair(stream_.source, stream_.destinations[0]), index));
}

}  // namespace kestrel::lab
