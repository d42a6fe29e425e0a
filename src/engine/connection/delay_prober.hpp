// Sends the probes by which the peer tells a longer delay from a queue of this node's; see deadline/verified_delay.hpp.
#pragma once

#include "engine/connection/frame_writer.hpp"

namespace kestrel {

class DelayProber {
 public:
  DelayProber(ConnectionState& state, FrameWriter& writer) : state_(state), writer_(writer) {}

  // Call for each acknowledgement of `path` that gave a delay sample.
  void handle_ack(PeerPath& path, const AckRecord& ack);
  // Call before any other frame of a pass is written, so that none waits ahead of a probe.
  void run_pass();

 private:
  // Returns when to send a padded probe, or kNever.
  [[nodiscard]] TimePoint get_padding_time(const PeerPath& path) const;
  // Returns by how much the probe must change the delay behind a queue that this node sustains.
  Duration start_probe(PeerPath& path) const;
  void finish_silence(PeerPath& path);
  void send_padded_probe(PeerPath& path);
  void send_probe_frames(PeerPath& path, bool is_end, std::size_t padding_size = 0);

  ConnectionState& state_;
  FrameWriter& writer_;
};

}  // namespace kestrel
