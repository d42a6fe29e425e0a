#include "files/store_migration.hpp"

namespace kestrel {
namespace {

constexpr Duration kRetryInterval = 10s;

bool is_file_stream(std::string_view name) {
  return name.starts_with("kestrel.files.") || name.starts_with("kestrel.file-replies.");
}

}  // namespace

StoreMigration::StoreMigration(BulkService& bulk)
    : bulk_(bulk),
      thread_(start_worker_thread("kestrel-migrate", loop_, [this](const std::stop_token&) { return run_step(); })) {}

void StoreMigration::handle_readable_stream(const StreamAddress& address) {
  if (is_file_stream(address.stream)) loop_.post_task([this] { is_finished_ = false; });
}

TimePoint StoreMigration::run_step() {
  is_finished_ = is_finished_ || purge_file_streams();
  return is_finished_ ? kNever : read_clock() + kRetryInterval;
}

BulkResult<> StoreMigration::purge_file_streams() {
  const auto streams = bulk_.list_streams();
  if (!streams) return tl::unexpected(streams.error());
  for (const BulkStreamStatus& status : *streams) {
    if (!is_file_stream(status.stream)) continue;
    for (const Mailbox mailbox : {Mailbox::kOutbox, Mailbox::kInbox}) {
      const auto count = bulk_.purge_messages({.mailbox = mailbox, .peer = status.peer, .stream = status.stream});
      if (!count) return tl::unexpected(count.error());
    }
  }
  return {};
}

}  // namespace kestrel
