#include "lab/safety_checker.hpp"

#include <fmt/core.h>

namespace kestrel::lab {

SafetyChecker::SafetyChecker(const Topology& topology, const Stream& stream, const std::vector<PacketScope*>& scopes,
                             Recorder& recorder)
    : topology_(topology),
      stream_(stream),
      recorder_(recorder),
      max_deadline_(topology.scenario.classes[to_index(stream.traffic_class)].max_deadline),
      next_sequences_(stream.destinations.size()) {
  for (PacketScope* scope : scopes) scope->unsampled_totals.push_back(&totals_);
}

void SafetyChecker::record_send(ByteView payload, LabTime send_time) {
  for (; !packets_.empty() && packets_.front().send_time < send_time - max_deadline_ - kRetentionTime;
       ++first_sequence_) {
    packets_.pop_front();
  }
  packets_.push_back({send_time, compute_digest(payload)});
}

std::optional<Duration> SafetyChecker::record_arrival(std::size_t listener_index, std::optional<std::uint32_t> sequence,
                                                      ByteView payload, LabTime arrival_time) {
  if (sequence && *sequence < first_sequence_) {
    count_violation(totals_.late_count, "late", listener_index, arrival_time);
    return std::nullopt;
  }
  if (!sequence || *sequence - first_sequence_ >= packets_.size() ||
      packets_[*sequence - first_sequence_].digest != compute_digest(payload)) {
    count_violation(totals_.corrupt_count, "corrupt", listener_index, arrival_time);
    return std::nullopt;
  }
  const LabTime send_time = packets_[*sequence - first_sequence_].send_time;
  std::uint32_t& next_sequence = next_sequences_[listener_index];
  if (*sequence + 1 == next_sequence) {
    count_violation(totals_.duplicate_count, "duplicate", listener_index, send_time);
    return std::nullopt;
  }
  if (*sequence < next_sequence) count_violation(totals_.reordered_count, "reordered", listener_index, send_time);
  if (arrival_time - send_time > max_deadline_) count_violation(totals_.late_count, "late", listener_index, send_time);
  next_sequence = std::max(next_sequence, *sequence + 1);
  return arrival_time - send_time;
}

void SafetyChecker::count_violation(std::uint64_t& count, std::string_view kind, std::size_t listener_index,
                                    LabTime time) {
  ++count;
  recorder_.add_incident(fmt::format("{} {}", topology_.scenario.flows[stream_.flow_index].get_label(), kind), time,
                         topology_.format_pair(stream_.source, stream_.destinations[listener_index]));
}

}  // namespace kestrel::lab
