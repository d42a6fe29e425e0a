// The applications that post bulk messages to the simulated daemons, and read them at the far end.
#pragma once

#include <deque>
#include <set>

#include "lab/experiment.hpp"
#include "simulator/simulated_host.hpp"

namespace kestrel::lab {

class BulkClients {
 public:
  BulkClients(const Topology& topology, EventQueue& queue, std::deque<SimulatedHost>& hosts, Experiment& experiment);

  void submit_message(const Stream& stream, const std::string& idempotency_key, Bytes body);
  bool is_message_expired(const Stream& stream, const std::string& idempotency_key);
  void schedule_read(NodeIndex node, const StreamAddress& address);
  // The node's daemon has returned, and may hold unread messages.
  void schedule_all_reads(NodeIndex node);

  [[nodiscard]] std::uint64_t get_error_count() const { return error_count_; }

 private:
  struct Client {
    const Stream* stream = nullptr;
    StreamAddress outbox;
    StreamAddress inbox;
    std::set<NodeIndex> scheduled_readers;
    std::map<std::string, MessageId> unread_ids;  // By idempotency key.
    std::map<MessageId, std::string> unread_keys;
  };

  void post_message(Client& client, const std::string& idempotency_key, ByteView body);
  // Delays the confirmation of a stored message, as BulkService::post_message does.
  void wait_for_rate(const Client& client);
  void read_messages(Client& client, NodeIndex node);

  EventQueue& queue_;
  std::deque<SimulatedHost>& hosts_;
  Experiment& experiment_;
  std::map<StreamIndex, Client> clients_;
  std::vector<std::map<StreamAddress, Client*>> readers_;  // By node and inbox.
  std::uint64_t error_count_ = 0;
};

}  // namespace kestrel::lab
