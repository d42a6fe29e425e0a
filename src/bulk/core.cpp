#include "bulk/core.hpp"

#include "bulk/admission.hpp"
#include "bulk/disk_check.hpp"
#include "bulk/open_schedule.hpp"
#include "bulk/operations.hpp"
#include "bulk/stop_record.hpp"
#include "bulk/store_repair.hpp"

namespace kestrel {

// Opens the store, runs its steps, and recovers from its errors.
class BulkCore::Driver {
 public:
  Driver(const BulkSettings& settings, std::vector<BulkPeer> peers, Volume& volume, RandomSource& random,
         BulkEnvironment environment)
      : settings_(settings),
        peers_(std::move(peers)),
        volume_(volume),
        random_(random),
        environment_(std::move(environment)),
        buffers_(environment_.notify_timeout_changed),
        schedule_(volume),
        responder_(buffers_, environment_),
        retained_state_{.commit_number = environment_.commit_number} {
    status_.max_bytes = settings.max_bytes;
    update_post_names();
  }

  ChannelBuffers& get_buffers() { return buffers_; }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(store_        ? store_->get_next_timeout()
                    : is_failing_ ? buffers_.get_next_timeout()
                                  : kNever,
                    is_writable() ? kNever : schedule_.get_next_timeout());
  }

  void update_settings(const BulkSettings& settings, const std::vector<BulkPeer>& peers, TimePoint now) {
    std::set<PeerId> ids;
    for (const BulkPeer& peer : peers) ids.insert(peer.id);
    for (const BulkPeer& peer : peers_) {
      if (!ids.contains(peer.id)) buffers_.remove_channel(peer.id);
    }
    settings_ = settings;
    peers_ = peers;
    bool is_renamed = false;
    try {
      is_renamed = store_ && !store_->set_peers(peers_);
    } catch (const StoreError& error) {
      handle_write_error(error, now);
    }
    if (is_renamed) {
      close_store(now);
      schedule_.request_attempt();
    }
    const std::lock_guard lock(status_mutex_);
    status_.max_bytes = settings.max_bytes;
    update_post_names();
    if (!is_renamed) return;
    status_.is_available = false;
    peer_statuses_.clear();
  }

  void flush_log() {
    try {
      if (!is_writable()) return;
      Store& store = store_->get_context().store;
      store.flush_log();
      save_stop_record(volume_, store.load_header().value_or(StoreHeader{}));
      allocate_empty_log(volume_);
    } catch (const StoreError& error) {
      handle_write_error(error, store_->get_context().now);
    }
  }

  [[nodiscard]] BulkStatus get_status() const {
    const std::lock_guard lock(status_mutex_);
    BulkStatus status = status_;
    status.posts = post_names_;
    status.is_role_enabled = !post_names_.empty() || expects_posts_;
    for (const auto& [name, peer] : peer_statuses_) status.peers.push_back(peer);
    return status;
  }

  BulkResult<> run_batch(const std::function<void()>& operations, TimePoint now) {
    if (is_in_batch_) {
      operations();
      return {};
    }
    retained_state_.wall_time = environment_.read_wall_time();
    const bool is_committed = (is_writable() || schedule_.check_timeout(now)) && run_writing_step(operations, now);
    if (!is_writable() && !schedule_.check_timeout(now)) run_read_only_step(now);
    if (is_committed) return {};
    return tl::unexpected(error_);
  }

  // `operation` takes the OpenStore and `arguments`, and returns a BulkResult.
  template <typename Operation, typename... Arguments>
  auto run_operation(TimePoint now, Operation operation, const Arguments&... arguments) {
    using OperationResult = std::invoke_result_t<Operation, OpenStore&, const Arguments&...>;
    std::optional<OperationResult> result;
    const BulkResult<> commit = run_batch([&] { result = operation(*store_, arguments...); }, now);
    return commit ? std::move(*result) : OperationResult(tl::unexpected(commit.error()));
  }

 private:
  [[nodiscard]] bool is_writable() const { return store_ && !store_->get_context().is_read_only; }

  void update_post_names() {
    expects_posts_ = settings_.expects_posts;
    post_names_.clear();
    for (const BulkPeer& peer : peers_) {
      if (peer.is_post) post_names_.push_back(peer.name);
    }
  }

  // Returns whether it committed.
  bool run_writing_step(const std::function<void()>& operations, TimePoint now) {
    BulkCounters committed_counters = counters_;
    bool is_committed = false;
    try {
      if (!is_writable()) {
        can_open_read_only_ = false;
        close_store(now);
        schedule_.record_attempt(now);
        prepare_volume();
        repair_damage();
        committed_counters = counters_;
        if (std::exchange(is_reserve_needed_, false)) spend_reserve(volume_);
        open_store(StoreAccess::kReadWrite, now);
        allocate_stop_record(volume_);
      }
      store_->begin_step(now);
      is_in_batch_ = true;
      operations();
      is_in_batch_ = false;
      store_->commit_step();
      is_committed = true;
      committed_counters = counters_;
      schedule_.record_commit();
      has_spent_reserve_ = false;
      publish_status(store_->publish_step());
      if (std::exchange(is_failing_, false)) environment_.log_event("the store is available again");
    } catch (const StoreError& error) {
      is_in_batch_ = false;
      counters_ = committed_counters;
      handle_write_error(error, now);
    }
    return is_committed;
  }

  void run_read_only_step(TimePoint now) {
    try {
      if (std::exchange(can_open_read_only_, false)) {
        prepare_volume();
        open_store(StoreAccess::kReadOnly, now);
      }
      if (store_ && store_->get_next_timeout() <= now) {
        store_->begin_step(now);
        store_->commit_step();
        publish_status(store_->publish_step());
        schedule_.record_activity(now);
      }
    } catch (const StoreError&) {
      // The error of the write remains the one that clients get.
      close_store(now);
    }
    if (store_) return;
    schedule_.record_closed_store();
    if (buffers_.get_next_timeout() > now) return;
    has_answered_from_memory_ = true;
    responder_.answer_peers(peers_, retained_state_.watermarks, now);
  }

  void prepare_volume() {
    volume_.prepare_directory();
    // An attempt that fails can change the files.
    if (retained_state_.stop_record == 0) retained_state_.stop_record = load_stop_record(volume_);
    finish_repair(volume_);
    volume_.reload_log();
  }

  void repair_damage() {
    if (schedule_.take_disk_check()) {
      if (const std::size_t block_count = erase_unreadable_blocks(volume_); block_count > 0) {
        environment_.log_event(fmt::format("{} blocks of the store stayed unreadable, and were erased", block_count));
        is_repair_due_ = true;
      }
    }
    is_repair_due_ |= salvage_log(volume_, [&] { return lacks_confirmed_commit(); });
    if (!is_repair_due_) return;
    const std::string result = repair_store(volume_);
    is_repair_due_ = false;
    ++counters_.corrupt_store_count;
    environment_.log_event(result);
    const std::lock_guard lock(status_mutex_);
    status_.last_error = result;
  }

  bool lacks_confirmed_commit() {
    if (!retained_state_.commit_number || is_repair_due_) return false;
    std::optional<StoreHeader> header;
    try_reading([&] { header = Store(volume_, StoreAccess::kReadOnly).load_header(); });
    return header && header->boot_id == environment_.boot_id && header->commit_number < retained_state_.commit_number;
  }

  void open_store(StoreAccess access, TimePoint now) {
    store_ = std::make_unique<OpenStore>(volume_, buffers_, environment_, settings_, random_, counters_,
                                         retained_state_, access, peers_, now);
    if (std::exchange(has_answered_from_memory_, false)) reset_sessions(now);
  }

  void close_store(TimePoint now) {
    if (store_) reset_sessions(now);
    store_.reset();
  }

  void reset_sessions(TimePoint now) {
    for (const BulkPeer& peer : peers_) {
      buffers_.reset_session(peer.id, buffers_.get_snapshot(peer.id, now).session, now);
    }
  }

  void handle_write_error(const StoreError& error, TimePoint now) {
    const bool was_open = store_ != nullptr;
    close_store(now);
    ++counters_.store_error_count;
    can_open_read_only_ = true;
    if (error.get_failure() == StoreFailure::kUnreadable) schedule_.record_read_error(now);
    is_repair_due_ |= error.get_failure() == StoreFailure::kCorrupt;
    const std::string message = fmt::format("the store {} failed: {}", volume_.get_path(kDatabaseName), error.what());
    const bool is_disk_full = error.get_failure() == StoreFailure::kDiskFull;
    if (is_disk_full) {
      schedule_.record_full_disk(now);
      // A second failure in a row gets no immediate attempt, since the reserve did not help.
      is_reserve_needed_ = was_open && volume_.get_reserve_bytes() > 0;
      if (!is_reserve_needed_) volume_.release_reserve();
      if (is_reserve_needed_ && !std::exchange(has_spent_reserve_, true)) schedule_.request_attempt();
    } else {
      schedule_.record_other_error(now);
    }
    if (!std::exchange(is_failing_, true) || message != error_.message) environment_.log_event(message);
    error_ = {is_disk_full ? BulkErrorCode::kStorageFull : BulkErrorCode::kUnavailable, message};

    const std::lock_guard lock(status_mutex_);
    status_ = {.is_disk_full = is_disk_full,
               .last_error = message,
               .max_bytes = settings_.max_bytes,
               .lost_count = status_.lost_count,
               .counters = counters_};
    peer_statuses_.clear();
  }

  void publish_status(const std::vector<BulkPeerStatus>& changed_peers) {
    const StoreContext& context = store_->get_context();
    const std::lock_guard lock(status_mutex_);
    status_.is_available = !context.is_read_only;
    if (!context.is_read_only) status_.is_disk_full = get_outbox_disk_bytes(context) < kMaxMessageCost;
    status_.lost_count = context.lost_count;
    status_.used_bytes = context.get_used_bytes();
    status_.outbox_fill_ratio = get_outbox_fill_ratio(context);
    status_.usage = context.usage;
    status_.counters = counters_;
    for (const BulkPeerStatus& peer : changed_peers) {
      const std::string key(peer.is_role ? kRoleStorageName : peer.name);
      if (count_messages(peer.usage) > 0) {
        peer_statuses_[key] = peer;
      } else {
        peer_statuses_.erase(key);
      }
    }
  }

  BulkSettings settings_;
  std::vector<BulkPeer> peers_;
  Volume& volume_;
  RandomSource& random_;
  BulkEnvironment environment_;
  ChannelBuffers buffers_;
  BulkCounters counters_;
  OpenSchedule schedule_;
  WatermarkResponder responder_;
  RetainedState retained_state_;

  std::unique_ptr<OpenStore> store_;
  bool is_in_batch_ = false;
  bool is_failing_ = false;
  BulkError error_;
  bool can_open_read_only_ = false;  // Once after each failed write.
  bool is_repair_due_ = false;
  bool is_reserve_needed_ = false;
  bool has_spent_reserve_ = false;         // Since the last commit.
  bool has_answered_from_memory_ = false;  // In the current sessions.

  mutable std::mutex status_mutex_;
  BulkStatus status_;
  std::map<std::string, BulkPeerStatus> peer_statuses_;
  std::vector<std::string> post_names_;
  bool expects_posts_ = false;
};

BulkCore::BulkCore(const BulkSettings& settings, const std::vector<BulkPeer>& peers, Volume& volume,
                   RandomSource& random, BulkEnvironment environment)
    : driver_(std::make_unique<Driver>(settings, peers, volume, random, std::move(environment))) {}

BulkCore::~BulkCore() = default;

ChannelHandler& BulkCore::get_channel_handler() { return driver_->get_buffers(); }

void BulkCore::update_settings(const BulkSettings& settings, const std::vector<BulkPeer>& peers, TimePoint now) {
  driver_->update_settings(settings, peers, now);
  process_timeouts(now);
}

BulkStatus BulkCore::get_status() const { return driver_->get_status(); }

// The driver has logged a failure, and no caller waits for this step.
void BulkCore::process_timeouts(TimePoint now) {
  if (get_next_timeout() <= now) std::ignore = driver_->run_batch([] {}, now);
}

void BulkCore::flush_log() { driver_->flush_log(); }

TimePoint BulkCore::get_next_timeout() const { return driver_->get_next_timeout(); }

BulkResult<> BulkCore::run_batch(const std::function<void()>& operations, TimePoint now) {
  return driver_->run_batch(operations, now);
}

BulkResult<PostReceipt> BulkCore::post_message(const StreamAddress& address, ByteView payload,
                                               std::string_view idempotency_key, TimePoint now) {
  return driver_->run_operation(now, bulk_operations::post_message, address, payload, idempotency_key);
}

BulkResult<bool> BulkCore::is_measuring_rate(const std::string& peer, TimePoint now) {
  return driver_->run_operation(now, bulk_operations::is_measuring_rate, peer, false);
}

BulkResult<bool> BulkCore::must_defer_post(const std::string& peer, TimePoint now) {
  return driver_->run_operation(now, bulk_operations::is_measuring_rate, peer, true);
}

BulkResult<MessageInfo> BulkCore::get_message_info(const StreamAddress& address, MessageId id, TimePoint now) {
  return driver_->run_operation(now, bulk_operations::get_message_info, address, id);
}

BulkResult<std::optional<InboxMessage>> BulkCore::read_inbox(const StreamAddress& address, TimePoint now,
                                                             std::size_t max_size, InboxAccess access) {
  return driver_->run_operation(now, bulk_operations::read_inbox, address, max_size, access);
}

BulkResult<> BulkCore::acknowledge_message(const StreamAddress& address, MessageId id, TimePoint now) {
  return driver_->run_operation(now, bulk_operations::acknowledge_message, address, id);
}

BulkResult<std::vector<BulkStreamStatus>> BulkCore::list_streams(const std::string& peer, TimePoint now) {
  return driver_->run_operation(now, bulk_operations::list_streams, peer);
}

BulkResult<MessagePage> BulkCore::list_messages(const MessageFilter& filter, ScanCursor cursor, TimePoint now) {
  return driver_->run_operation(now, bulk_operations::list_messages, filter, cursor);
}

BulkResult<ScanProgress> BulkCore::retry_messages(const MessageFilter& filter, ScanCursor cursor, TimePoint now) {
  return driver_->run_operation(now, bulk_operations::retry_messages, filter, cursor);
}

BulkResult<ScanProgress> BulkCore::purge_messages(const MessageFilter& filter, ScanCursor cursor, TimePoint now) {
  return driver_->run_operation(now, bulk_operations::purge_messages, filter, cursor);
}

BulkResult<std::uint64_t> BulkCore::redirect_messages(const std::string& source_peer, const std::string& target_peer,
                                                      TimePoint now) {
  return driver_->run_operation(now, bulk_operations::redirect_messages, source_peer, target_peer);
}

}  // namespace kestrel
