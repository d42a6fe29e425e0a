#include "routing/source_route.hpp"

namespace kestrel::routing {

NodePath join_paths(const NodePath& source_path, const NodePath& destination_path) {
  NodePath route(source_path.begin(), std::ranges::find_first_of(source_path, destination_path) + 1);
  route.insert(route.end(), std::make_reverse_iterator(std::ranges::find(destination_path, route.back())),
               destination_path.rend());
  return route;
}

void shorten_route(NodePath& route, std::size_t index, const std::function<bool(NodeId)>& is_neighbor) {
  for (std::size_t next = route.size() - 1; next > index + 1; --next) {
    if (!is_neighbor(route[next])) continue;
    route.erase(route.begin() + index + 1, route.begin() + next);
    return;
  }
}

}  // namespace kestrel::routing
