// Exchanges demands, grants and usage between one connection and the allocators of its links.
#pragma once

#include "engine/connection/frame_writer.hpp"
#include "engine/flow/outbound_flows.hpp"

namespace kestrel {

class AllocationReporter {
 public:
  AllocationReporter(ConnectionState& state, FrameWriter& writer, OutboundFlows& flows)
      : state_(state), writer_(writer), demands_(flows.get_pending_demands()) {
    load_request_times_.fill(kDistantPast);
  }

  // Adds the records that are due to the open frame of `path`.
  void extend_frame(PeerPath& path);
  // Sends a frame for the demands that an allocator awaits, if no other frame has taken them.
  void flush_demands();

  // Call before the path's log has the frame.
  void count_frame(InboundPath& inbound, const FrameHeader& header, Tier tier, std::size_t wire_size,
                   TimePoint receive_time);
  // Call after `ack` has given `path` a delay sample. Tells its controller whether the path is private.
  void review_privacy(PeerPath& path, const AckRecord& ack);
  void handle_record(const DemandRecord& record);
  void handle_record(const UsageRecord& record);
  void handle_record(const LoadRecord& record);

 private:
  // Returns the allocator of the link on which the peer's path `path_id` arrives, or null.
  [[nodiscard]] CapacityAllocator* find_allocator(std::uint8_t path_id) const;
  void review_shared_queue(const InboundPath& inbound);
  void append_load_reports(PeerPath& path);
  void append_load_requests(PeerPath& path);
  void append_yield_requests(PeerPath& path);
  template <typename AllocationRecord>
  bool try_append(PeerPath& path, const AllocationRecord& record);

  ConnectionState& state_;
  FrameWriter& writer_;
  std::vector<DemandRecord>& demands_;
  TimePoint peer_demand_time_ = kDistantPast;
  TimePoint grant_time_ = kDistantPast;
  TimePoint usage_time_ = kDistantPast;
  TimePoint load_report_time_ = kDistantPast;
  TimePoint sent_request_time_ = kDistantPast;
  std::array<TimePoint, kPathIdCount> load_request_times_;  // By the peer's path id.
  TimePoint yield_time_ = kDistantPast;
  TimePoint inbound_elastic_time_ = kDistantPast;
  TimePoint inbound_command_time_ = kDistantPast;
  std::uint64_t inbound_command_count_ = 0;
};

}  // namespace kestrel
