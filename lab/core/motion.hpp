// The positions of the nodes that have an area. Each moves in a straight line to a random point of it, and then to the
// next one.
#pragma once

#include "lab/random.hpp"
#include "lab/scenario.hpp"

namespace kestrel::lab {

inline constexpr Duration kMotionInterval = 500ms;

struct Point {
  double x_m = 0;
  double y_m = 0;
};

class Motion {
 public:
  explicit Motion(const Scenario& scenario);

  void advance_nodes(Duration elapsed_time);

  [[nodiscard]] bool has_moving_nodes() const;
  [[nodiscard]] Point get_position(NodeIndex node) const { return nodes_[node].position; }
  // Returns, by node, the other members of `medium` within its range.
  [[nodiscard]] std::vector<NodeList> find_neighbors(const MediumSpec& medium) const;

 private:
  struct NodeMotion {
    Random random;
    Point position;
    Point waypoint;
  };

  const Scenario& scenario_;
  std::vector<NodeMotion> nodes_;
};

}  // namespace kestrel::lab
