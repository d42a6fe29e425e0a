#include "files/outbox_worker.hpp"

#include <fcntl.h>
#include <sys/inotify.h>

namespace kestrel {
namespace {

// Many events share one scan.
constexpr Duration kScanDelay = 50ms;
constexpr Duration kRetryInterval = 10s;
// The peers that have files share FileSender::kMaxFileCount, but each has at least this many in progress.
constexpr std::size_t kMinFileCount = 16;
constexpr std::uint32_t kWatchedEvents = IN_CREATE | IN_MOVED_TO | IN_CLOSE_WRITE | IN_ATTRIB | IN_MOVE_SELF;

}  // namespace

OutboxWorker::OutboxWorker(FileChannel& channel, FileSettings settings, FileLogger log_event)
    : channel_(channel),
      settings_(std::move(settings)),
      context_{std::bind_front(&OutboxWorker::open_transport, this), root_, std::move(log_event),
               std::bind_front(&OutboxWorker::watch_directory, this)},
      thread_(start_worker_thread("kestrel-outbox", loop_, std::bind_front(&OutboxWorker::run_step, this))) {}

void OutboxWorker::update_settings(FileSettings settings) {
  loop_.post_task([this, settings = std::move(settings)] {
    if (settings.outbox_directory != settings_.outbox_directory) close_outbox();
    settings_ = settings;
    std::erase_if(outboxes_, [&](const auto& entry) { return !settings_.peers.contains(entry.first); });
    scan_time_ = kDistantPast;
  });
}

std::unique_ptr<FileTransport> OutboxWorker::open_transport(const std::string& peer) {
  return channel_.open_transport(peer, [this, peer] {
    loop_.post_task([this, peer] {
      if (const auto entry = outboxes_.find(peer); entry != outboxes_.end()) entry->second.handle_transport_change();
    });
  });
}

TimePoint OutboxWorker::run_step(const std::stop_token& stop_token) {
  if (settings_.outbox_directory.empty()) return kNever;
  context_.stop_token = stop_token;
  if (read_clock() >= scan_time_) scan_peers();
  TimePoint timeout = scan_time_;
  std::size_t busy_count = std::ranges::count_if(outboxes_, [](const auto& entry) { return entry.second.has_files(); });
  for (auto& [peer, outbox] : outboxes_) {
    busy_count -= outbox.has_files() ? 1 : 0;
    context_.max_file_count = std::max(FileSender::kMaxFileCount / (busy_count + 1), kMinFileCount);
    timeout = std::min(timeout, outbox.run_step());
    busy_count += outbox.has_files() ? 1 : 0;
  }
  return timeout;
}

void OutboxWorker::open_outbox() {
  FileDescriptor root = create_root_directory(settings_.outbox_directory);
  inotify_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  check_file_operation(inotify_.get_number(), "create an inotify instance");
  watch_directory("", root);
  // The root's own watch does not report its deletion while it is open. The parent may be unreadable.
  const std::filesystem::path path = std::filesystem::canonical(settings_.outbox_directory);
  root_name_ = path.filename();
  parent_watch_ = inotify_add_watch(inotify_.get_number(), path.parent_path().c_str(), IN_CREATE | IN_MOVED_TO);
  loop_.watch_descriptor(inotify_.get_number(), [this] { read_events(); });
  root_ = std::move(root);
}

void OutboxWorker::close_outbox() {
  if (root_.is_open()) loop_.unwatch_descriptor(inotify_.get_number());
  outboxes_.clear();
  watched_peers_.clear();
  inotify_ = {};
  root_ = {};
}

void OutboxWorker::scan_peers() {
  scan_time_ = kNever;
  std::string problem;
  try {
    if (root_.is_open() && !root_.is_file_at(settings_.outbox_directory.c_str())) close_outbox();
    if (!root_.is_open()) open_outbox();
    visit_entries(root_, [&](const std::string& name) {
      if (settings_.peers.contains(name)) {
        outboxes_.try_emplace(name, context_, name).first->second.request_scan(kDistantPast);
      } else if (!name.starts_with('.') && problem.empty()) {
        problem = fmt::format("{:?} in the outbox is not the name of a peer; put files in OUTBOX/PEER/", name);
      }
      return true;
    });
  } catch (const std::runtime_error& error) {
    problem = fmt::format("cannot use the outbox {:?}: {}", settings_.outbox_directory.native(), error.what());
    scan_time_ = read_clock() + kRetryInterval;
  }
  if (std::exchange(last_problem_, problem) != problem && !problem.empty()) context_.log_event(problem);
}

void OutboxWorker::watch_directory(const std::string& peer, const FileDescriptor& directory) {
  const std::string path = fmt::format("/proc/self/fd/{}", directory.get_number());
  const int watch = inotify_add_watch(inotify_.get_number(), path.c_str(), kWatchedEvents);
  check_file_operation(watch, "watch the directory (see fs.inotify.max_user_watches)");
  watched_peers_[watch] = peer;
}

void OutboxWorker::read_events() {
  alignas(inotify_event) std::array<char, 16384> buffer;
  const ssize_t size = read(inotify_.get_number(), buffer.data(), buffer.size());
  const TimePoint scan_time = read_clock() + kScanDelay;
  for (ssize_t offset = 0; offset < size;) {
    const auto& event = *reinterpret_cast<const inotify_event*>(buffer.data() + offset);
    offset += static_cast<ssize_t>(sizeof event + event.len);
    const std::string_view name = event.len > 0 ? event.name : "";
    if (event.wd == parent_watch_ && !name.empty() ? name != root_name_ : name.starts_with('.')) continue;
    // An event of the root or its parent, or an overflow of the queue, matches no peer.
    const auto watch = watched_peers_.find(event.wd);
    const auto outbox = watch == watched_peers_.end() ? outboxes_.end() : outboxes_.find(watch->second);
    if (outbox == outboxes_.end()) {
      scan_time_ = std::min(scan_time_, scan_time);
    } else {
      outbox->second.request_scan(scan_time);
    }
    if ((event.mask & IN_IGNORED) != 0) watched_peers_.erase(event.wd);
  }
}

}  // namespace kestrel
