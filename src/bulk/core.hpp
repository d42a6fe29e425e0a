// The bulk store and transfer protocol of one node. It starts no thread and reads no clock, so the daemon and the
// simulator run the same code.
//
// A driver gives get_channel_handler to the engine, and calls process_timeouts whenever get_next_timeout is due. Any
// call to the core or to its channel handler can change that time.
#pragma once

#include <functional>
#include <memory>

#include "base/random.hpp"
#include "bulk/channel.hpp"
#include "bulk/message.hpp"
#include "bulk/settings.hpp"
#include "bulk/status.hpp"
#include "bulk/volume.hpp"

namespace kestrel {

// No callback may call the core.
struct BulkEnvironment {
  // Names the host's boot. While it is unchanged, `now` continues from one core to the next.
  std::string boot_id;
  // Returns the time since 1970. It measures only the time that passes between boots.
  std::function<Duration()> read_wall_time = [] { return Duration{}; };
  bool has_real_time_clock = true;
  // The number that save_commit_number last got during this boot. It must not be kept on the store's disk. Without it,
  // each inbox stays closed until its peer answers.
  std::optional<std::uint64_t> commit_number;
  std::function<void(std::uint64_t)> save_commit_number = [](std::uint64_t) {};
  // The last sequence number that was saved for `tag` during this boot, if it is still known. An earlier one must never
  // be returned. Without it, every message from before a restart may have been sent.
  std::function<std::optional<std::uint64_t>(std::uint64_t tag)> load_sent_sequence = [](std::uint64_t) {
    return std::nullopt;
  };
  std::function<void(std::uint64_t tag, std::uint64_t sequence)> save_sent_sequence = [](std::uint64_t, std::uint64_t) {
  };

  // The driver must call Engine::notify_channel_readable. Never called from within the channel handler.
  std::function<void(PeerId)> notify_channel_readable = [](PeerId) {};
  // The stream has a message to read.
  std::function<void(const StreamAddress&)> notify_inbox_readable = [](const StreamAddress&) {};
  // The channel handler made get_next_timeout earlier. Called on the engine's thread.
  std::function<void()> notify_timeout_changed = [] {};
  std::function<void(std::string_view)> log_event = [](std::string_view) {};
};

// The progress of a retry or a purge, which handles one page of messages in each call.
struct ScanProgress {
  std::uint64_t message_count = 0;
  std::optional<ScanCursor> next;
};

// BulkService documents the operations. Each commits before it returns, unless it runs inside run_batch. The channel
// handler and get_status may be used from other threads; all other calls come from one thread.
class BulkCore {
 public:
  // `volume` and `random` must outlive the core. The first operation or timeout opens the store.
  BulkCore(const BulkSettings& settings, const std::vector<BulkPeer>& peers, Volume& volume, RandomSource& random,
           BulkEnvironment environment);
  ~BulkCore();

  ChannelHandler& get_channel_handler();
  void update_settings(const BulkSettings& settings, const std::vector<BulkPeer>& peers, TimePoint now);
  [[nodiscard]] BulkStatus get_status() const;

  void process_timeouts(TimePoint now);
  // Before a clean stop: empties the log, in whose last commit damage cannot be told from a power loss, and saves
  // the stop record.
  void flush_log();
  // May be in the past.
  [[nodiscard]] TimePoint get_next_timeout() const;

  // Runs `operations` and the pending work in one transaction. If it fails, their results are void.
  BulkResult<> run_batch(const std::function<void()>& operations, TimePoint now);

  BulkResult<PostReceipt> post_message(const StreamAddress& address, ByteView payload, std::string_view idempotency_key,
                                       TimePoint now);
  // Whether the peer has a large backlog whose rate will be known shortly. Admission cannot judge a post until then, so
  // the caller should wait before it makes another.
  BulkResult<bool> is_measuring_rate(const std::string& peer, TimePoint now);
  // The same, but also while the output queue waits for its refill, when parallel posts would all be admitted.
  BulkResult<bool> must_defer_post(const std::string& peer, TimePoint now);
  BulkResult<MessageInfo> get_message_info(const StreamAddress& address, MessageId id, TimePoint now);
  BulkResult<std::optional<InboxMessage>> read_inbox(const StreamAddress& address, TimePoint now,
                                                     std::size_t max_size = kMaxMessageBytes,
                                                     InboxAccess access = InboxAccess::kAfterCatchUp);
  BulkResult<> acknowledge_message(const StreamAddress& address, MessageId id, TimePoint now);

  BulkResult<std::vector<BulkStreamStatus>> list_streams(const std::string& peer, TimePoint now);
  BulkResult<MessagePage> list_messages(const MessageFilter& filter, ScanCursor cursor, TimePoint now);
  BulkResult<ScanProgress> retry_messages(const MessageFilter& filter, ScanCursor cursor, TimePoint now);
  BulkResult<ScanProgress> purge_messages(const MessageFilter& filter, ScanCursor cursor, TimePoint now);
  BulkResult<std::uint64_t> redirect_messages(const std::string& source_peer, const std::string& target_peer,
                                              TimePoint now);

 private:
  class Driver;
  std::unique_ptr<Driver> driver_;
};

}  // namespace kestrel
