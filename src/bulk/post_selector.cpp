#include "bulk/post_selector.hpp"

#include <algorithm>
#include <functional>

namespace kestrel {

std::optional<PeerId> PostSelector::select_replacement(std::span<const PostState> posts, const CarrierState& carrier,
                                                       TimePoint now) {
  const auto current = std::ranges::find_if(posts, [&](const PostState& post) { return post.id == carrier.id; });
  // The search starts after the carrier, so that stalled posts take turns.
  auto next = std::find_if(current == posts.end() ? current : std::next(current), posts.end(),
                           std::mem_fn(&PostState::is_reachable));
  if (next == posts.end()) next = std::ranges::find_if(posts, &PostState::is_reachable);
  const bool has_alternative = next != posts.end() && next != current;
  const bool is_reachable = current != posts.end() && current->is_reachable;

  const Duration delay = carrier.may_repeat ? kUnreachableTimeout : Duration{};
  unreachable_timeout_ = has_alternative && !is_reachable ? std::min(unreachable_timeout_, now + delay) : kNever;
  stall_timeout_ = carrier.is_stalled && is_reachable ? std::min(stall_timeout_, now + kStallTimeout) : kNever;
  if (!has_alternative || now < std::min(unreachable_timeout_, stall_timeout_)) return std::nullopt;
  *this = {};
  return next->id;
}

}  // namespace kestrel
