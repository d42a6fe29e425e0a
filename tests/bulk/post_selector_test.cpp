#include "bulk/post_selector.hpp"

#include <gtest/gtest.h>

#include "bulk/status.hpp"

namespace kestrel {
namespace {

TEST(PostSelectorTest, StalledCarrierWithoutAnAlternativeMakesTheNodeSeekOne) {
  PostSelector selector;
  const std::array posts = {PostState{PeerId{1}, true}};
  TimePoint now{1h};
  const auto run_selector = [&](Duration duration, bool has_progress) {
    for (const TimePoint end_time = now + duration; now < end_time; now += PostSelector::kPollInterval) {
      EXPECT_FALSE(selector.select_replacement(posts, {PeerId{1}, true, has_progress}, now));
    }
    ConnectionDemand demand;
    demand.add_messages({.peers = {{.usage = {.stored = {1}},
                                    .is_role = true,
                                    .carrier = "post-1",
                                    .needs_alternative = selector.needs_alternative()}}});
    return demand.needs_post;
  };
  EXPECT_FALSE(run_selector(5s, false));
  EXPECT_TRUE(run_selector(PostSelector::kStallTimeout - 10s, false));
  EXPECT_FALSE(run_selector(1s, true));
}

}  // namespace
}  // namespace kestrel
