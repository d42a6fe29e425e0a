#include "delivery_checker.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kIndexBytes = 4;

// The payload starts with the message's index.
Bytes make_message(std::size_t index, std::size_t size) {
  Bytes payload = make_payload(index, kIndexBytes + size);
  ByteWriter(payload).write_integer(index, kIndexBytes);
  return payload;
}

}  // namespace

void DeliveryChecker::add_stream(std::size_t source, std::size_t destination, const std::string& name) {
  streams_.push_back(
      {source, destination, {network_.get_node(destination).name, name}, {network_.get_node(source).name, name}});
}

bool DeliveryChecker::is_post_pending(const Stream& stream) {
  return !stream.messages.empty() && !stream.messages.back().id && !stream.messages.back().is_refused &&
         !stream.messages.back().has_sender_lost_disk;
}

void DeliveryChecker::post_message(std::size_t stream_index, std::size_t size) {
  Stream& stream = streams_[stream_index];
  if (!network_.get_node(stream.source).core) return;
  const bool is_repeated = is_post_pending(stream);
  if (!is_repeated) stream.messages.push_back({.size = size, .post_time = network_.get_elapsed_time()});
  const std::size_t index = stream.messages.size() - 1;
  Message& message = stream.messages.back();
  message.advance_stage(SecondIdStage::kWriteLost, SecondIdStage::kReposted);
  const auto receipt = network_.get_core(stream.source)
                           .post_message(stream.outbox, make_message(index, message.size), std::to_string(index),
                                         network_.get_time(stream.source));
  if (receipt) {
    message.id = receipt->id;
    if (receipt->is_duplicate && !is_repeated) add_violation(stream, index, "a new key was reported as repeated");
  } else if (receipt.error().code != BulkErrorCode::kUnavailable && !is_repeated) {
    message.is_refused = true;
  }
}

bool DeliveryChecker::read_message(std::size_t stream_index) {
  Stream& stream = streams_[stream_index];
  if (!network_.get_node(stream.destination).core) return false;
  BulkCore& core = network_.get_core(stream.destination);
  const TimePoint now = network_.get_time(stream.destination);
  if (!stream.unacknowledged_id) {
    const auto result = core.read_inbox(stream.inbox, now);
    if (!result || !*result) return false;
    check_delivery(stream, **result);
    stream.unacknowledged_id = (*result)->id;
  }
  if (!core.acknowledge_message(stream.inbox, *stream.unacknowledged_id, now)) return false;
  stream.unacknowledged_id.reset();
  return true;
}

void DeliveryChecker::check_delivery(Stream& stream, const InboxMessage& received) {
  const std::size_t index = ByteReader(received.payload).read_integer(kIndexBytes);
  if (index >= stream.messages.size() || received.payload != make_message(index, stream.messages[index].size)) {
    return add_violation(stream, index, "the payload is corrupt");
  }
  Message& message = stream.messages[index];
  if (message.is_refused) add_violation(stream, index, "a refused message arrived");
  const bool is_first_arrival = message.received_ids.empty();
  const bool is_repeated_id = !message.received_ids.insert(received.id).second;
  std::set<MessageId> ids = message.received_ids;
  if (message.id) ids.insert(*message.id);
  const std::size_t max_id_count = message.second_id_stage == SecondIdStage::kRestored ? 2 : 1;
  if (ids.size() > max_id_count) add_violation(stream, index, "the id changed");
  if (received.follows_gap && stream.is_expired_count_exact) add_violation(stream, index, "a false gap was reported");

  const bool may_repeat = message.has_receiver_lost_disk || (message.has_sender_lost_disk && message.is_retried);
  if (is_repeated_id && !may_repeat) add_violation(stream, index, "the message arrived twice");
  if (!is_first_arrival) return;
  if (index < stream.next_index) {
    // An old disk can bring back a message that was skipped or lost in the meantime.
    const bool may_be_late = message.is_retried || message.has_sender_lost_disk ||
                             (message.has_receiver_lost_disk && network_.get_elapsed_time() - message.post_time >=
                                                                    network_.get_node(stream.source).settings.lifetime);
    if (!may_be_late) add_violation(stream, index, "the message arrived out of order");
    return;
  }
  const auto missing = std::span(stream.messages).first(index).subspan(stream.next_index);
  const std::size_t expired_count = std::ranges::count(missing, false, &Message::is_refused);
  if (stream.is_expired_count_exact && received.expired_count != expired_count) {
    add_violation(stream, index,
                  fmt::format("expired_count is {}, expected {}", received.expired_count, expired_count));
  }
  stream.next_index = index + 1;
}

void DeliveryChecker::retry_expired_messages(std::size_t stream_index) {
  Stream& stream = streams_[stream_index];
  if (!network_.get_node(stream.source).core) return;
  BulkCore& core = network_.get_core(stream.source);
  const TimePoint now = network_.get_time(stream.source);
  const MessageFilter filter{
      .peer = stream.outbox.peer, .stream = stream.outbox.stream, .state = MessageState::kExpired};
  const auto page = core.list_messages(filter, {}, now);
  if (!page || page->messages.empty()) return;
  stream.is_expired_count_exact = false;
  for (std::size_t index = 0; index < stream.messages.size(); ++index) {
    Message& message = stream.messages[index];
    if (message.id && std::ranges::count(page->messages, *message.id, &MessageInfo::id) == 0) continue;
    message.is_retried = true;
    if (message.id &&
        network_.get_elapsed_time() - message.post_time < network_.get_node(stream.source).settings.lifetime) {
      add_violation(stream, index, "the message expired early");
    }
  }
  // A failure leaves the messages expired, and a later call finds them.
  std::ignore = core.retry_messages(filter, {}, now);
}

void DeliveryChecker::record_snapshot(std::size_t node) {
  for (Stream& stream : streams_) {
    if (stream.source != node) continue;
    for (Message& message : stream.messages) {
      if (message.second_id_stage != SecondIdStage::kRestored) message.second_id_stage = SecondIdStage::kNone;
    }
    if (is_post_pending(stream)) stream.messages.back().second_id_stage = SecondIdStage::kCopied;
  }
}

void DeliveryChecker::record_write_loss(std::size_t node) {
  for (Stream& stream : streams_) {
    if (stream.source != node || !is_post_pending(stream)) continue;
    stream.messages.back().advance_stage(SecondIdStage::kCopied, SecondIdStage::kWriteLost);
  }
}

void DeliveryChecker::record_disk_loss(std::size_t node, bool is_wiped) {
  for (Stream& stream : streams_) {
    stream.is_expired_count_exact &= stream.source != node && stream.destination != node;
    for (Message& message : stream.messages) {
      if (stream.source == node && !is_wiped) message.advance_stage(SecondIdStage::kReposted, SecondIdStage::kRestored);
      message.has_sender_lost_disk |= stream.source == node;
      message.has_receiver_lost_disk |= stream.destination == node;
    }
  }
}

void DeliveryChecker::drain_streams() {
  bool is_drained = false;
  for (int round = 0; round < 600 && !is_drained; ++round) {
    network_.run_for(200ms, 50ms);
    is_drained = true;
    for (std::size_t index = 0; index < streams_.size(); ++index) {
      if (is_post_pending(streams_[index])) post_message(index, 0);
      while (read_message(index)) {
      }
      retry_expired_messages(index);
      is_drained &= !is_post_pending(streams_[index]);
    }
    for (std::size_t node = 0; node < network_.get_node_count(); ++node) {
      const BulkStatus status = network_.get_core(node).get_status();
      is_drained &= status.is_available && status.used_bytes == 0;
    }
  }
  if (!is_drained) violations_.emplace_back("the stores did not drain");
  for (const Stream& stream : streams_) {
    for (std::size_t index = 0; index < stream.messages.size(); ++index) {
      const Message& message = stream.messages[index];
      if (message.id && message.received_ids.empty() && !message.has_sender_lost_disk) {
        add_violation(stream, index, "a confirmed message was lost");
      }
    }
  }
}

void DeliveryChecker::add_violation(const Stream& stream, std::size_t index, std::string_view description) {
  violations_.push_back(fmt::format("{} to {}, stream {}, message {}, at {} s: {}", stream.inbox.peer,
                                    stream.outbox.peer, stream.outbox.stream, index,
                                    to_seconds(network_.get_elapsed_time()), description));
}

}  // namespace kestrel
