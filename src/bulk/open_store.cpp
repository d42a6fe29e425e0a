#include "bulk/open_store.hpp"

namespace kestrel {
namespace {

// The peers of one step share this much input, which bounds the time and the size of a commit.
constexpr std::size_t kStepInputBytes = std::size_t{4} << 20;
// Freed space is offered to the peers that wait for it after this delay.
constexpr Duration kCreditDelay = 250ms;

}  // namespace

OpenStore::OpenStore(Volume& volume, ChannelBuffers& buffers, const BulkEnvironment& environment,
                     const BulkSettings& settings, RandomSource& random, BulkCounters& counters,
                     RetainedState& retained_state, StoreAccess access, TimePoint now)
    : buffers_(buffers),
      environment_(environment),
      store_(volume),
      context_{store_, settings, random, counters, retained_state.pending_watermarks, access == StoreAccess::kReadOnly,
               now},
      disk_manager_(context_, volume) {
  if (!retained_state.first_clock_reading) retained_state.first_clock_reading = {now, environment.read_wall_time()};
  restore_clock(*retained_state.first_clock_reading);
  store_.load_epochs([&](const std::string& name, Mailbox mailbox, Epoch epoch) {
    open_peer(name).restore_epoch(mailbox, std::move(epoch));
  });
  if (context_.is_read_only) {
    store_.make_read_only();
  } else {
    store_.flush_log();
  }
}

void OpenStore::set_peers(const std::vector<BulkPeer>& peers) {
  std::unordered_map<PeerId, PeerEndpoint*> peers_by_id;
  for (const BulkPeer& peer : peers) peers_by_id[peer.id] = &open_peer(peer.name);
  for (const auto& [id, peer] : peers_by_id_) {
    if (!peers_by_id.contains(id)) peer->set_id(std::nullopt);
  }
  for (const auto& [id, peer] : peers_by_id) {
    if (peer->get_id() != id) peer->set_id(id);
    mark_active(*peer);
  }
  peers_by_id_ = std::move(peers_by_id);
}

void OpenStore::begin_step(TimePoint now) {
  context_.now = now;
  if (!context_.is_read_only) disk_manager_.update_budget();
  store_.begin_transaction();
}

void OpenStore::commit_step() {
  activate_due_peers();
  for (const auto& [name, peer] : active_peers_) peer->update_store(kStepInputBytes / active_peers_.size());
  if (!context_.is_read_only) maintain_disk();
  store_.commit_transaction();
}

void OpenStore::maintain_disk() {
  const bool should_save_clock = disk_manager_.run_maintenance();
  if (store_.has_uncommitted_writes() || should_save_clock || !is_header_saved_) {
    store_.save_header({context_.get_store_time(), environment_.read_wall_time(), context_.now.time_since_epoch(),
                        environment_.boot_id, context_.next_key});
    is_header_saved_ = true;
    disk_manager_.record_write();
  }
}

std::vector<BulkPeerStatus> OpenStore::publish_step() {
  disk_manager_.finish_maintenance();
  std::vector<BulkPeerStatus> statuses;
  for (const auto& [name, peer] : std::exchange(active_peers_, {})) {
    peer->publish_changes();
    statuses.push_back({peer->get_name(), peer->get_usage()});
    if (peer->is_credit_low()) {
      low_credit_peers_.emplace(name, peer);
    } else {
      low_credit_peers_.erase(name);
    }
    TimePoint& timeout = peer_timeouts_[peer];
    timers_.erase({timeout, name});
    timeout = peer->get_next_timeout();
    timers_.emplace(std::pair(timeout, name), peer);
  }

  const std::uint64_t free_bytes = context_.get_free_bytes();
  const std::uint64_t max_window = std::min(context_.disk_budget, kMaxCreditWindowBytes);
  if ((free_bytes > free_bytes_ || max_window > max_window_) && !low_credit_peers_.empty()) {
    credit_timeout_ = std::min(credit_timeout_, context_.now + kCreditDelay);
  }
  free_bytes_ = free_bytes;
  max_window_ = max_window;
  return statuses;
}

TimePoint OpenStore::get_next_timeout() const {
  if (!active_peers_.empty()) return context_.now;
  const TimePoint maintenance_timeout = context_.is_read_only ? kNever : disk_manager_.get_next_timeout();
  return std::min({buffers_.get_next_timeout(), maintenance_timeout, credit_timeout_,
                   timers_.empty() ? kNever : timers_.begin()->first.first});
}

PeerEndpoint& OpenStore::open_peer(const std::string& name) {
  PeerEndpoint& peer = peers_.try_emplace(name, context_, buffers_, environment_, name).first->second;
  mark_active(peer);
  return peer;
}

// Within one boot the monotonic clock measures the time since the last commit. Across a reboot only the wall clock
// does, and if it went backward no time is counted. It is read once, because on a full disk the store opens many times
// before a commit.
void OpenStore::restore_clock(const RetainedState::ClockReading& first_reading) {
  const Duration monotonic_time = context_.now.time_since_epoch();
  context_.clock_offset = -monotonic_time;
  const std::optional<StoreHeader> header = store_.load_header();
  if (!header) return;
  const bool is_same_boot = header->boot_id == environment_.boot_id && monotonic_time >= header->monotonic_time;
  const Duration elapsed = is_same_boot ? monotonic_time - header->monotonic_time
                                        : std::max(first_reading.wall_time - header->wall_time, Duration{}) +
                                              (context_.now - first_reading.monotonic_time);
  context_.clock_offset += header->store_time + elapsed;
  context_.next_key = header->next_key;
}

void OpenStore::activate_due_peers() {
  // Input that is not yet due joins a commit that is needed anyway.
  if (buffers_.get_next_timeout() <= context_.now || store_.has_uncommitted_writes()) {
    for (const PeerId id : buffers_.take_pending_peers()) {
      if (const auto peer = peers_by_id_.find(id); peer != peers_by_id_.end()) mark_active(*peer->second);
    }
  }
  for (auto timer = timers_.begin(); timer != timers_.end() && timer->first.first <= context_.now; ++timer) {
    mark_active(*timer->second);
  }
  if (credit_timeout_ <= context_.now) {
    active_peers_.merge(low_credit_peers_);
    credit_timeout_ = kNever;
  }
}

}  // namespace kestrel
