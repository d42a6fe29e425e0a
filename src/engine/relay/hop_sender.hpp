// Sends relay records to one neighbor, each once and on the path that its route names.
//
// The two ends of a route repair losses and control the rate, so a hop does neither; see journal/relays.md. It queues
// only where the link has a rate of its own, and drops what the link or the deadline cannot take.
#pragma once

#include <map>

#include "engine/connection/frame_writer.hpp"

namespace kestrel {

class HopSender {
 public:
  HopSender(ConnectionState& state, FrameWriter& writer) : state_(state), writer_(writer) {}

  // Returns the size of the largest message that fits a frame on `path`.
  [[nodiscard]] std::size_t get_max_message_size(const PeerPath& path) const;

  void offer_message(const PeerPath& path, Bytes message, FrameUrgency urgency);
  void run_pass();

 private:
  struct Entry {
    Bytes message;
    std::uint8_t path_id = 0;
    TrafficClass traffic_class{};
    TimePoint expiry_time;
    TimePoint offer_time;
  };
  struct Queue {
    std::deque<Entry> entries;
    std::size_t byte_count = 0;
  };

  [[nodiscard]] PeerPath* find_path(const Entry& entry) const;
  [[nodiscard]] bool exceeds_radio_share(const PeerPath& path) const;
  [[nodiscard]] bool needs_ack(const PeerPath& path, const Entry& entry) const;
  void send_entry(PeerPath& path, const Entry& entry);
  void serve_queue(TrafficClass link_class, Queue& queue);

  ConnectionState& state_;
  FrameWriter& writer_;
  // Keyed by the class in which the link serves the queue, and the path id. The records for all unpaced links share the
  // same queue, which keeps their order.
  std::map<std::pair<TrafficClass, int>, Queue> queues_;
  DecayingSum radio_bytes_{1s};  // Relayed on serial paths, frame overhead included.
};

}  // namespace kestrel
