#include "routing/group_tree.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.hpp"

namespace kestrel {
namespace {

constexpr Duration kDelay = 5ms;

// Nodes on a grid whose diagonal neighbors hear each other too. Node 0 is the post, and all clocks differ.
class GroupTreeTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr int kColumnCount = 6;
  static constexpr int kNodeCount = 4 * kColumnCount;

  static bool is_post(NodeTag tag) { return tag == NodeTag{1}; }

  struct Node {
    explicit Node(int node_index) : index(node_index), neighbors(get_instance()) {}
    [[nodiscard]] InstanceId get_instance() const { return index + 1; }

    int index;
    MeshNeighbors neighbors;
    std::array<GroupTree, kTreeCount> trees{GroupTree(0, is_post), GroupTree(1, is_post)};
    RootRank rank = index == 0 ? RootRank::kPost : RootRank::kRelay;
    GroupFilter groups;
    std::uint32_t counter = 0;
    bool is_running = true;
  };

  void SetUp() override {
    for (int index = 0; index < kNodeCount; ++index) nodes_.emplace_back(index);
  }

  [[nodiscard]] TimePoint get_time(const Node& node) const {
    return TimePoint(time_ + 1000s * (1 + node.index * 7 % 11));
  }

  void send_beacon(Node& sender) {
    const TimePoint now = get_time(sender);
    sender.neighbors.expire_neighbors(0s, now);
    const NodeTag tag{sender.get_instance()};
    const TreeInputs inputs{tag,           sender.get_instance(),  sender.rank,
                            sender.groups, random_.draw_uniform(), {&sender.neighbors}};
    sender.trees[0].update_position(inputs, nullptr, now);
    sender.trees[1].update_position(inputs, sender.trees.data(), now);
    const Beacon beacon{true,
                        0,
                        {sender.trees[0].get_position(), sender.trees[1].get_position()},
                        sender.neighbors.take_echoes(kMaxEchoCount, kMaxEchoCount, now)};
    ++sender.counter;
    for (Node& receiver : nodes_) {
      const int distance = std::max(std::abs(receiver.index % kColumnCount - sender.index % kColumnCount),
                                    std::abs(receiver.index / kColumnCount - sender.index / kColumnCount));
      if (distance != 1 || random_.draw_uniform() < 0.05) continue;
      const TimePoint receive_time = get_time(receiver) + kDelay;
      Beacon copy = beacon;
      MeshNeighbor* neighbor = receiver.neighbors.add_frame(
          {sender.get_instance(), tag, sender.counter, static_cast<std::uint8_t>(sender.counter),
           kForwarderBeaconInterval, now, receive_time},
          &copy);
      receiver.neighbors.renew_neighbor(*neighbor, receive_time);
      for (std::size_t tree = 0; tree < kTreeCount; ++tree) {
        receiver.trees[tree].handle_beacon(*neighbor, receive_time);
      }
    }
  }

  void run_for(Duration duration) {
    for (const Duration end = time_ + duration; time_ < end;) {
      for (Node& node : nodes_) {
        if (node.is_running) send_beacon(node);
        time_ += kForwarderBeaconInterval / kNodeCount;
      }
    }
  }

  [[nodiscard]] int get_root(std::size_t tree) const {
    return static_cast<int>(nodes_.back().trees[tree].get_position().uplink.get_root()) - 1;
  }

  // Expects that the parents of each running node lead to `root` through running nodes.
  void expect_spanning_tree(std::size_t tree, int root) const {
    for (const Node& start : nodes_) {
      if (!start.is_running) continue;
      const Node* node = &start;
      for (int hop = 0; hop < kNodeCount && node->is_running && node->trees[tree].get_position().depth > 0; ++hop) {
        node = &nodes_[node->trees[tree].get_position().parent - 1];
      }
      EXPECT_EQ(node->index, root) << "from node " << start.index << " in tree " << tree;
    }
  }

  SeededRandom random_{GetParam()};
  Duration time_{};
  std::deque<Node> nodes_;
};

TEST_P(GroupTreeTest, BothTreesLeadToThePostAndCarryTheGroupsThere) {
  const GroupHash group = hash_group({{239, 1, 1, 1}});
  nodes_.back().groups.add_group(group);
  run_for(10s);
  for (std::size_t tree = 0; tree < kTreeCount; ++tree) {
    expect_spanning_tree(tree, 0);
    const auto forwarder_count = std::ranges::count_if(
        nodes_, [&](const Node& node) { return node.trees[tree].get_position().groups.may_contain(group); });
    EXPECT_EQ(forwarder_count, nodes_.back().trees[tree].get_position().depth + 1);
  }
}

TEST_P(GroupTreeTest, ANodeThatOnlyClaimsToBeAPostDoesNotReplaceOne) {
  nodes_.back().rank = RootRank::kPost;
  run_for(10s);
  for (std::size_t tree = 0; tree < kTreeCount; ++tree) expect_spanning_tree(tree, 0);
}

TEST_P(GroupTreeTest, RepairsTheLossOfAForwarder) {
  run_for(10s);
  nodes_[nodes_[3].trees[0].get_position().parent - 1].is_running = false;
  run_for(2s);
  for (std::size_t tree = 0; tree < kTreeCount; ++tree) expect_spanning_tree(tree, 0);
}

TEST_P(GroupTreeTest, ElectsADifferentRootForEachTreeWithoutAPost) {
  run_for(10s);
  nodes_[0].is_running = false;
  run_for(8s);
  const std::array roots{get_root(0), get_root(1)};
  EXPECT_NE(roots[0], roots[1]);
  for (std::size_t tree = 0; tree < kTreeCount; ++tree) expect_spanning_tree(tree, roots[tree]);
}

TEST_P(GroupTreeTest, TheEchoesOfAParentOrChildShowThatAMeshHasSeveralHops) {
  const auto has_several_hops = [&](const Node& node) { return node.neighbors.has_several_hops(get_time(node)); };
  for (Node& node : nodes_) node.is_running = node.index % kColumnCount < 2 && node.index / kColumnCount < 2;
  run_for(30s);
  EXPECT_FALSE(has_several_hops(nodes_[0]));
  for (Node& node : nodes_) node.is_running = true;
  run_for(5s);
  EXPECT_TRUE(has_several_hops(nodes_[0]));
}

TEST_P(GroupTreeTest, EchoesNeverUnderstateTheAgeOfAFrame) {
  run_for(3s);
  for (const Node& node : nodes_) {
    for (const auto& [instance, neighbor] : node.neighbors.get_table()) {
      const TimePoint now = get_time(node);
      ASSERT_TRUE(neighbor->outbound_delay.has_value());
      const TimePoint earliest_send_time = get_time(nodes_[instance - 1]) - neighbor->outbound_delay.get_value(now);
      EXPECT_LE(earliest_send_time, now);
      EXPECT_GE(earliest_send_time, now - kDelay - 2ms);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, GroupTreeTest, testing::Range<std::uint64_t>(1, 11));

TEST(SessionTreeTest, AfterTheLossOfItsRootANodeIgnoresOtherRoutesToItOnlyIfAnotherPostAnswers) {
  constexpr NodeTag kLostPost{1};
  constexpr NodeTag kOtherPost{2};
  constexpr NodeTag kVehicle{3};
  const auto make_edge = [](NodeTag root, NodeTag peer) {
    SessionEdge edge{.tag = peer, .is_usable = true, .relays_traffic = true, .cost = 30ms};
    edge.trees[0].uplink = {RootRank::kPost, 0ms, {root}};
    if (peer != root) edge.trees[0].uplink.gateways.push_back(peer);
    return edge;
  };
  for (const bool has_other_post : {true, false}) {
    GroupTree tree(0, [](NodeTag node) { return node < kVehicle; });
    std::array edges{make_edge(kLostPost, kLostPost), make_edge(kOtherPost, kOtherPost),
                     make_edge(kLostPost, kVehicle)};
    edges[1].is_usable = has_other_post;
    const TreeInputs inputs{NodeTag{4}, 1, RootRank::kRelay, {}, 0, {}, {edges.data(), &edges[1], &edges[2]}};
    TimePoint now(1h);
    const auto find_root_after = [&](Duration duration) {
      for (const TimePoint end = now + duration; now < end; now += 100ms) {
        tree.update_position(inputs, nullptr, now);
        for (SessionEdge& edge : edges) edge.trees[0].is_confirmed = edge.trees[0].is_attached;
      }
      return tree.get_position().uplink.get_root();
    };
    EXPECT_EQ(find_root_after(5s), kLostPost);
    edges[0].is_usable = false;
    EXPECT_EQ(find_root_after(1s), has_other_post ? kOtherPost : kLostPost);
    EXPECT_EQ(find_root_after(5s), kLostPost);
  }
}

}  // namespace
}  // namespace kestrel
