// The routes of the fleet's state: the roster, video priorities, allowances and events.
#pragma once

#include "api/router.hpp"
#include "fleet/fleet_node.hpp"

namespace kestrel {

// The methods are called on the server's thread and must not block.
class FleetBackend {
 public:
  virtual ~FleetBackend() = default;

  // Never null.
  virtual std::shared_ptr<const FleetStatus> get_fleet_status() = 0;
  // Calls `request` at most once, on the node's thread. It is safe to call or destroy after the server is destroyed.
  virtual void post_request(std::function<void(FleetNode&)> request) = 0;
};

// The routes that change nothing. `backend` must outlive `router`.
void add_event_routes(Router& router, FleetBackend& backend, const std::shared_ptr<TaskQueue>& task_queue);
void add_fleet_control_routes(Router& router, FleetBackend& backend, const std::shared_ptr<TaskQueue>& task_queue);

}  // namespace kestrel
