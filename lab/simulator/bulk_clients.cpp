#include "simulator/bulk_clients.hpp"

namespace kestrel::lab {
namespace {

// The time of a request with a synced write to a solid-state disk.
constexpr Duration kRequestLatency = 1ms;
constexpr double kDiskBytesPerSecond = 200e6;
constexpr Duration kRatePollInterval = 10ms;

}  // namespace

BulkClients::BulkClients(const Topology& topology, EventQueue& queue, std::deque<SimulatedHost>& hosts,
                         Experiment& experiment)
    : queue_(queue), hosts_(hosts), experiment_(experiment), readers_(topology.nodes.size()) {
  for (const Stream& stream : topology.streams) {
    if (stream.traffic_class != TrafficClass::kBulk) continue;
    Client& client = clients_[stream.index];
    client.stream = &stream;
    client.outbox = {stream.bulk_addressee, stream.bulk_stream_name};
    client.inbox = {topology.scenario.nodes[stream.source].name, stream.bulk_stream_name};
    for (const NodeIndex node : stream.destinations) readers_[node][client.inbox] = &client;
  }
}

void BulkClients::submit_message(const Stream& stream, const std::string& idempotency_key, Bytes body) {
  const Duration latency = kRequestLatency + from_seconds(static_cast<double>(body.size()) / kDiskBytesPerSecond);
  queue_.schedule_event(queue_.get_time() + latency, [this, &stream, key = idempotency_key, body = std::move(body)] {
    post_message(clients_.at(stream.index), key, body);
  });
}

void BulkClients::post_message(Client& client, const std::string& idempotency_key, ByteView body) {
  SubmitResult result = SubmitResult::kFailed;
  bool is_measuring_rate = false;
  hosts_[client.stream->source].run_bulk_operation([&](BulkCore& core, TimePoint now) {
    const BulkResult<PostReceipt> receipt = core.post_message(client.outbox, body, idempotency_key, now);
    if (receipt) {
      client.unread_ids[idempotency_key] = receipt->id;
      client.unread_keys[receipt->id] = idempotency_key;
      result = SubmitResult::kConfirmed;
      is_measuring_rate = receipt->is_measuring_rate;
    } else if (receipt.error().code == BulkErrorCode::kStorageFull ||
               receipt.error().code == BulkErrorCode::kBacklogFull) {
      result = SubmitResult::kRefused;
    } else {
      ++error_count_;
    }
  });
  if (is_measuring_rate) return wait_for_rate(client);
  experiment_.handle_submit_result(*client.stream, result);
}

void BulkClients::wait_for_rate(const Client& client) {
  queue_.schedule_event(queue_.get_time() + kRatePollInterval, [this, &client] {
    bool is_measuring_rate = false;
    hosts_[client.stream->source].run_bulk_operation([&](BulkCore& core, TimePoint now) {
      is_measuring_rate = core.is_measuring_rate(client.outbox.peer, now).value_or(false);
    });
    if (is_measuring_rate) return wait_for_rate(client);
    experiment_.handle_submit_result(*client.stream, SubmitResult::kConfirmed);
  });
}

bool BulkClients::is_message_expired(const Stream& stream, const std::string& idempotency_key) {
  const Client& client = clients_.at(stream.index);
  const auto id = client.unread_ids.find(idempotency_key);
  if (id == client.unread_ids.end()) return false;
  bool is_expired = false;
  hosts_[stream.source].run_bulk_operation([&](BulkCore& core, TimePoint now) {
    const BulkResult<MessageInfo> info = core.get_message_info(client.outbox, id->second, now);
    is_expired = info && info->state == MessageState::kExpired && !info->may_have_arrived;
  });
  return is_expired;
}

void BulkClients::schedule_read(NodeIndex node, const StreamAddress& address) {
  const auto reader = readers_[node].find(address);
  if (reader == readers_[node].end()) {
    ++error_count_;
    return;
  }
  Client& client = *reader->second;
  if (!client.scheduled_readers.insert(node).second) return;
  queue_.schedule_event(queue_.get_time() + kRequestLatency, [this, &client, node] { read_messages(client, node); });
}

void BulkClients::schedule_all_reads(NodeIndex node) {
  for (const auto& [address, client] : readers_[node]) schedule_read(node, address);
}

void BulkClients::read_messages(Client& client, NodeIndex node) {
  client.scheduled_readers.erase(node);
  hosts_[node].run_bulk_operation([&](BulkCore& core, TimePoint now) {
    for (std::optional<MessageId> previous_id;;) {
      const BulkResult<std::optional<InboxMessage>> result = core.read_inbox(client.inbox, now);
      if (result && !*result) return;
      if (!result || (*result)->id == previous_id || !core.acknowledge_message(client.inbox, (*result)->id, now)) {
        ++error_count_;
        return;
      }
      const InboxMessage& message = **result;
      previous_id = message.id;
      if (const auto key = client.unread_keys.extract(message.id)) client.unread_ids.erase(key.mapped());
      experiment_.handle_bulk_message(*client.stream, message.payload,
                                      {message.expired_count, message.is_possible_repeat, node});
    }
  });
}

}  // namespace kestrel::lab
