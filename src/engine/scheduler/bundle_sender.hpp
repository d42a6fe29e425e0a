// The duplicate policy. Each frame carries every packet that is unacknowledged and can still arrive, and frames are
// repeated across paths and in time. On a serial link, a repeat is one parity symbol over those packets.
#pragma once

#include "engine/flow/flow_sender.hpp"
#include "engine/scheduler/redundancy_plan.hpp"

namespace kestrel {

class BundleSender final : public FlowSender {
 public:
  using FlowSender::FlowSender;

  void offer_packet(const OfferedPacket& offered) override;
  void start_pass() override;
  bool send_next() override;

 private:
  struct PathProgress {
    TimePoint send_time = kDistantPast;
    TimePoint bundle_time = kDistantPast;
    std::size_t probe_size = 0;  // Of the last probe of the failed path.
    std::uint64_t next_new = 0;  // No earlier packet is waiting for its first transmission on the path.
    // A repeat that takes several frames goes on at this packet, for up to this many bytes.
    std::uint64_t repeat_sequence = 0;
    double repeat_bytes = 0;
    // The rest of a packet that takes several frames.
    std::uint64_t partial_sequence = 0;
    std::uint64_t partial_units = 0;
  };

  void handle_outcome(PeerPath& path, const SentItem& item, bool has_arrived) override;
  void handle_extension(std::uint64_t sequence) override;

  bool send_on_path(const RedundancyPlan::Entry& entry);
  bool send_on_failed_path(PeerPath& path);
  void probe_failed_path(PeerPath& path);
  [[nodiscard]] const RedundancyPlan::Entry* find_retained_entry(const PeerPath& path) const;
  // Returns the first packet that did not fit.
  std::uint64_t send_bundle(const RedundancyPlan::Entry& entry, std::uint64_t first, std::uint64_t end);
  void start_repeat(const RedundancyPlan::Entry& entry);
  bool continue_repeat(const RedundancyPlan::Entry& entry);
  void send_serial_repair(const RedundancyPlan::Entry& entry, std::uint64_t first);
  void send_packet(const RedundancyPlan::Entry& entry, std::uint64_t sequence);
  [[nodiscard]] bool is_timely(const Packet& packet, Duration delay) const;
  [[nodiscard]] bool is_worthwhile(const Packet& packet, const PathOption& option) const;
  [[nodiscard]] bool needs_repeat(const Packet& packet, const RedundancyPlan::Entry& entry) const;
  [[nodiscard]] bool is_backlog(const Packet& packet, const RedundancyPlan::Entry& entry) const;
  [[nodiscard]] bool is_stale(const Packet& packet, const RedundancyPlan::Entry& entry) const;
  [[nodiscard]] std::uint64_t get_scan_start() const;
  [[nodiscard]] TimePoint get_copy_time(const PeerPath& path) const {
    return path.get_budget().get_ready_time({FrameKind::kCopy, get_class()}, get_now());
  }

  RedundancyPlan plan_;
  std::vector<RedundancyPlan::Entry> retained_entries_;  // Of the last plan that had a path. It may no longer exist.
  TimePoint expected_offer_time_ = kDistantPast;
  std::array<PathProgress, kPathIdCount> progress_;
};

}  // namespace kestrel
