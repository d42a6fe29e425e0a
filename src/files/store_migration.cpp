#include "files/store_migration.hpp"

namespace kestrel {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr Duration kStopCheckInterval = 100ms;

bool is_old_stream(std::string_view name, std::string_view prefix) {
  if (!name.starts_with(prefix)) return false;
  for (unsigned number = 0; number < kOldStreamCount; ++number) {
    if (name.substr(prefix.size()) == std::to_string(number)) return true;
  }
  return false;
}

bool is_file_stream(std::string_view name) {
  return is_old_stream(name, kOldRequestStreamPrefix) || is_old_stream(name, kOldReplyStreamPrefix);
}

}  // namespace

void apply_stored_request(FileReceiver& receiver, StoredRequest request) {
  const Result<Bytes> body = unpack_version_1_body(std::move(request.payload));
  std::vector<FileRecord> records = body.and_then(decode_version_1_request).value_or(FileRequest{}).records;
  // A discard could delete what a current command continues.
  std::erase_if(records, [](const FileRecord& record) {
    return record.type == RecordType::kQuery || record.type == RecordType::kDiscard;
  });
  receiver.apply_records(request.peer, records);
}

StoreMigration::StoreMigration(BulkService& bulk, RequestHandler handle_request)
    : bulk_(bulk),
      handle_request_(std::move(handle_request)),
      thread_(start_worker_thread("kestrel-migrate", loop_, std::bind_front(&StoreMigration::run_step, this))) {}

void StoreMigration::handle_readable_stream(const StreamAddress& address) {
  if (is_file_stream(address.stream)) loop_.post_task([this] { is_finished_ = false; });
}

TimePoint StoreMigration::run_step(const std::stop_token& stop_token) {
  if (is_finished_) return kNever;
  const auto streams = bulk_.list_streams();
  is_finished_ = streams.has_value();
  for (const BulkStreamStatus& status : streams.value_or(std::vector<BulkStreamStatus>{})) {
    if (is_file_stream(status.stream) && !migrate_stream(status, stop_token).value_or(false)) is_finished_ = false;
  }
  return is_finished_ ? kNever : read_clock() + kRetryInterval;
}

BulkResult<bool> StoreMigration::migrate_stream(const BulkStreamStatus& status, const std::stop_token& stop_token) {
  const auto purge_messages = [&](Mailbox mailbox, std::optional<MessageState> state) {
    return bulk_.purge_messages({.mailbox = mailbox, .peer = status.peer, .stream = status.stream, .state = state})
        .map([](std::uint64_t) {});
  };
  // The outbox directory still has its files, and sends them under ids that its old requests do not determine.
  if (is_old_stream(status.stream, kOldReplyStreamPrefix) || status.stream.ends_with(".0")) {
    return purge_messages(Mailbox::kOutbox, {}).and_then([&] { return purge_messages(Mailbox::kInbox, {}); }).map([] {
      return true;
    });
  }
  // Nobody retries an expired request: the sender of its file starts again.
  BulkResult<> result =
      status.usage.expired.count > 0 ? purge_messages(Mailbox::kOutbox, MessageState::kExpired) : BulkResult<>();
  if (result && status.usage.inbox.count > 0) result = apply_requests({status.peer, status.stream}, stop_token);
  if (!result && result.error().code == BulkErrorCode::kUnknownPeer) result = purge_messages(Mailbox::kInbox, {});
  return result.map([&] { return status.usage.stored.count == 0; });
}

BulkResult<> StoreMigration::apply_requests(const StreamAddress& address, const std::stop_token& stop_token) {
  while (true) {
    auto message = bulk_.read_inbox(address, {}, kMaxMessageBytes, InboxAccess::kAllowRepeats);
    if (!message || !*message) return message.map([](const auto&) {});
    const std::future<void> completion = handle_request_({address.peer, std::move((*message)->payload)});
    while (completion.wait_for(kStopCheckInterval) != std::future_status::ready && !stop_token.stop_requested()) {
    }
    if (stop_token.stop_requested()) throw OperationStopped();
    if (BulkResult<> result = bulk_.acknowledge_message(address, (*message)->id); !result) return result;
  }
}

}  // namespace kestrel
