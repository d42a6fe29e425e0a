// Sends one bulk stream and checks it against P3. Only the messages that are still missing are remembered.
#pragma once

#include <set>

#include "lab/experiment.hpp"
#include "lab/random.hpp"
#include "lab/recorder.hpp"

namespace kestrel::lab {

class BulkStream {
 public:
  BulkStream(const Topology& topology, const Stream& stream, EventQueue& queue, Testbed& testbed, Recorder& recorder);

  void start_sending();
  void handle_submit_result(SubmitResult result);
  // Returns true at a message's first intact delivery.
  bool handle_message(ByteView body, const BulkArrival& arrival);
  // One end lost its store, so the messages submitted so far may be lost or repeated.
  void handle_wipe() { first_checked_index_ = next_index_; }
  // `node`, which may be one end, is gone for good.
  void handle_destruction(NodeIndex node);
  // Asks the sender about missing messages that are past their lifetime. Returns true if any has expired.
  bool poll_expired_messages();

  [[nodiscard]] bool is_drained() const;
  // Counts the missing messages as lost or stranded, and returns the counts by metric name.
  const Metrics& finish_counts();

 private:
  using MissingMessages = std::map<std::uint64_t, LabTime>;  // The time of the first submission, by index.

  [[nodiscard]] Bytes make_body(std::uint64_t index) const;
  [[nodiscard]] bool may_have_expired(const MissingMessages::value_type& message) const;
  // Returns whether a copy of a message for the role is the first at its post, and the only one without a mark.
  bool record_role_copy(std::uint64_t index, bool is_first, const BulkArrival& arrival);
  void schedule_next_message();
  void submit_message();
  void count_violation(const char* kind, std::uint64_t index);

  const Topology& topology_;
  const Stream& stream_;
  const FlowSpec& flow_;
  EventQueue& queue_;
  Testbed& testbed_;
  Recorder& recorder_;
  Duration interval_{};
  LabTime due_time_{};
  bool is_sending_ = false;
  bool is_source_destroyed_ = false;
  std::set<NodeIndex> remaining_destinations_;  // Those that are not destroyed.
  std::uint64_t next_index_ = 0;
  std::uint64_t next_received_index_ = 0;
  std::uint64_t first_checked_index_ = 0;
  MissingMessages missing_messages_;
  std::set<std::uint64_t> refused_indexes_;
  // For the role: the messages of which no copy without the mark of a possible repeat has arrived, and each post's
  // order.
  std::set<std::uint64_t> marked_indexes_;
  std::map<NodeIndex, std::uint64_t> next_indexes_by_node_;
  Metrics counts_;
};

}  // namespace kestrel::lab
