// The fixture for tests of single bulk operations.
#pragma once

#include <gtest/gtest.h>

#include "test_network.hpp"

namespace kestrel {

template <typename Value>
std::optional<BulkErrorCode> get_error_code(const BulkResult<Value>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

// Node 0 sends to node 1. Node 2 is a second sender.
class BulkTransferTest : public testing::Test {
 protected:
  BulkResult<PostReceipt> try_post(std::size_t size, const std::string& stream = "log", std::string_view key = {},
                                   std::size_t node = 0) {
    return network_.get_core(node).post_message({"node-1", stream}, make_payload(size, size), key,
                                                network_.get_time(node));
  }

  MessageId post_message(std::size_t size, const std::string& stream = "log") {
    return try_post(size, stream).value().id;
  }

  MessageInfo get_info(MessageId id) {
    return network_.get_core(0).get_message_info({"node-1", "log"}, id, network_.get_time(0)).value();
  }

  std::optional<InboxMessage> read_inbox(const std::string& stream = "log", const std::string& peer = "node-0") {
    return network_.get_core(1).read_inbox({peer, stream}, network_.get_time(1)).value();
  }

  // Reads and acknowledges every message that has arrived.
  std::vector<MessageId> consume_inbox(const std::string& stream = "log") {
    std::vector<MessageId> ids;
    while (const auto message = read_inbox(stream)) {
      EXPECT_EQ(message->payload, make_payload(message->payload.size(), message->payload.size()));
      EXPECT_TRUE(network_.get_core(1).acknowledge_message({"node-0", stream}, message->id, network_.get_time(1)));
      ids.push_back(message->id);
    }
    return ids;
  }

  void reboot_node(std::size_t node) {
    network_.cut_power(node);
    network_.start_node(node);
  }

  std::uint64_t retry_messages() {
    return network_.get_core(0).retry_messages({}, {}, network_.get_time(0))->message_count;
  }
  BulkStatus get_status(std::size_t node) { return network_.get_core(node).get_status(); }
  MemoryVolume& get_volume(std::size_t node) { return network_.get_node(node).volume; }

  TestNetwork network_{3};
};

}  // namespace kestrel
