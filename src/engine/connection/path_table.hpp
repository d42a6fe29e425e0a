// Creates and removes a connection's paths, and follows the peer's endpoints.
#pragma once

#include "engine/connection/ack_scheduler.hpp"

namespace kestrel {

struct ConfiguredPath {
  Link* link = nullptr;
  std::optional<Endpoint> endpoint;
};

class PathTable {
 public:
  PathTable(ConnectionState& state, FrameWriter& writer, AckScheduler& acks, PathSelector& selector,
            ItemListener& listener)
      : state_(state), writer_(writer), acks_(acks), selector_(selector), listener_(listener) {}

  // Learned paths remain.
  void set_configured_paths(std::span<const ConfiguredPath> configured_paths);
  // Returns null if the connection has kMaxPathsPerPeer paths.
  PeerPath* add_path(Link& link);
  void remove_paths(const Link& link);

  // Call for each authenticated frame that is the newest of its path. An unknown source gets a challenge, and a path
  // leads there only after the response.
  void handle_source(std::uint8_t inbound_id, Link& link, const Endpoint& source);
  void handle_challenge(const ChallengeRecord& record, std::uint8_t inbound_id);

  // Sends challenges and responses, and probes the paths that have long been dead from the link's other port.
  void send_challenges();

 private:
  struct Challenge {
    Link* link = nullptr;
    Endpoint endpoint;
    std::uint8_t inbound_id = 0;
    std::uint64_t token = 0;
    TimePoint send_time = kDistantPast;
    bool is_due = true;
    int remaining_retry_count = 0;
  };

  PeerPath* find_path_to_move(const Challenge& challenge);
  void remove_path(PeerPath& path);
  void probe_other_ports();

  ConnectionState& state_;
  FrameWriter& writer_;
  AckScheduler& acks_;
  PathSelector& selector_;
  ItemListener& listener_;
  // Packet numbers continue when an id is reused, so that no nonce repeats.
  std::array<std::uint64_t, kPathIdCount> last_packet_numbers_{};
  std::array<TimePoint, kPathIdCount> settle_times_{};  // A live path does not move again before this time.
  std::array<TimePoint, kPathIdCount> port_probe_times_{};
  std::array<TimePoint, kPathIdCount> port_probe_send_times_{};
  std::array<unsigned, kPathIdCount> port_probe_counts_{};
  std::vector<Challenge> challenges_;                              // At most one for each inbound path.
  std::vector<std::pair<std::uint8_t, std::uint64_t>> responses_;  // Inbound path id and token.
};

}  // namespace kestrel
