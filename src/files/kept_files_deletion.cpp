// Checks kept files for changes, and deletes them when they expire or space is short.
#include <fcntl.h>
#include <sys/inotify.h>

#include <queue>

#include "files/kept_files.hpp"

namespace kestrel {
namespace {

// One step deletes about this many expired files, so that transfers go on between the steps.
constexpr std::size_t kMaxDeletionCount = 256;

}  // namespace

TimePoint KeptFiles::run_step() {
  const TimePoint now = context_.read_time();
  if (now < step_time_) return segments_.empty() ? kNever : step_time_;
  restore_written_files();
  std::set<dev_t> devices;
  for (auto& [path, segment] : segments_) {
    devices.insert(segment.device);
    if (now < segment.retry_time) continue;
    segment.retry_time = kNever;
    check_postponed_files(segment, std::exchange(segment.postponed_files, {}));
  }
  if (now >= link_check_time_) update_link_usage();
  for (const dev_t device : devices) evict_files(device, 0);
  step_time_ = delete_expired_files(now) ? now + kStepInterval : now;
  erase_deleted_segments();
  save_clocks();
  return segments_.empty() ? kNever : step_time_;
}

void KeptFiles::restore_written_files() {
  std::set<int> watches;  // The event of an overflow has -1.
  alignas(inotify_event) std::array<char, 4096> buffer;
  for (ssize_t size = 0; (size = read(inotify_.get_number(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < size;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(buffer.data() + offset);
      offset += static_cast<ssize_t>(sizeof event + event.len);
      const bool is_written = event.len > 0 && std::string_view(event.name) != KeptSegment::kManifestName;
      if (is_written || (event.mask & IN_Q_OVERFLOW) != 0) watches.insert(event.wd);
    }
  }
  // Of the kept links of one file, only the last returns to the outbox, and it can be in any segment.
  const bool checks_all = watches.contains(-1) || (!watches.empty() && !link_counts_.empty());
  for (auto& [path, segment] : segments_) {
    if (std::exchange(segment.needs_check, false) || checks_all || segment.has_earlier_references ||
        watches.contains(segment.watch)) {
      visit_files(segment, {}, std::bind_front(&KeptFiles::check_file, this));
    } else if (segment.postponed_files.any()) {
      // The ReferenceTracker has replaced their entries, so their writers cause no event.
      check_postponed_files(segment, segment.postponed_files);
    }
  }
}

void KeptFiles::postpone_file(Segment& segment, std::size_t index) const {
  segment.postponed_files.set(index);
  segment.retry_time = std::min(segment.retry_time, context_.read_time() + kStepInterval);
}

void KeptFiles::check_postponed_files(Segment& segment, FileSet files) {
  visit_files(
      segment, [&](std::size_t index, const KeptFile&) { return files[index]; },
      std::bind_front(&KeptFiles::check_file, this));
}

void KeptFiles::free_space(dev_t device, std::uint64_t size) {
  update_link_usage();
  evict_files(device, size);
  erase_deleted_segments();
}

bool KeptFiles::visit_files(Segment& segment, const EntryFilter& filter,
                            const std::function<Outcome(const Entry&)>& visitor) try {
  if (segment.is_deleted) return false;
  segment.oldest_time = kNever;
  const KeptSegment open_segment(context_.root, segment.path);
  const std::vector<KeptFile> files = open_segment.read_manifest().files;
  if (files.size() < segment.entry_count) {
    // It is another disk's, or damaged. The next scan loads it again.
    segment.is_deleted = true;
    return false;
  }
  bool is_complete = true;
  for (std::size_t index = 0; index < segment.entry_count; ++index) {
    if (context_.stop_token.stop_requested()) throw OperationStopped();
    if (segment.present_files[index] && (!filter || filter(index, files[index]))) {
      try {
        visit_file({segment, open_segment, open_segment.get_directory(), index, files[index]}, visitor);
      } catch (const FileError& error) {
        segment.postponed_files.set(index);
        record_error(segment, error);
        is_complete = false;
      }
    }
    if (segment.present_files[index] && !segment.postponed_files[index]) {
      segment.oldest_time = std::min(segment.oldest_time, segment.get_keep_time(files[index]));
    }
  }
  if (segment.present_files.none()) delete_empty_segment(segment, open_segment);
  return is_complete;
} catch (const FileError& error) {
  if (error.error_number == ENOENT) segment.is_deleted = true;
  record_error(segment, error);
  return false;
}

void KeptFiles::visit_file(Entry entry, const std::function<Outcome(const Entry&)>& visitor) {
  Segment& segment = entry.segment;
  const auto status = find_entry(entry.directory, entry.get_name());
  if (status) entry.status = *status;
  const Outcome outcome = status ? visitor(entry) : Outcome::kGone;
  if (outcome == Outcome::kPostponed) postpone_file(segment, entry.index);
  if (outcome != Outcome::kGone) return;
  segment.present_files.reset(entry.index);
  if (const auto node = segment.last_link_bytes.extract(entry.index)) segment.usage.size -= node.mapped();
  if (!entry.file.has_other_link) {
    segment.usage -= {entry.file.allocated_bytes, 1};
  } else if (const auto count = link_counts_.find({entry.status.st_dev, entry.status.st_ino});
             count != link_counts_.end() && --count->second == 0) {
    link_counts_.erase(count);
  }
}

// Another modification time is no proof of a change: FAT converts it with the time zone of each mount.
KeptFiles::Outcome KeptFiles::check_file(const Entry& entry) {
  if (entry.file.has_other_link || has_same_version(entry.status, entry.file) ||
      has_kept_contents(open_entry(entry.directory, entry.get_name(), O_RDONLY), entry.file, context_.stop_token)) {
    return Outcome::kStays;
  }
  restore_file(entry.segment, entry.directory, entry.get_name(), entry.file.name);
  return Outcome::kGone;
}

KeptFiles::Outcome KeptFiles::delete_file(const Entry& entry) {
  const auto is_unchanged = [&](const FileDescriptor& file, bool is_referenced) {
    return is_referenced || has_kept_contents(file, entry.file, context_.stop_token);
  };
  const DeletionOptions options{entry.file.name, entry.file.has_other_link, !entry.segment.is_guarded,
                                entry.segment.has_earlier_references};
  const Deletion deletion = try_delete_file(entry.directory, entry.get_name(), entry.status, options,
                                            context_.reference_tracker, is_unchanged);
  if (deletion == Deletion::kUntracked) {
    entry.segment.is_guarded = true;
    return Outcome::kStays;
  }
  if (deletion == Deletion::kInUse) {
    entry.open_segment.mark_referenced();
    return Outcome::kPostponed;
  }
  if (deletion == Deletion::kChanged) restore_file(entry.segment, entry.directory, entry.get_name(), entry.file.name);
  return Outcome::kGone;
}

void KeptFiles::restore_file(const Segment& segment, const FileDescriptor& directory, const std::string& entry_name,
                             const std::string& name) const {
  const std::string& peer = segment.owner.empty() ? segment.addressee.name : segment.owner;
  if (peer.empty()) throw FileError("its manifest is damaged; recover or delete the files of that directory");
  if (segment.owner.empty() && std::ranges::find(*context_.peers, peer, &BulkPeer::name) != context_.peers->end()) {
    throw FileError(fmt::format("it was sent to {:?} from another directory", peer));
  }
  const auto [path, last_component] = split_last_component(name);
  SyncBatch sync_batch;
  const FileDescriptor target = open_directory_beneath(context_.root, peer + "/" + path, &sync_batch);
  sync_batch.sync_files();
  const std::string restored_name = restore_sent_file(directory, entry_name, target, last_component);
  context_.log_event(fmt::format("the sent file {:?} has returned to the outbox",
                                 replace_last_component(peer + "/" + name, restored_name)));
}

// A file without an entry cannot be compared with what was sent, so it is sent again.
void KeptFiles::delete_empty_segment(Segment& segment, const KeptSegment& open_segment) const {
  segment.append_offset.reset();
  for (const std::string& name : open_segment.list_files()) {
    restore_file(segment, open_segment.get_directory(), name, "");
  }
  segment.is_deleted = open_segment.try_delete_segment();
  // FUSE keeps a deleted file under a hidden name until its last descriptor has been released.
  if (!segment.is_deleted) segment.retry_time = context_.read_time() + kRetryInterval;
}

// Stops if the segment becomes guarded, because `time` and `is_selected` then no longer apply.
void KeptFiles::delete_files_until(Segment& segment, TimePoint time,
                                   const std::function<bool(std::size_t index)>& is_selected) {
  visit_files(
      segment,
      [&, was_guarded = segment.is_guarded](std::size_t index, const KeptFile& file) {
        return segment.is_guarded == was_guarded && !segment.postponed_files[index] &&
               segment.get_keep_time(file) <= time && is_selected(index);
      },
      std::bind_front(&KeptFiles::delete_file, this));
}

bool KeptFiles::delete_expired_files(TimePoint now) {
  std::size_t count = 0;
  for (auto& [path, segment] : segments_) {
    // Nothing can confirm the files of a peer that has been removed.
    const bool needs_confirmation =
        context_.keep_duration > Duration{} && now - segment.orphan_time < context_.keep_duration;
    TimePoint time = (needs_confirmation ? segment.confirmation_time : now) - context_.keep_duration;
    const bool is_for_role = context_.is_role(segment.owner);
    if (is_for_role) time = (segment.present_files & segment.read_files).any() ? kNever : kDistantPast;
    if (segment.is_guarded) time = std::min(time, now - kGuardDuration);
    if (segment.is_lost() || segment.oldest_time > time) continue;
    delete_files_until(segment, time, [&, &segment = segment](std::size_t index) {
      return (!is_for_role || segment.read_files[index]) && count++ < kMaxDeletionCount;
    });
    if (count >= kMaxDeletionCount) return false;
  }
  return true;
}

void KeptFiles::update_link_usage() {
  link_check_time_ = context_.read_time() + kLinkCheckInterval;
  const auto is_linked = [](std::size_t, const KeptFile& file) { return file.has_other_link; };
  const auto update_usage = [&](const Entry& entry) {
    Segment& segment = entry.segment;
    const std::uint64_t link_count = std::max<std::uint64_t>(entry.status.st_nlink, 1);
    if (const auto node = segment.last_link_bytes.extract(entry.index)) segment.usage.size -= node.mapped();
    if (link_count == 1 || link_count <= count_kept_links(entry.status)) {
      segment.usage.size += segment.last_link_bytes[entry.index] = get_allocated_bytes(entry.status) / link_count;
    }
    return Outcome::kStays;
  };
  for (auto& [path, segment] : segments_) {
    // The usage has an inode only for each file that was kept without another link.
    if (segment.usage.inode_count < segment.present_files.count()) visit_files(segment, is_linked, update_usage);
  }
}

void KeptFiles::evict_files(dev_t device, std::uint64_t needed_bytes) {
  std::optional<KeepBudget> budget;
  for (const bool is_guarded : {false, true}) evict_oldest_files(device, needed_bytes, is_guarded, budget);
}

void KeptFiles::evict_oldest_files(dev_t device, std::uint64_t needed_bytes, bool is_guarded,
                                   std::optional<KeepBudget>& budget) {
  const auto is_evictable = [&](const Segment& segment) {
    return segment.device == device && segment.is_guarded == is_guarded && segment.is_evictable();
  };
  const auto is_newer = [](const Segment* left, const Segment* right) {
    return left->oldest_time > right->oldest_time;
  };
  std::priority_queue<Segment*, std::vector<Segment*>, decltype(is_newer)> queue;
  for (auto& [path, segment] : segments_) {
    if (is_evictable(segment)) queue.push(&segment);
  }
  if (queue.empty()) return;
  DiskUsage usage = get_evictable_usage(device);
  try {
    if (!budget) {
      budget.emplace(read_file_system_status(KeptSegment(context_.root, queue.top()->path).get_directory()), usage);
    }
  } catch (const FileError& error) {
    return record_error(*queue.top(), error);
  }
  if (!budget->could_receive(needed_bytes)) needed_bytes = 0;
  // The free space is not read again, because some file systems report a deletion only later.
  while (!queue.empty() && !budget->can_keep(usage, is_guarded, needed_bytes)) {
    Segment& segment = *queue.top();
    queue.pop();
    usage -= segment.usage;
    delete_files_until(segment, queue.empty() ? kNever : queue.top()->oldest_time, [&](std::size_t) {
      DiskUsage total = usage;
      return !budget->can_keep(total += segment.usage, is_guarded, needed_bytes);
    });
    usage += segment.usage;
    if (is_evictable(segment)) queue.push(&segment);
  }
}

DiskUsage KeptFiles::get_evictable_usage(dev_t device) const {
  DiskUsage usage;
  for (const auto& [path, segment] : segments_) {
    if (segment.device == device && !segment.is_lost() && !segment.is_deleted) usage += segment.usage;
  }
  return usage;
}

}  // namespace kestrel
