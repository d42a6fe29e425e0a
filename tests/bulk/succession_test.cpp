// Node 0 learns the certificates of renamed vehicles and of spares one at a time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/identifiers.hpp"
#include "seed_range.hpp"
#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

using KeyList = std::vector<Key>;

// As the engine does, node 0 drops the peers with the same name or node, and opens a new channel.
void admit_peer(TestNetwork& network, const BulkPeer& peer) {
  std::optional<std::vector<BulkPeer>>& peers = network.get_node(0).known_peers;
  peers = network.list_peers(0);
  std::erase_if(*peers, [&](const BulkPeer& other) {
    if (other.name != peer.name && other.id != peer.id) return false;
    network.set_connected(0, to_index(other.id), false);
    return true;
  });
  peers->push_back(peer);
  network.update_settings(0, network.get_node(0).settings);
  const std::size_t node = to_index(peer.id);
  network.get_channel(0, node).is_open = network.get_channel(node, 0).is_open = false;
  network.set_connected(0, node, true);
}

class BulkSuccessionTest : public BulkTransferTest {
 protected:
  BulkSuccessionTest() { network_.run_for(2s); }

  Key get_key(std::size_t node) { return network_.get_node(node).public_key; }

  void admit_node(std::uint32_t node, const std::string& name, std::optional<KeyList> replaced_keys) {
    admit_peer(network_, {PeerId{node}, name, get_key(node), false, true, std::move(replaced_keys)});
    network_.run_for(3s);
  }

  // Returns the ids, each with its mark of a possible repeat.
  std::vector<std::pair<MessageId, bool>> consume_messages(std::size_t node) {
    std::vector<std::pair<MessageId, bool>> messages;
    BulkCore& core = network_.get_core(node);
    while (const auto message = core.read_inbox({"node-0", "log"}, network_.get_time(node)).value()) {
      EXPECT_TRUE(core.acknowledge_message({"node-0", "log"}, message->id, network_.get_time(node)));
      messages.emplace_back(message->id, message->is_possible_repeat);
    }
    return messages;
  }

  MessageId post_to_absent_node() {
    network_.set_connected(0, 1, false);
    network_.restart_node(1);
    return post_message(1);
  }

  // The reader of node 1 acknowledges the message, and node 0 does not learn of that.
  MessageId post_unconfirmed_message() {
    const MessageId id = post_message(1);
    network_.run_for(3s);
    network_.set_connected(0, 1, false);
    EXPECT_THAT(consume_messages(1), ElementsAre(Pair(id, false)));
    return id;
  }
};

TEST_F(BulkSuccessionTest, MessageWaitsForItsKeyWhenTwoVehiclesSwapNames) {
  const MessageId id = post_to_absent_node();
  admit_node(2, "node-1", KeyList{});
  EXPECT_THAT(consume_messages(2), IsEmpty());
  EXPECT_EQ(get_status(0).peers.at(0).name, "node-1~1");
  ConnectionDemand demand;
  demand.add_messages(get_status(0));
  EXPECT_THAT(demand.displaced_keys, ElementsAre(get_key(1)));

  admit_node(1, "node-2", KeyList{});
  EXPECT_THAT(consume_messages(1), ElementsAre(Pair(id, testing::_)));
}

TEST_F(BulkSuccessionTest, RunningSpareGetsMarkedRepeats) {
  const MessageId id = post_unconfirmed_message();
  admit_node(2, "node-1", KeyList{get_key(1)});
  EXPECT_THAT(consume_messages(2), ElementsAre(Pair(id, true)));
}

TEST_F(BulkSuccessionTest, SpareWithMessagesOfItsOwnGetsTheBacklogOfTheKeyThatItLists) {
  const MessageId own_id = network_.get_core(0).post_message({"node-2", "log"}, Bytes(1), {}, network_.get_time(0))->id;
  network_.run_for(1s);
  const MessageId id = post_to_absent_node();
  admit_node(2, "node-1", KeyList{get_key(1)});
  EXPECT_THAT(consume_messages(2), ElementsAre(Pair(own_id, false), Pair(id, testing::_)));
}

TEST_F(BulkSuccessionTest, WaitingMessageFollowsACertificateThatListsItsKeyLater) {
  const MessageId id = post_to_absent_node();
  admit_node(2, "node-1", KeyList{Key{99}});
  EXPECT_THAT(consume_messages(2), IsEmpty());
  admit_node(2, "node-1", KeyList{get_key(1)});
  EXPECT_THAT(consume_messages(2), ElementsAre(Pair(id, testing::_)));
}

TEST_F(BulkSuccessionTest, ListedKeyOfAnotherNameIsNotReplaced) {
  post_to_absent_node();
  network_.get_node(0).known_peers.emplace();
  admit_node(2, "node-2", KeyList{get_key(1)});
  EXPECT_THAT(consume_messages(2), IsEmpty());
}

TEST_F(BulkSuccessionTest, VehicleThatReturnsAfterItsSpareGetsMarkedRepeats) {
  admit_node(2, "node-1", std::nullopt);
  const MessageId id = post_message(1);
  network_.run_for(1s);
  network_.set_connected(0, 2, false);
  ASSERT_THAT(consume_messages(2), ElementsAre(Pair(id, false)));
  admit_node(1, "node-1", std::nullopt);
  EXPECT_THAT(consume_messages(1), ElementsAre(Pair(id, true)));
}

// Each node but 0 is one vehicle and its spares.
class SuccessionFaultSimulation {
 public:
  explicit SuccessionFaultSimulation(std::uint64_t seed)
      : random_(~seed), network_(kVehicleCount + 1, seed, {.lifetime = 3600s}), certificates_(network_.list_peers(0)) {
    network_.get_node(0).known_peers = certificates_;
  }

  std::vector<std::string> run_simulation() {
    for (int step = 0; step < 300; ++step) {
      if (random_.draw_uniform() < 0.4) post_message();
      if (random_.draw_uniform() < 0.25) inject_fault();
      run_step(0.3);
    }
    for (const BulkPeer& certificate : certificates_) admit_peer(network_, certificate);
    for (int step = 0; step < 60; ++step) run_step(1);
    for (const auto& [id, message] : messages_) {
      if (!message.is_read) add_violation(id, "is lost");
    }
    return violations_;
  }

 private:
  static constexpr std::size_t kVehicleCount = 3;

  struct Message {
    std::size_t node = 0;
    std::size_t number = 0;
    bool is_read = false;
    bool has_unmarked_copy = false;
  };

  std::size_t draw_index(std::size_t count) { return random_.draw_integer() % count; }
  std::vector<BulkPeer> get_known_peers() { return network_.list_peers(0); }
  void add_violation(MessageId id, std::string_view text) {
    violations_.push_back(fmt::format("message {} {}", messages_.at(id).number, text));
  }

  bool is_known(const BulkPeer& certificate, bool compares_name) {
    return std::ranges::any_of(get_known_peers(), [&](const BulkPeer& peer) {
      return peer.public_key == certificate.public_key && (!compares_name || peer.name == certificate.name);
    });
  }

  void post_message() {
    const BulkPeer peer = get_known_peers()[draw_index(get_known_peers().size())];
    const auto receipt = network_.get_core(0).post_message({peer.name, "log"}, Bytes(100), {}, network_.get_time(0));
    messages_.emplace(receipt.value().id, Message{to_index(peer.id), messages_.size()});
  }

  void inject_fault() {
    BulkPeer& vehicle = certificates_[draw_index(kVehicleCount)];
    BulkPeer& other = certificates_[draw_index(kVehicleCount)];
    const std::size_t node = to_index(vehicle.id);
    switch (draw_index(10)) {
      case 0:
      case 1:
        // The data of a key needs a redirect if its spare is renamed before the sender has met it.
        if (unmet_spares_.contains(vehicle.id) || unmet_spares_.contains(other.id)) return;
        std::swap(vehicle.name, other.name);
        if (draw_index(2) == 0) other.name = fmt::format("renamed-{}", ++serial_number_);
        vehicle.replaced_keys = other.replaced_keys = KeyList{};
        return;
      case 2:
        if (!is_known(vehicle, true)) return;
        vehicle.replaced_keys = {std::exchange(vehicle.public_key, Key{0, ++serial_number_})};
        unmet_spares_.insert(vehicle.id);
        last_numbers_.erase(node);
        network_.set_connected(0, node, false);
        network_.cut_power(node);
        return network_.restart_node(node, {});
      case 3:
        return network_.restart_node(draw_index(2) == 0 ? 0 : node);
      case 4:
      case 5:
        return network_.set_connected(0, node, is_known(vehicle, false) && draw_index(2) == 0);
      default:
        unmet_spares_.erase(vehicle.id);
        return admit_peer(network_, vehicle);
    }
  }

  void run_step(double read_probability) {
    network_.advance_time(250ms);
    for (std::size_t node = 1; node <= kVehicleCount; ++node) {
      while (random_.draw_uniform() < read_probability && read_message(node)) {
      }
    }
  }

  bool read_message(std::size_t node) {
    BulkCore& core = network_.get_core(node);
    const auto received = core.read_inbox({"node-0", "log"}, network_.get_time(node)).value_or(std::nullopt);
    if (!received) return false;
    EXPECT_TRUE(core.acknowledge_message({"node-0", "log"}, received->id, network_.get_time(node)));
    Message& message = messages_.at(received->id);
    message.is_read = true;
    if (message.node != node) add_violation(received->id, "has reached another vehicle");
    if (!received->is_possible_repeat && std::exchange(message.has_unmarked_copy, true)) {
      add_violation(received->id, "has two copies without a mark");
    }
    if (message.number < std::exchange(last_numbers_[node], message.number + 1)) {
      add_violation(received->id, "is repeated or out of order");
    }
    return true;
  }

  SeededRandom random_;
  TestNetwork network_;
  std::vector<BulkPeer> certificates_;
  std::set<PeerId> unmet_spares_;
  std::uint8_t serial_number_ = 0;
  std::map<MessageId, Message> messages_;
  std::map<std::size_t, std::size_t> last_numbers_;  // By node, since its last spare.
  std::vector<std::string> violations_;
};

TEST(BulkRandomFaultSuccessionTest, EveryMessageReachesItsVehicleThroughRenamesSwapsAndSpares) {
  for (const std::uint64_t seed : list_seeds(30)) {
    EXPECT_THAT(SuccessionFaultSimulation(seed).run_simulation(), IsEmpty()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace kestrel
