// The daemon's entry point to bulk transfer: a BulkCore on a thread of its own.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "base/random.hpp"
#include "base/result.hpp"
#include "bulk/channel.hpp"
#include "bulk/message.hpp"
#include "bulk/settings.hpp"
#include "bulk/status.hpp"

namespace kestrel {

struct BulkServiceOptions {
  std::filesystem::path directory;  // Holds only the store, as STATE_DIRECTORY/bulk does. Created if it is missing.
  // On a file system that a reboot erases. Without it, each inbox stays closed after a restart until its peer answers.
  std::filesystem::path commit_counter_path;
  BulkSettings settings;
  std::vector<BulkPeer> peers;
  std::shared_ptr<RandomSource> random;  // Used on the store's thread.

  // The callbacks run on the store's thread. They must not block or call the service.

  // The driver must arrange a call of Engine::notify_channel_readable on the engine's thread.
  std::function<void(PeerId)> notify_channel_readable = [](PeerId) {};
  std::function<void(std::string_view)> log_event = [](std::string_view) {};
  // The clock that the engine is given. It must count from the host's boot. Called on any thread.
  std::function<TimePoint()> read_monotonic_time = [] {
    return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
  };
};

// Every method is thread-safe. Those that return a BulkResult wait for the disk, so the engine's thread must not call
// them. Concurrent calls share one commit.
class BulkService {
 public:
  // Fails only if another process has locked the store. After any other failure the service runs, its operations
  // return errors, and it keeps trying to open the store. The thread inherits the caller's scheduling
  // policy and signal mask.
  static Result<std::unique_ptr<BulkService>> start(BulkServiceOptions options);
  ~BulkService();

  // Completes the queued calls and ends the thread. Readers that are waiting, and later calls, return kUnavailable.
  void stop();

  // For the engine. Its methods never wait for the disk.
  ChannelHandler& get_channel_handler();

  // Does not wait. Takes effect before any later operation. The messages of a removed peer stay until purged.
  void update_settings(const BulkSettings& settings, std::vector<BulkPeer> peers);

  // Does not wait for the disk.
  [[nodiscard]] BulkStatus get_status() const;

  // Returns after the message is on stable storage. An empty `idempotency_key` is no key. A repeated key with
  // another payload fails with kKeyConflict. The return waits for up to 3 s while the rate of a large backlog is
  // unknown.
  BulkResult<PostReceipt> post_message(const StreamAddress& address, ByteView payload,
                                       std::string_view idempotency_key = {});
  BulkResult<MessageInfo> get_message_info(const StreamAddress& address, MessageId id);

  // Returns the oldest unacknowledged message, or nothing if none arrives within `timeout`. Fails with kTooLarge
  // if that message exceeds `max_size`. An inbox that has not caught up with its peer reads as empty, unless `access`
  // allows repeats.
  BulkResult<std::optional<InboxMessage>> read_inbox(const StreamAddress& address, Duration timeout,
                                                     std::size_t max_size = kMaxMessageBytes,
                                                     InboxAccess access = InboxAccess::kAfterCatchUp);
  // Returns after the acknowledgement is on stable storage. Succeeds if the inbox has no message `id`.
  BulkResult<> acknowledge_message(const StreamAddress& address, MessageId id);

  // For a reader of many peers. `listener` runs on the store's thread, and must not block or call the service. It is
  // called for each stream that is readable now, and then whenever a stream receives messages. An empty function
  // removes it; the earlier listener is not called after this method returns.
  void set_inbox_listener(std::function<void(const StreamAddress&)> listener);

  // The streams that hold messages. An empty `peer` matches all.
  BulkResult<std::vector<BulkStreamStatus>> list_streams(const std::string& peer = {});
  // Returns up to 1,024 messages. Those of one stream are in order.
  BulkResult<MessagePage> list_messages(const MessageFilter& filter, ScanCursor cursor = {});

  // Appends the expired messages that match to their streams again, in posting order, each with its original id and a
  // new lifetime, and returns their number. A message whose expiry the peer has not confirmed waits for the peer.
  BulkResult<std::uint64_t> retry_messages(const MessageFilter& filter);
  // Deletes the messages that match, and returns their number. Set `filter.state` to kExpired to spare the others.
  BulkResult<std::uint64_t> purge_messages(const MessageFilter& filter);
  // In one commit, gives the outbox of `source_peer`, which must not be configured, to `target_peer`. The messages keep
  // their ids, keys, order and lifetimes. Returns their number.
  BulkResult<std::uint64_t> redirect_messages(const std::string& source_peer, const std::string& target_peer);

 private:
  class Worker;
  explicit BulkService(std::unique_ptr<Worker> worker);

  std::unique_ptr<Worker> worker_;
};

}  // namespace kestrel
