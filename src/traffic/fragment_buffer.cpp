#include "traffic/fragment_buffer.hpp"

namespace kestrel {
namespace {

// The containers' memory for a fragment that is alone in its datagram.
constexpr std::size_t kFragmentOverhead = 384;

}  // namespace

void FragmentBuffer::add_fragment(ByteView packet, const PacketInfo& info, TimePoint expiry_time, TimePoint now,
                                  absl::FunctionRef<void(ByteView, TimePoint)> deliver) {
  while (!datagrams_.empty() && (held_bytes_ > kMaxHeldBytes || datagrams_.front().discard_time <= now)) {
    remove_datagram(datagrams_.begin());
  }
  const Key key{{.source = info.key.source, .destination = info.key.destination, .protocol = info.key.protocol},
                info.fragment_id};
  // An offset that repeats belongs to a later datagram with the same id.
  if (const auto entry = index_.find(key);
      entry != index_.end() &&
      (entry->second->expiry_time <= now || entry->second->fragments.contains(info.fragment_offset))) {
    remove_datagram(entry->second);
  }
  const auto [entry, is_new] = index_.try_emplace(key);
  if (is_new) entry->second = datagrams_.insert(datagrams_.end(), {key, now + lifetime_});
  Datagram& datagram = *entry->second;
  const std::size_t size = packet.size() - get_ipv4_header_size(packet);
  datagram.fragments.emplace(info.fragment_offset, Bytes(packet.begin(), packet.end()));
  held_bytes_ += packet.size() + kFragmentOverhead;
  datagram.expiry_time = std::min(datagram.expiry_time, expiry_time);
  datagram.received_size += size;
  if (!info.has_more_fragments) datagram.total_size = info.fragment_offset + size;
  if (datagram.received_size < datagram.total_size) return;
  for (const auto& [offset, fragment] : datagram.fragments) deliver(fragment, datagram.expiry_time);
  remove_datagram(entry->second);
}

void FragmentBuffer::remove_datagram(Iterator datagram) {
  for (const auto& [offset, fragment] : datagram->fragments) held_bytes_ -= fragment.size() + kFragmentOverhead;
  index_.erase(datagram->key);
  datagrams_.erase(datagram);
}

}  // namespace kestrel
