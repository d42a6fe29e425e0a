// Finds out whether video, default or bulk traffic uses a link, at this node or at a member.
//
// Those classes keep a short queue and fill what others give up, so group packets must not yield to that queue.
#pragma once

#include "engine/multicast/shared_medium.hpp"
#include "engine/node/peer.hpp"

namespace kestrel {

class LoadDetector {
 public:
  LoadDetector(NodeContext& node, const PeerList& peers) : node_(node), peers_(peers) {}

  // Call about twice a second.
  void measure_own_load();
  [[nodiscard]] bool has_load(LinkId link) const;
  SharedMedium& get_medium(LinkId link) { return links_[link].medium; }
  // Asks the member that last reported a load on `link`, or else `member`, unless a query has just left.
  void send_query(LinkId link, PeerId member);
  // Returns false if `delivery` is neither a query nor a report.
  bool handle_message(const Delivery& delivery);

 private:
  struct LinkLoad {
    TimePoint own_time = kDistantPast;
    TimePoint report_time = kDistantPast;
    PeerId reporter{};
    TimePoint query_time = kDistantPast;
    SharedMedium medium;
  };

  void send_message(PeerId peer, LinkId link, std::uint8_t type);

  NodeContext& node_;
  const PeerList& peers_;
  std::map<LinkId, LinkLoad> links_;
  std::uint64_t delivered_bytes_ = 0;  // Of those classes, as of `measurement_time_`.
  TimePoint measurement_time_ = kDistantPast;
};

}  // namespace kestrel
