// Attaches the outbox of the role `post` to the session of one post, and moves it when that post fails. A move rewrites
// no message: to the protocol, the next post is a receiver that has lost its disk.
#pragma once

#include "bulk/peer_endpoint.hpp"
#include "bulk/post_selector.hpp"

namespace kestrel {

class RoleRouter {
 public:
  explicit RoleRouter(StoreContext& context) : context_(context) {}

  [[nodiscard]] const RoleRoute& get_route() const { return route_; }
  // The other methods need this first.
  void set_role_endpoint(PeerEndpoint& role);
  // `posts` are configured, and in the order of preference.
  void set_posts(std::vector<PeerEndpoint*> posts, bool is_enabled);
  // Inside the transaction, before the peers handle their input.
  void update_carrier();
  // When update_carrier is due.
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  [[nodiscard]] bool has_unread_messages() const;
  void set_carrier(PeerEndpoint* carrier);

  StoreContext& context_;
  RoleRoute route_;
  std::vector<PeerEndpoint*> posts_;
  PostSelector selector_;
};

}  // namespace kestrel
