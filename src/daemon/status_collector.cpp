#include "daemon/status_collector.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kSlicePeerCount = 16;

}  // namespace

void StatusRequest::add_shard(EngineStatus status, Duration command_deadline) {
  if (status_) {
    add_shard_status(*status_, status);
  } else {
    status_ = std::move(status);
  }
  command_deadline_ = command_deadline;
}

void StatusRequest::complete_request(const HostDropCounts& host_drops, std::uint64_t late_write_count) {
  status_->peers.reserve(peers_.size());
  for (auto& [id, peer] : peers_) status_->peers.push_back(std::move(peer));
  callback_({std::move(*status_), host_drops, late_write_count, command_deadline_});
}

void StatusCollector::add_request(const Engine& engine, StatusRequest& result, Callback callback) {
  requests_.push_back({std::move(callback), result, engine.list_peers()});
}

void StatusCollector::collect_slice(const Engine& engine, TimePoint now) {
  Request& request = requests_.front();
  const std::size_t end_index = std::min(request.peers.size(), request.next_peer_index + kSlicePeerCount);
  for (; request.next_peer_index < end_index; ++request.next_peer_index) {
    const PeerId id = request.peers[request.next_peer_index];
    if (auto peer = engine.get_peer_status(id, now)) request.result.add_peer(id, std::move(*peer));
  }
  if (end_index < request.peers.size()) return;
  request.callback();
  requests_.pop_front();
}

}  // namespace kestrel
