// Every bulk and TCP stream, and its goodput.
#pragma once

#include "lab/bulk_stream.hpp"

namespace kestrel::lab {

class ReliableTraffic {
 public:
  ReliableTraffic(const Topology& topology, EventQueue& queue, Testbed& testbed, Recorder& recorder);

  void start_sending();
  void handle_tcp_bytes(const Stream& stream, std::size_t byte_count, bool is_corrupt);
  void handle_submit_result(const Stream& stream, SubmitResult result);
  void handle_bulk_message(const Stream& stream, ByteView body, const BulkArrival& arrival);
  void handle_wipe(NodeIndex node);
  void handle_destruction(NodeIndex node);

  // Call repeatedly after the traffic period. Returns true when bulk has drained, or has made no progress for 20 s.
  bool poll_drain();
  // Counts the missing messages as lost.
  void add_metrics(Metrics& metrics);

 private:
  struct StreamState {
    const Stream* stream = nullptr;
    SeriesBuilder* goodput_series = nullptr;
    std::unique_ptr<BulkStream> bulk;  // Null for TCP.
    std::uint64_t received_bytes = 0;
    std::uint64_t final_bytes = 0;  // Of those, in the last third of the traffic period.
    std::uint64_t corrupt_read_count = 0;
  };

  void record_goodput(StreamState& state, std::size_t byte_count);

  const Topology& topology_;
  EventQueue& queue_;
  Testbed& testbed_;
  std::map<StreamIndex, StreamState> streams_;
  LabTime progress_time_;
};

}  // namespace kestrel::lab
