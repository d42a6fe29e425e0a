// Holds the fragments of an IPv4 datagram until all have arrived. Linux discards a partial datagram after 64 other
// fragments from its source (net.ipv4.ipfrag_max_dist), and other flows pass that many while one fragment is repaired.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <list>
#include <map>

#include "base/time.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {

class FragmentBuffer {
 public:
  // Beyond it, the oldest datagram is discarded. Linux has the same limit.
  static constexpr std::size_t kMaxHeldBytes = std::size_t{4} << 20;

  // A datagram is discarded `lifetime` after its earliest fragment, before its id can be used again.
  explicit FragmentBuffer(Duration lifetime) : lifetime_(lifetime) {}

  // `packet` must be an IPv4 fragment. If it completes a datagram, calls `deliver` with each of its fragments, and with
  // the earliest of their expiry times.
  void add_fragment(ByteView packet, const PacketInfo& info, TimePoint expiry_time, TimePoint now,
                    absl::FunctionRef<void(ByteView, TimePoint)> deliver);

 private:
  using Key = std::pair<FlowKey, std::uint32_t>;  // Without ports, and the fragment id.
  struct Datagram {
    Key key;
    TimePoint discard_time;
    TimePoint expiry_time = kNever;
    std::map<std::size_t, Bytes> fragments;  // By offset.
    std::size_t received_size = 0;
    std::size_t total_size = SIZE_MAX;  // Known from the last fragment.
  };
  using Iterator = std::list<Datagram>::iterator;

  void remove_datagram(Iterator datagram);

  Duration lifetime_;
  std::list<Datagram> datagrams_;  // Oldest first.
  std::map<Key, Iterator> index_;
  std::size_t held_bytes_ = 0;
};

}  // namespace kestrel
