#include "delivery_checker.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kIndexBytes = 4;
// The error that docs/bulk.md allows in a lifetime that is not marked as unverified.
constexpr Duration kLifetimeTolerance = 2100ms;

// The payload starts with the message's index.
Bytes make_message(std::size_t index, std::size_t size) {
  Bytes payload = make_payload(index, kIndexBytes + size);
  ByteWriter(payload).write_integer(index, kIndexBytes);
  return payload;
}

}  // namespace

void DeliveryChecker::add_stream(std::size_t source, std::size_t destination, const std::string& name, bool has_keys) {
  streams_.push_back({source,
                      destination,
                      {network_.get_node(destination).name, name},
                      {network_.get_node(source).name, name},
                      has_keys});
}

bool DeliveryChecker::is_post_pending(const Stream& stream) {
  return !stream.messages.empty() && stream.messages.back().is_post_pending;
}

// An old copy of the sender's disk can measure an earlier jump again.
bool DeliveryChecker::may_have_expired(const Stream& stream, const Message& message, bool is_unverified) {
  Duration jump = stream.clock_advance - (message.has_sender_lost_disk ? Duration{} : message.clock_advance);
  if (!is_unverified) jump = std::min(jump, kLifetimeTolerance);
  return network_.get_elapsed_time() - message.post_time + jump >= network_.get_node(stream.source).settings.lifetime;
}

BulkResult<PostReceipt> DeliveryChecker::send_post(Stream& stream, std::size_t index, std::size_t size) {
  if (Message& message = stream.messages[index];
      !message.id || message.is_lost_by_sender || message.was_purged_by_sender) {
    message.append_times.push_back(network_.get_elapsed_time());
  }
  return network_.get_core(stream.source)
      .post_message(stream.outbox, make_message(index, size), stream.has_keys ? std::to_string(index) : "",
                    network_.get_time(stream.source));
}

void DeliveryChecker::post_message(std::size_t stream_index, std::size_t size) {
  Stream& stream = streams_[stream_index];
  if (!network_.get_node(stream.source).core) return;
  const bool is_repeated = is_post_pending(stream);
  if (!is_repeated) {
    stream.messages.push_back({.size = size,
                               .post_time = network_.get_elapsed_time(),
                               .clock_advance = stream.clock_advance,
                               .clock_setback = stream.clock_setback,
                               .sender_boot_count = network_.get_node(stream.source).boot_count});
  }
  const std::size_t index = stream.messages.size() - 1;
  Message& message = stream.messages.back();
  const auto receipt = send_post(stream, index, message.size);
  if (receipt) {
    if (receipt->is_duplicate && !is_repeated) add_violation(stream, index, "a new key was reported as repeated");
    record_receipt(stream, index, *receipt);
  } else if (receipt.error().code != BulkErrorCode::kUnavailable && !is_repeated) {
    message.is_refused = true;
    message.is_post_pending = false;
  } else if (!stream.has_keys) {
    message.is_post_pending = false;
    stream.is_expired_count_exact = false;
  }
}

void DeliveryChecker::record_receipt(Stream& stream, std::size_t index, const PostReceipt& receipt) {
  Message& message = stream.messages[index];
  if (message.id && message.id != receipt.id && !message.is_lost_by_sender) {
    add_violation(stream, index, "a repeated key got a new id");
  }
  if (message.id != receipt.id) message.is_in_snapshot = message.is_reported_acknowledged = false;
  message.id = receipt.id;
  message.confirmed_ids.insert(receipt.id);
  if (!receipt.is_duplicate) stream.posting_stores.emplace(receipt.id, stream.sender_store);
  message.is_post_pending = message.is_purged_by_sender = false;
  message.is_lost_by_sender &= !message.is_in_snapshot && receipt.is_duplicate;
}

void DeliveryChecker::repeat_post(std::size_t stream_index, std::size_t choice, bool changes_body) {
  Stream& stream = streams_[stream_index];
  if (!network_.get_node(stream.source).core || stream.messages.empty() || !stream.has_keys) return;
  const std::size_t index = choice % stream.messages.size();
  Message& message = stream.messages[index];
  message.is_retried |= message.is_purged_by_sender;
  // A repost does not keep the position of an earlier retry.
  if (message.is_purged_by_sender) message.retry_number = 0;
  if (!message.id || (changes_body && message.is_lost_by_sender)) return;
  const auto receipt = send_post(stream, index, message.size + (changes_body ? 1 : 0));
  if (!receipt) return;
  if (changes_body) return add_violation(stream, index, "a repeated key with another body was accepted");
  record_receipt(stream, index, *receipt);
}

bool DeliveryChecker::read_message(std::size_t stream_index, InboxAccess access) {
  Stream& stream = streams_[stream_index];
  if (!network_.get_node(stream.destination).core) return false;
  BulkCore& core = network_.get_core(stream.destination);
  const TimePoint now = network_.get_time(stream.destination);
  if (!stream.unacknowledged_id) {
    const auto result = core.read_inbox(stream.inbox, now, kMaxMessageBytes, access);
    if (!result || !*result) return false;
    check_delivery(stream, **result, access);
    stream.unacknowledged_id = (*result)->id;
  }
  if (!core.acknowledge_message(stream.inbox, *stream.unacknowledged_id, now)) return false;
  stream.unacknowledged_id.reset();
  return true;
}

void DeliveryChecker::check_delivery(Stream& stream, const InboxMessage& received, InboxAccess access) {
  const std::size_t index = ByteReader(received.payload).read_integer(kIndexBytes);
  if (index >= stream.messages.size() || received.payload != make_message(index, stream.messages[index].size)) {
    return add_violation(stream, index, "the payload is corrupt");
  }
  Message& message = stream.messages[index];
  if (message.is_refused) add_violation(stream, index, "a refused message arrived");
  if (message.id && !message.confirmed_ids.contains(received.id) && !message.has_sender_lost_disk) {
    add_violation(stream, index, "the id changed");
  }
  if (received.follows_gap && stream.is_expired_count_exact) add_violation(stream, index, "a false gap was reported");
  for (Message& other : stream.messages) other.needs_gap_mark &= !received.follows_gap;
  check_unverified_marks(stream, index, received);
  check_lifetime(stream, index, received);
  if (message.received_id) {
    check_repeat(stream, index, received, access);
  } else {
    check_order(stream, index, received, access);
  }
  stream.next_index = std::max(stream.next_index, index + 1);
  message.received_id = received.id;
  if (const auto store = stream.posting_stores.find(received.id);
      store != stream.posting_stores.end() && store->second.wipe_number != 0) {
    stream.known_wipe_numbers.insert(store->second.wipe_number);
  }
  message.is_acknowledgement_lost = message.is_acknowledgement_unrecorded = false;
}

bool DeliveryChecker::has_sender_rebooted(const Stream& stream, const Message& message) {
  return network_.get_node(stream.source).boot_count != message.sender_boot_count;
}

void DeliveryChecker::check_unverified_marks(Stream& stream, std::size_t index, const InboxMessage& received) {
  if (received.follows_gap || received.is_gap_unverified || received.is_stream_start) {
    for (Message& other : stream.messages) other.needs_any_mark = other.needs_history_mark = false;
  }
  const bool is_first = !std::exchange(stream.has_read_message, true);
  if (stream.has_lost_disk) return;
  if (received.is_stream_start != is_first) add_violation(stream, index, "the start of the stream was marked wrongly");
  if (received.is_gap_unverified && ++stream.unverified_gap_count > network_.get_node(stream.source).boot_count) {
    add_violation(stream, index, "a gap was marked as unverified without a reboot");
  }
  if (received.is_age_unverified && !has_sender_rebooted(stream, stream.messages[index])) {
    add_violation(stream, index, "an age was marked as unverified without a reboot");
  }
}

void DeliveryChecker::check_lifetime(const Stream& stream, std::size_t index, const InboxMessage& received) {
  const Message& message = stream.messages[index];
  Duration lifetime = network_.get_node(stream.source).settings.lifetime;
  if (received.is_age_unverified) {
    lifetime += stream.clock_setback - (message.has_sender_lost_disk ? Duration{} : message.clock_setback);
  }
  for (const auto& [position, arrival_time] :
       network_.get_channel(stream.source, stream.destination).recorder.get_arrival_times()[received.id]) {
    for (const Duration append_time : message.append_times) {
      if (append_time <= arrival_time && arrival_time <= append_time + lifetime) return;
    }
  }
  add_violation(stream, index, "the message arrived after its lifetime");
}

// Whether a disk shows the loss that separates the store which posted `first_id` from the one which posted `id`: the
// sender has detected its rollback, or the receiver knows a store id from before the sender's wipe.
bool DeliveryChecker::is_sender_loss_evident(const Stream& stream, MessageId first_id, MessageId id) {
  if (!stream.posting_stores.contains(first_id) || !stream.posting_stores.contains(id)) return false;
  const std::size_t first_number = stream.posting_stores.at(first_id).wipe_number;
  const auto [wipe_number, is_rollback_detected] = stream.posting_stores.at(id);
  if (wipe_number <= first_number) return is_rollback_detected;
  return !stream.known_wipe_numbers.empty() && *stream.known_wipe_numbers.begin() <= first_number;
}

void DeliveryChecker::check_repeat(const Stream& stream, std::size_t index, const InboxMessage& received,
                                   InboxAccess access) {
  const Message& message = stream.messages[index];
  const bool are_both_disks_lost = message.is_acknowledgement_lost && message.has_sender_lost_disk;
  // The two disks are then those of a new sender, whose posts are no repeats.
  if (are_both_disks_lost && received.id != message.received_id &&
      !is_sender_loss_evident(stream, *message.received_id, received.id)) {
    if (message.needs_history_mark && !received.is_possible_repeat) {
      add_violation(stream, index, "a repeat followed no mark of a lost history");
    }
    return;
  }
  const bool has_cause = are_both_disks_lost || message.is_repeat_requested || message.is_acknowledgement_unrecorded ||
                         (message.is_acknowledgement_lost && access == InboxAccess::kAllowRepeats);
  if (!has_cause) add_violation(stream, index, "the message arrived twice");
  if (!received.is_possible_repeat) add_violation(stream, index, "a repeat was not marked");
}

void DeliveryChecker::check_order(Stream& stream, std::size_t index, const InboxMessage& received, InboxAccess access) {
  const Message& message = stream.messages[index];
  if (message.retry_number != 0 && !message.has_sender_lost_disk && !message.has_receiver_lost_disk) {
    const std::size_t previous_index = std::exchange(stream.last_retried_indexes[message.retry_number], index);
    if (index < previous_index) add_violation(stream, index, "one retry changed the order");
  }
  if (index < stream.next_index) {
    const bool may_be_late =
        message.is_retried || message.was_lost_by_sender ||
        (message.has_sender_lost_disk && (message.was_purged_by_sender || message.has_receiver_lost_disk)) ||
        (access == InboxAccess::kAllowRepeats && message.has_receiver_lost_disk && received.is_possible_repeat);
    if (!may_be_late) add_violation(stream, index, "the message arrived out of order");
    return;
  }
  const auto missing = std::span(stream.messages).first(index).subspan(stream.next_index);
  if (!message.has_sender_lost_disk && std::ranges::any_of(missing, &Message::needs_gap_mark)) {
    add_violation(stream, index, "a lost message left no mark");
  }
  if (!message.has_sender_lost_disk && std::ranges::any_of(missing, &Message::needs_any_mark)) {
    add_violation(stream, index, "a lost message was not marked as possible");
  }
  const std::size_t expired_count = std::ranges::count(missing, false, &Message::is_refused);
  if (stream.is_expired_count_exact && received.expired_count != expired_count) {
    add_violation(stream, index,
                  fmt::format("expired_count is {}, expected {}", received.expired_count, expired_count));
  }
}

void DeliveryChecker::retry_expired_messages(std::size_t stream_index) {
  Stream& stream = streams_[stream_index];
  if (!network_.get_node(stream.source).core) return;
  BulkCore& core = network_.get_core(stream.source);
  const TimePoint now = network_.get_time(stream.source);
  const MessageFilter filter{
      .peer = stream.outbox.peer, .stream = stream.outbox.stream, .state = MessageState::kExpired};
  // One batch, so that no message expires between the list and the retry.
  BulkResult<MessagePage> page;
  bool is_retried = false;
  const auto list_and_retry = [&] {
    page = core.list_messages(filter, {}, now);
    is_retried = page && !page->messages.empty() && core.retry_messages(filter, {}, now);
  };
  const bool is_committed = core.run_batch(list_and_retry, now).has_value();
  if (!page || page->messages.empty()) return;
  stream.is_expired_count_exact = false;
  // A failure leaves the messages expired, and a later call finds them.
  const std::size_t retry_number = is_committed && is_retried ? ++stream.retry_count : 0;
  for (std::size_t index = 0; index < stream.messages.size(); ++index) {
    Message& message = stream.messages[index];
    const auto info = std::ranges::find_if(
        page->messages, [&](const MessageInfo& other) { return message.confirmed_ids.contains(other.id); });
    message.is_retried |= !message.id;
    // A failed post can also have stored a message under an id that was never confirmed.
    if (info != page->messages.end() || !message.id || message.was_lost_by_sender) {
      message.append_times.push_back(network_.get_elapsed_time());
    }
    if (info == page->messages.end()) continue;
    message.is_retried = true;
    // A first copy that may have arrived keeps its earlier position.
    message.retry_number = info->may_have_arrived ? 0 : retry_number;
    message.is_repeat_requested |=
        info->may_have_arrived && (message.has_sender_lost_disk || message.has_receiver_lost_disk);
    // An old copy of the sender's disk still holds a purged message, which the receiver has skipped.
    const bool is_forgotten = (info->may_have_arrived || message.was_purged_by_sender) && message.has_sender_lost_disk;
    if (!may_have_expired(stream, message, info->is_lifetime_unverified) && !is_forgotten && !message.is_purged &&
        !message.is_damaged) {
      add_violation(stream, index, "the message expired early");
    }
  }
}

void DeliveryChecker::purge_received_message(std::size_t stream_index, std::size_t choice) {
  Stream& stream = streams_[stream_index];
  if (!network_.get_node(stream.destination).core || stream.unacknowledged_id) return;
  BulkCore& core = network_.get_core(stream.destination);
  const TimePoint now = network_.get_time(stream.destination);
  MessageFilter filter{.mailbox = Mailbox::kInbox, .peer = stream.inbox.peer, .stream = stream.inbox.stream};
  const auto page = core.list_messages(filter, {}, now);
  if (!page || page->messages.empty()) return;
  filter.id = page->messages[choice % page->messages.size()].id;
  const auto message = std::ranges::find_if(
      stream.messages, [&](const Message& other) { return other.confirmed_ids.contains(*filter.id); });
  if (message == stream.messages.end()) return;
  message->is_purged = true;
  // A failed purge may or may not have taken effect, and the counts are exact either way.
  std::ignore = core.purge_messages(filter, {}, now);
}

void DeliveryChecker::purge_posted_message(std::size_t stream_index, std::size_t choice) {
  Stream& stream = streams_[stream_index];
  if (!network_.get_node(stream.source).core) return;
  const auto page = network_.get_core(stream.source)
                        .list_messages({.peer = stream.outbox.peer, .stream = stream.outbox.stream}, {},
                                       network_.get_time(stream.source));
  if (page && !page->messages.empty()) purge_outbox_message(stream, page->messages[choice % page->messages.size()].id);
}

void DeliveryChecker::purge_outbox_message(Stream& stream, MessageId id) {
  for (Message& message : stream.messages) {
    // An unconfirmed post may have any id.
    message.is_purged_by_sender |= message.confirmed_ids.contains(id) || !message.id;
    message.was_purged_by_sender |= message.is_purged_by_sender;
    message.is_retried |= !message.id;
  }
  stream.is_expired_count_exact = false;
  std::ignore = network_.get_core(stream.source)
                    .purge_messages({.peer = stream.outbox.peer, .stream = stream.outbox.stream, .id = id}, {},
                                    network_.get_time(stream.source));
}

// As the manual advises, a damaged message is purged and posted again.
void DeliveryChecker::replace_damaged_messages(std::size_t stream_index) {
  Stream& stream = streams_[stream_index];
  if (std::ranges::none_of(stream.messages, &Message::is_damaged)) return;
  const auto page =
      network_.get_core(stream.source)
          .list_messages({.peer = stream.outbox.peer, .stream = stream.outbox.stream, .state = MessageState::kExpired},
                         {}, network_.get_time(stream.source));
  for (const MessageInfo& info : page.value_or(MessagePage{}).messages) {
    if (!info.is_damaged) continue;
    purge_outbox_message(stream, info.id);
    for (std::size_t index = 0; index < stream.messages.size(); ++index) {
      if (!stream.messages[index].confirmed_ids.contains(info.id)) continue;
      if (!stream.messages[index].is_damaged) add_violation(stream, index, "an intact message was reported as damaged");
      repeat_post(stream_index, index, false);
    }
  }
}

void DeliveryChecker::damage_payload(std::size_t stream_index, std::size_t choice) {
  constexpr std::size_t kPrefixBytes = 24;
  Stream& stream = streams_[stream_index];
  if (stream.messages.empty()) return;
  const std::size_t index = stream.messages.size() - 1 - choice / 2 % std::min<std::size_t>(stream.messages.size(), 4);
  if (stream.messages[index].size < kPrefixBytes) return;
  const Bytes prefix = make_message(index, kPrefixBytes);
  const std::size_t node = choice % 2 == 0 ? stream.source : stream.destination;
  network_.stop_node(node);
  MemoryVolume::Image disk = network_.get_node(node).volume.take_image();
  for (const char* name : {kDatabaseName, kPayloadFileName}) {
    const auto match = std::ranges::search(disk.files[name], prefix);
    if (match.empty()) continue;
    match.back() ^= 1 << choice / 8 % 8;
    network_.get_node(node).volume.restore_image(disk);
    // The messages of all streams with this index have the same prefix.
    for (Stream& other : streams_) {
      if (other.source != node && other.destination != node) continue;
      other.has_lost_disk = true;
      if (index >= other.messages.size()) continue;
      other.messages[index].is_damaged = true;
      other.is_expired_count_exact = false;
    }
    return;
  }
}

void DeliveryChecker::rename_node(std::size_t node, const std::string& name) {
  network_.get_node(node).name = name;
  for (Stream& stream : streams_) {
    if (stream.source == node) stream.inbox.peer = name;
    if (stream.destination == node) stream.outbox.peer = name;
  }
  for (std::size_t other = 0; other < network_.get_node_count(); ++other) {
    network_.update_settings(other, network_.get_node(other).settings);
  }
}

void DeliveryChecker::check_states(std::size_t stream_index) {
  Stream& stream = streams_[stream_index];
  if (!network_.get_node(stream.source).core) return;
  for (std::size_t index = 0; index < stream.messages.size(); ++index) {
    Message& message = stream.messages[index];
    if (!message.id || message.is_reported_acknowledged) continue;
    const auto info =
        network_.get_core(stream.source).get_message_info(stream.outbox, *message.id, network_.get_time(stream.source));
    if (!info && info.error().code != BulkErrorCode::kNotFound) return;
    if (!info && !message.is_lost_by_sender && !message.is_purged_by_sender) {
      add_violation(stream, index, "the sender has no record of the message");
    }
    if (info && info->state == MessageState::kExpired && !info->may_have_arrived && message.received_id &&
        !message.has_sender_lost_disk) {
      add_violation(stream, index, "a message that was read was reported as not arrived");
    }
    if (info && info->is_lifetime_unverified && !stream.has_lost_disk && !has_sender_rebooted(stream, message)) {
      add_violation(stream, index, "a lifetime was marked as unverified without a reboot");
    }
    message.is_reported_acknowledged = info && info->is_acknowledged;
    if (message.is_reported_acknowledged && !message.received_id) {
      add_violation(stream, index, "an unread message was reported as acknowledged");
    }
  }
}

void DeliveryChecker::record_snapshot(std::size_t node) {
  for (std::size_t source = 0; source < network_.get_node_count(); ++source) {
    snapshot_arrival_times_[{node, source}] = network_.get_channel(source, node).recorder.get_arrival_times();
  }
  for (Stream& stream : streams_) {
    if (stream.destination == node) stream.snapshot_known_wipe_numbers = stream.known_wipe_numbers;
    if (stream.source != node) continue;
    stream.snapshot_wipe_number = stream.sender_store.wipe_number;
    for (Message& message : stream.messages) {
      message.is_in_snapshot = message.id && !message.is_lost_by_sender && !message.is_purged_by_sender;
    }
  }
}

void DeliveryChecker::record_disk_loss(std::size_t node, bool is_wiped, bool is_detectable) {
  for (std::size_t source = 0; source < network_.get_node_count(); ++source) {
    network_.get_channel(source, node).recorder.get_arrival_times() =
        is_wiped ? ArrivalRecorder::ArrivalTimes{} : snapshot_arrival_times_[{node, source}];
  }
  for (Stream& stream : streams_) {
    if (stream.source == node) {
      stream.sender_store = {is_wiped ? ++wipe_count_ : is_detectable ? stream.snapshot_wipe_number : 0, is_detectable};
    } else if (stream.destination == node) {
      stream.known_wipe_numbers = is_wiped ? std::set<std::size_t>{} : stream.snapshot_known_wipe_numbers;
    }
    stream.is_expired_count_exact &= stream.source != node && stream.destination != node;
    stream.has_lost_disk |= stream.source == node || stream.destination == node;
    const bool has_evidence =
        is_detectable || std::ranges::any_of(stream.messages, [](const Message& message) {
          return message.received_id && !message.has_receiver_lost_disk && !message.has_sender_lost_disk;
        });
    for (Message& message : stream.messages) {
      message.needs_gap_mark &= stream.destination != node;
      if (stream.source == node) {
        const bool is_missing = message.id && !message.is_lost_by_sender && !message.received_id &&
                                (is_wiped || !message.is_in_snapshot) && !message.is_purged_by_sender;
        message.needs_gap_mark = has_evidence && is_missing;
        message.needs_any_mark |= is_missing;
        message.needs_history_mark |=
            message.received_id == message.id && !message.is_lost_by_sender && (is_wiped || !message.is_in_snapshot);
        message.has_sender_lost_disk = true;
        message.is_lost_by_sender |= is_wiped || !message.is_in_snapshot;
        message.was_lost_by_sender |= message.is_lost_by_sender;
        message.is_reported_acknowledged = false;
      }
      if (stream.destination != node) continue;
      message.has_receiver_lost_disk = true;
      message.is_acknowledgement_lost = message.received_id.has_value();
      message.is_acknowledgement_unrecorded = message.is_acknowledgement_lost && !message.is_reported_acknowledged;
    }
    // The reader's position is that of the last acknowledgement that a disk still records.
    while (stream.destination == node && stream.next_index > 0 &&
           !stream.messages[stream.next_index - 1].is_reported_acknowledged) {
      --stream.next_index;
    }
  }
}

void DeliveryChecker::record_clock_jump(std::size_t node, Duration jump) {
  for (Stream& stream : streams_) {
    if (stream.source != node) continue;
    stream.clock_advance += std::max(jump, Duration{});
    stream.clock_setback += std::max(-jump, Duration{});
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
      replace_damaged_messages(index);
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
      if (message.id && !message.received_id && !message.is_lost_by_sender && !message.is_purged_by_sender) {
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
