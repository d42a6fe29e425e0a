// Collects the engine's status a few peers at a time, so that a request does not delay packets.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "engine/engine.hpp"
#include "fleet/fleet_monitor.hpp"

namespace kestrel {

// The shards add their parts one after another.
class StatusRequest {
 public:
  explicit StatusRequest(std::function<void(FleetSample)> callback) : callback_(std::move(callback)) {}

  void add_shard(EngineStatus status, Duration command_deadline);
  void add_peer(PeerId peer, PeerStatus status) { peers_.emplace(peer, std::move(status)); }
  void complete_request(const HostDropCounts& host_drops, std::uint64_t late_write_count);

 private:
  std::function<void(FleetSample)> callback_;
  std::optional<EngineStatus> status_;
  Duration command_deadline_{};
  std::map<PeerId, PeerStatus> peers_;
};

class StatusCollector {
 public:
  using Callback = std::function<void()>;

  // Adds the peers of `engine` to `result`, which must remain valid until `callback` runs.
  void add_request(const Engine& engine, StatusRequest& result, Callback callback);
  [[nodiscard]] bool has_requests() const { return !requests_.empty(); }

  // Advances the oldest request, and calls its callback if that completes it. Requires has_requests.
  void collect_slice(const Engine& engine, TimePoint now);

 private:
  struct Request {
    Callback callback;
    StatusRequest& result;
    std::vector<PeerId> peers;
    std::size_t next_peer_index = 0;
  };

  std::deque<Request> requests_;
};

}  // namespace kestrel
