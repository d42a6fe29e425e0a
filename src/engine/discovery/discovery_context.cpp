#include "engine/discovery/discovery_context.hpp"

#include "engine/discovery/discovery.hpp"

namespace kestrel {

Link* DiscoveryContext::find_link(LinkId id) const {
  return to_index(id) < links.size() ? links[to_index(id)].get() : nullptr;
}

std::shared_ptr<const Certificate> DiscoveryContext::find_certificate(PeerId peer) const {
  const auto entry = node.directory.get_entries().find(peer);
  return entry == node.directory.get_entries().end() ? nullptr
                                                     : registry.find_any_certificate(entry->second.public_key);
}

Duration DiscoveryContext::draw_interval(Duration duration) const {
  return scale_duration(duration, 0.5 + node.jitter.draw_uniform());
}

Bytes DiscoveryContext::encode_frame(DiscoveryFrame frame) const {
  frame.authority_tag = make_authority_tag(get_own_certificate().authority_id);
  frame.sender = get_own_tag();
  frame.role = get_own_certificate().member.role.value_or(Role::kGuest);
  return encode_discovery_frame(frame);
}

void DiscoveryContext::send_frame(const RemoteAddress& address, ByteView frame) const {
  if (!address.hops.empty()) {
    neighbors.send_message(address.hops.front(),
                           {.onward_hops = HopList(address.hops.begin() + 1, address.hops.end()), .frame = frame},
                           {TrafficClass::kPosition});
  } else if (Link* link = find_link(address.path.link)) {
    link->send_unscheduled_frame(std::nullopt, address.path.endpoint, frame);
  }
}

void DiscoveryContext::post_to_primary(std::function<void(Discovery&)> task) {
  post_task(kPrimaryShard, std::move(task));
}

void DiscoveryContext::post_to_owner(PeerId peer, std::function<void(Discovery&, Peer&)> task) {
  post_task(node.shards.get_owner(peer), [peer, task = std::move(task)](Discovery& discovery) {
    const PeerList& owned_peers = discovery.context.peers;
    if (to_index(peer) < owned_peers.size() && owned_peers[to_index(peer)]) {
      task(discovery, *owned_peers[to_index(peer)]);
    }
  });
}

void DiscoveryContext::post_task(std::size_t shard, std::function<void(Discovery&)> task) {
  if (shard == node.shards.index) {
    tasks_.push_back(std::move(task));
    return timer_.schedule(node.now);
  }
  node.shards.post_task(shard, {TrafficClass::kDefault, [task = std::move(task)](const ShardComponents& components) {
                                  if (components.discovery != nullptr) task(*components.discovery);
                                }});
}

void DiscoveryContext::run_tasks() {
  for (const auto& task : std::exchange(tasks_, {})) task(discovery_);
}

}  // namespace kestrel
