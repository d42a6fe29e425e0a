// Checks the deliveries of one multicast stream for the safety counts alone, with one integer for each listener. It
// serves the senders beyond FlowSpec::sampled_sender_count, whose pairs are too many for a PacketChecker each.
#pragma once

#include "lab/packet_checker.hpp"

namespace kestrel::lab {

class SafetyChecker {
 public:
  // The checker adds its counts to each of `scopes`.
  SafetyChecker(const Topology& topology, const Stream& stream, const std::vector<PacketScope*>& scopes,
                Recorder& recorder);
  SafetyChecker(const SafetyChecker&) = delete;
  SafetyChecker& operator=(const SafetyChecker&) = delete;

  void record_send(ByteView payload, LabTime send_time);
  // As PacketChecker::record_arrival. A repeat of any packet but the listener's newest counts as reordered.
  std::optional<Duration> record_arrival(std::size_t listener_index, std::optional<std::uint32_t> sequence,
                                         ByteView payload, LabTime arrival_time);

 private:
  struct SentPacket {
    LabTime send_time;
    std::size_t digest;
  };

  void count_violation(std::uint64_t& count, std::string_view kind, std::size_t listener_index, LabTime time);

  const Topology& topology_;
  const Stream& stream_;
  Recorder& recorder_;
  Duration max_deadline_;
  std::deque<SentPacket> packets_;             // Those that may still arrive in time, and a few more.
  std::uint32_t first_sequence_ = 0;           // Of packets_.front().
  std::vector<std::uint32_t> next_sequences_;  // One past the highest that each listener has seen.
  PacketTotals totals_;
};

}  // namespace kestrel::lab
