#include "lab/motion.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::lab {
namespace {

Point draw_point(const Area& area, Random& random) {
  return {area.x_m + area.width_m * random.draw_uniform(), area.y_m + area.height_m * random.draw_uniform()};
}

double compute_distance_m(Point first, Point second) {
  return std::hypot(first.x_m - second.x_m, first.y_m - second.y_m);
}

}  // namespace

Motion::Motion(const Scenario& scenario) : scenario_(scenario) {
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    NodeMotion& motion = nodes_.emplace_back(NodeMotion{Random(scenario.seed, SeedDomain::kMotion, {node})});
    const Area area = scenario.nodes[node].area.value_or(Area{});
    motion.position = draw_point(area, motion.random);
    motion.waypoint = draw_point(area, motion.random);
  }
}

bool Motion::has_moving_nodes() const {
  return std::ranges::any_of(scenario_.nodes, [](const NodeSpec& node) { return node.speed_m_s > 0; });
}

// A node that reaches its waypoint stays there for the rest of the step.
void Motion::advance_nodes(Duration elapsed_time) {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    const NodeSpec& spec = scenario_.nodes[node];
    if (spec.speed_m_s == 0) continue;
    auto& [random, position, waypoint] = nodes_[node];
    const double step_m = spec.speed_m_s * to_seconds(elapsed_time);
    const double distance_m = compute_distance_m(position, waypoint);
    if (distance_m <= step_m) {
      position = std::exchange(waypoint, draw_point(*spec.area, random));
    } else {
      position = {std::lerp(position.x_m, waypoint.x_m, step_m / distance_m),
                  std::lerp(position.y_m, waypoint.y_m, step_m / distance_m)};
    }
  }
}

std::vector<NodeList> Motion::find_neighbors(const MediumSpec& medium) const {
  NodeList members = medium.members;
  std::ranges::sort(members, {}, [&](NodeIndex node) { return get_position(node).x_m; });
  std::vector<NodeList> neighbors(nodes_.size());
  for (auto first = members.begin(); first != members.end(); ++first) {
    const Point position = get_position(*first);
    for (auto second = first + 1; second != members.end() && get_position(*second).x_m - position.x_m <= medium.range_m;
         ++second) {
      if (compute_distance_m(position, get_position(*second)) > medium.range_m) continue;
      neighbors[*first].push_back(*second);
      neighbors[*second].push_back(*first);
    }
  }
  for (const NodeIndex node : members) std::ranges::sort(neighbors[node]);
  return neighbors;
}

}  // namespace kestrel::lab
