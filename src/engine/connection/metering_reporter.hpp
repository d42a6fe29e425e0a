// Tells the peer which of its paths end on a metered link of this node, and which on one whose allowance is spent,
// because a carrier bills received bytes too. See journal/allowances.md.
#pragma once

#include "engine/connection/frame_writer.hpp"

namespace kestrel {

class MeteringReporter {
 public:
  MeteringReporter(ConnectionState& state, FrameWriter& writer) : state_(state), writer_(writer) {}

  // Call before a frame leaves on `path`. Each frame has the report from a change until one of them is acknowledged.
  void extend_frame(PeerPath& path);
  // `timestamp` is that of the frame with the report.
  void handle_report(ByteView report, TimePoint timestamp);

 private:
  // Each has a bit for each path id of the report's receiver.
  struct Masks {
    std::uint16_t metered = 0;
    std::uint16_t spent = 0;

    bool operator==(const Masks&) const = default;
  };

  void mark_path(PeerPath& path) const;

  ConnectionState& state_;
  FrameWriter& writer_;
  Masks masks_;
  bool is_acknowledged_ = true;
  // By path: each later frame has had the report.
  std::array<TimePoint, kPathIdCount> report_start_times_{};
  Masks peer_masks_;
  TimePoint peer_timestamp_ = kDistantPast;
};

}  // namespace kestrel
