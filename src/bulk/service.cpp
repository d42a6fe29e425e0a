#include "bulk/service.hpp"

#include <pthread.h>
#include <unistd.h>

#include <condition_variable>
#include <future>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "bulk/boot_id.hpp"
#include "bulk/commit_counter.hpp"
#include "bulk/core.hpp"
#include "bulk/disk_volume.hpp"
#include "bulk/realtime_sync.hpp"

namespace kestrel {
namespace {

// Bounds each wait, so that adding it to a clock reading cannot overflow.
constexpr Duration kMaxWaitTime = 24h;
constexpr Duration kRatePollInterval = 10ms;
constexpr std::size_t kMinDeferredPostBytes = 16'384;
// While one step takes longer than this, the status reports the store as unavailable.
constexpr Duration kStallTime = 5s;

tl::unexpected<BulkError> make_stopped_error() {
  return tl::unexpected(BulkError{BulkErrorCode::kUnavailable, "the daemon is stopping"});
}

}  // namespace

class BulkService::Worker {
 public:
  Worker(BulkServiceOptions options, std::unique_ptr<DiskVolume> volume)
      : options_(std::move(options)),
        volume_(std::move(volume)),
        commit_counter_(options_.commit_counter_path, read_boot_id()),
        core_(options_.settings, options_.peers, *volume_, *options_.random, make_environment()),
        thread_([this] { run_loop(); }) {}

  ~Worker() { stop(); }

  void stop() {
    std::call_once(stop_flag_, [&] {
      modify_state([&] {
        is_stopping_ = true;
        for (const auto& [address, reader] : readers_) reader->condition.notify_one();
      });
      thread_.join();
    });
  }

  // Only for the methods that BulkCore allows from other threads.
  BulkCore& get_core() { return core_; }

  [[nodiscard]] BulkStatus get_status() const {
    BulkStatus status = core_.get_status();
    const TimePoint start_time = step_start_time_;
    if (const TimePoint now = options_.read_monotonic_time(); start_time < now - kStallTime) {
      status.is_available = false;
      status.last_error = fmt::format("the store has been waiting for its disk for {} s", (now - start_time) / 1s);
    }
    return status;
  }

  void update_settings(const BulkSettings& settings, std::vector<BulkPeer> peers) {
    {
      const std::lock_guard lock(settings_mutex_);
      settings_updates_.emplace_back(settings, std::move(peers));
    }
    wakeup_.notify_thread();
  }

  // Calls `method` of the core on the store's thread, and waits for the commit.
  template <typename Method, typename... Arguments>
  auto call_core(Method method, const Arguments&... arguments) {
    using CallResult = std::invoke_result_t<Method, BulkCore&, const Arguments&..., TimePoint>;
    std::optional<CallResult> result;
    const BulkResult<> commit =
        run_call([&](TimePoint now) { result = std::invoke(method, core_, arguments..., now); });
    return commit ? std::move(*result) : CallResult(tl::unexpected(commit.error()));
  }

  BulkResult<std::optional<InboxMessage>> read_inbox(const StreamAddress& address, Duration timeout,
                                                     std::size_t max_size, InboxAccess access) {
    const auto deadline = std::chrono::steady_clock::now() + std::min(timeout, kMaxWaitTime);
    Reader reader;
    std::unique_lock lock(mutex_);
    const auto entry = readers_.emplace(address, &reader);
    BulkResult<std::optional<InboxMessage>> result;
    do {
      reader.is_notified = false;
      lock.unlock();
      result =
          call_core([&](BulkCore& core, TimePoint now) { return core.read_inbox(address, now, max_size, access); });
      lock.lock();
    } while (result && !*result &&
             reader.condition.wait_until(lock, deadline, [&] { return reader.is_notified || is_stopping_; }));
    readers_.erase(entry);
    return result;
  }

  void set_inbox_listener(std::function<void(const StreamAddress&)> listener) {
    {
      const std::lock_guard lock(listener_mutex_);
      inbox_listener_ = std::move(listener);
    }
    modify_state([&] { calls_.push_back(&stream_report_call_); });
  }

  // Returns the error if another daemon holds the store. A disk that does not answer must not delay live traffic.
  std::optional<std::string> wait_for_lock_conflict() {
    std::future<std::optional<std::string>> conflict = lock_conflict_.get_future();
    return conflict.wait_for(kStallTime) == std::future_status::ready ? conflict.get() : std::nullopt;
  }

  BulkResult<std::uint64_t> run_scan(decltype(&BulkCore::retry_messages) method, const MessageFilter& filter) {
    std::uint64_t message_count = 0;
    for (std::optional<ScanCursor> cursor = ScanCursor{}; cursor;) {
      const BulkResult<ScanProgress> progress = call_core(method, filter, *cursor);
      if (!progress) return tl::unexpected(progress.error());
      message_count += progress->message_count;
      cursor = progress->next;
    }
    return message_count;
  }

 private:
  // Both are on the stack of the thread that waits, and are guarded by mutex_.
  struct Call {
    std::function<void(TimePoint)> operation;
    std::optional<BulkResult<>> commit;
    std::condition_variable condition;
  };
  struct Reader {
    bool is_notified = false;
    std::condition_variable condition;
  };

  BulkEnvironment make_environment() {
    return {
        .boot_id = read_boot_id(),
        .read_wall_time =
            [] { return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()); },
        .has_real_time_clock = access("/sys/class/rtc/rtc0", F_OK) == 0,
        .commit_number = commit_counter_.load_number(),
        .save_commit_number = [this](std::uint64_t number) { commit_counter_.save_number(number); },
        .load_sent_sequence = std::bind_front(&CommitCounter::load_sent_sequence, &commit_counter_),
        .save_sent_sequence = std::bind_front(&CommitCounter::save_sent_sequence, &commit_counter_),
        .notify_channel_readable = options_.notify_channel_readable,
        .notify_inbox_readable = [this](const StreamAddress& address) { notify_readers(address); },
        .notify_timeout_changed = [this] { wakeup_.notify_thread(); },
        .log_event = options_.log_event};
  }

  // Runs `modification` under the mutex, and wakes the store's thread.
  template <typename Modification>
  void modify_state(Modification modification) {
    {
      const std::lock_guard lock(mutex_);
      modification();
    }
    wakeup_.notify_thread();
  }

  BulkResult<> run_call(std::function<void(TimePoint)> operation) {
    Call call{std::move(operation)};
    modify_state([&] {
      if (is_stopping_) {
        call.commit = make_stopped_error();
      } else {
        calls_.push_back(&call);
      }
    });
    std::unique_lock lock(mutex_);
    call.condition.wait(lock, [&] { return call.commit.has_value(); });
    return *call.commit;
  }

  void notify_readers(const StreamAddress& address) {
    {
      const std::lock_guard lock(mutex_);
      for (auto [entry, end] = readers_.equal_range(address); entry != end; ++entry) {
        entry->second->is_notified = true;
        entry->second->condition.notify_one();
      }
    }
    const std::lock_guard lock(listener_mutex_);
    if (inbox_listener_) inbox_listener_(address);
  }

  // If the store is unavailable, it reports its streams when it opens.
  void report_readable_streams(TimePoint now) {
    for (const BulkStreamStatus& status : core_.list_streams({}, now).value_or(std::vector<BulkStreamStatus>{})) {
      if (status.usage.inbox.count > 0) notify_readers({status.peer, status.stream});
    }
  }

  std::optional<std::string> find_lock_conflict() {
    // No daemon holds a directory that does not exist, and a frozen disk would block its creation.
    if (std::error_code ignored; !std::filesystem::exists(volume_->get_path("."), ignored)) return std::nullopt;
    try {
      volume_->prepare_directory();
    } catch (const StoreError& error) {
      if (volume_->has_lock_conflict()) return error.what();
    }
    return std::nullopt;
  }

  void run_loop() {
    pthread_setname_np(pthread_self(), "kestrel-store");
    step_start_time_ = options_.read_monotonic_time();
    lock_conflict_.set_value(find_lock_conflict());
    for (bool is_stopping = false; !is_stopping;) {
      step_start_time_ = kNever;
      wakeup_.wait_for(std::min(core_.get_next_timeout() - options_.read_monotonic_time(), kMaxWaitTime));
      step_start_time_ = options_.read_monotonic_time();
      std::unique_lock lock(mutex_);
      is_stopping = is_stopping_;
      const std::vector<Call*> calls = std::exchange(calls_, {});
      lock.unlock();
      std::unique_lock settings_lock(settings_mutex_);
      const auto updates = std::exchange(settings_updates_, {});
      settings_lock.unlock();

      for (const auto& [settings, peers] : updates) {
        core_.update_settings(settings, peers, options_.read_monotonic_time());
      }
      if (calls.empty()) {
        core_.process_timeouts(options_.read_monotonic_time());
        continue;
      }
      BulkResult<> commit = run_calls(calls);
      // A full disk has committed nothing, and the next attempt spends the reserve, so the calls that need no space now
      // succeed.
      if (!commit && commit.error().code == BulkErrorCode::kStorageFull) commit = run_calls(calls);
      lock.lock();
      for (Call* call : calls) {
        call->commit = commit;
        call->condition.notify_one();
      }
    }
    core_.flush_log();
  }

  BulkResult<> run_calls(const std::vector<Call*>& calls) {
    const TimePoint now = options_.read_monotonic_time();
    return core_.run_batch(
        [&] {
          for (const Call* call : calls) call->operation(now);
        },
        now);
  }

  BulkServiceOptions options_;
  std::unique_ptr<DiskVolume> volume_;
  CommitCounter commit_counter_;
  BulkCore core_;

  WakeupEvent wakeup_;
  std::atomic<TimePoint> step_start_time_ = kNever;
  std::mutex mutex_;
  bool is_stopping_ = false;
  std::vector<Call*> calls_;
  Call stream_report_call_{std::bind_front(&Worker::report_readable_streams, this)};  // No thread waits for it.
  std::multimap<StreamAddress, Reader*> readers_;
  std::promise<std::optional<std::string>> lock_conflict_;

  PriorityMutex settings_mutex_;  // The engine's thread takes it.
  std::vector<std::pair<BulkSettings, std::vector<BulkPeer>>> settings_updates_;

  std::mutex listener_mutex_;
  std::function<void(const StreamAddress&)> inbox_listener_;

  std::once_flag stop_flag_;
  std::thread thread_;
};

Result<std::unique_ptr<BulkService>> BulkService::start(BulkServiceOptions options) {
  KESTREL_CHECK(options.random != nullptr);
  auto volume = std::make_unique<DiskVolume>(options.directory);
  auto worker = std::make_unique<Worker>(std::move(options), std::move(volume));
  if (const std::optional<std::string> conflict = worker->wait_for_lock_conflict()) return make_error("{}", *conflict);
  return std::unique_ptr<BulkService>(new BulkService(std::move(worker)));
}

BulkService::BulkService(std::unique_ptr<Worker> worker) : worker_(std::move(worker)) {}
BulkService::~BulkService() = default;

void BulkService::stop() { worker_->stop(); }
ChannelHandler& BulkService::get_channel_handler() { return worker_->get_core().get_channel_handler(); }
BulkStatus BulkService::get_status() const { return worker_->get_status(); }

void BulkService::update_settings(const BulkSettings& settings, std::vector<BulkPeer> peers) {
  worker_->update_settings(settings, std::move(peers));
}

BulkResult<PostReceipt> BulkService::post_message(const StreamAddress& address, ByteView payload,
                                                  std::string_view idempotency_key) {
  // Parallel posts would all be stored before the first of them waits, so a large one also waits before its admission.
  const auto post_unless_measuring = [&](BulkCore& core, TimePoint now) -> BulkResult<std::optional<PostReceipt>> {
    if (payload.size() >= kMinDeferredPostBytes && core.must_defer_post(address.peer, now).value_or(false)) {
      return std::nullopt;
    }
    return core.post_message(address, payload, idempotency_key, now);
  };
  BulkResult<std::optional<PostReceipt>> result = worker_->call_core(post_unless_measuring);
  for (; result && !*result; result = worker_->call_core(post_unless_measuring)) {
    std::this_thread::sleep_for(kRatePollInterval);
  }
  BulkResult<PostReceipt> receipt = result.map([](const std::optional<PostReceipt>& posted) { return posted.value(); });
  while (receipt && receipt->is_measuring_rate) {
    std::this_thread::sleep_for(kRatePollInterval);
    receipt->is_measuring_rate = worker_->call_core(&BulkCore::is_measuring_rate, address.peer).value_or(false);
  }
  return receipt;
}

BulkResult<MessageInfo> BulkService::get_message_info(const StreamAddress& address, MessageId id) {
  return worker_->call_core(&BulkCore::get_message_info, address, id);
}

BulkResult<std::optional<InboxMessage>> BulkService::read_inbox(const StreamAddress& address, Duration timeout,
                                                                std::size_t max_size, InboxAccess access) {
  return worker_->read_inbox(address, timeout, max_size, access);
}

BulkResult<> BulkService::acknowledge_message(const StreamAddress& address, MessageId id) {
  return worker_->call_core(&BulkCore::acknowledge_message, address, id);
}

void BulkService::set_inbox_listener(std::function<void(const StreamAddress&)> listener) {
  worker_->set_inbox_listener(std::move(listener));
}

BulkResult<std::vector<BulkStreamStatus>> BulkService::list_streams(const std::string& peer) {
  return worker_->call_core(&BulkCore::list_streams, peer);
}

BulkResult<MessagePage> BulkService::list_messages(const MessageFilter& filter, ScanCursor cursor) {
  return worker_->call_core(&BulkCore::list_messages, filter, cursor);
}

BulkResult<std::uint64_t> BulkService::retry_messages(const MessageFilter& filter) {
  return worker_->run_scan(&BulkCore::retry_messages, filter);
}

BulkResult<std::uint64_t> BulkService::purge_messages(const MessageFilter& filter) {
  return worker_->run_scan(&BulkCore::purge_messages, filter);
}

BulkResult<std::uint64_t> BulkService::redirect_messages(const std::string& source_peer,
                                                         const std::string& target_peer) {
  return worker_->call_core(&BulkCore::redirect_messages, source_peer, target_peer);
}

}  // namespace kestrel
