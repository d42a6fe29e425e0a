#include "group/repeat_queue.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kMaxEntryCount = 1024;
constexpr double kMaxWaitShare = 0.6;

// A lower value goes first.
auto get_order(const RepeatQueue::Entry* entry) {
  const StreamHeader& stream = entry->get_stream();
  return std::tuple(entry->sent_count > 0, stream.kind != StreamKind::kUrgent, stream.traffic_class, -stream.priority,
                    entry->sent_count);
}

}  // namespace

std::size_t RepeatQueue::count_unsent_bytes() const {
  std::size_t size = 0;
  for (const Entry& entry : entries_) size += entry.sent_count == 0 ? entry.stored->bytes.size() : 0;
  return size;
}

void RepeatQueue::add_entry(Entry entry) {
  const std::uint32_t key = entry.stored->packet.object_id;
  for (Entry& earlier : entries_) {
    earlier.is_superseded |=
        key != 0 && earlier.stored->packet.object_id == key && earlier.get_stream() == entry.get_stream();
  }
  // The rest of the time is for the link, whose queue is long if a first transmission has to wait.
  entry.first_expiry_time = entry.due_time + scale_duration(entry.expiry_time - entry.due_time, kMaxWaitShare);
  entries_.push_back(std::move(entry));
  if (entries_.size() <= kMaxEntryCount) return;
  const auto last = std::ranges::max_element(entries_, {}, [](const Entry& other) { return get_order(&other); });
  if (last->sent_count == 0) count_drop_(*last, Drop::kOverflow);
  entries_.erase(last);
}

void RepeatQueue::limit_copies(const GroupPacket& packet, int copy_count) {
  for (Entry& entry : entries_) {
    if (entry.stored->packet.sequence == packet.sequence && entry.get_stream() == packet.stream) {
      entry.copy_count = std::min(entry.copy_count, copy_count);
    }
  }
}

std::vector<RepeatQueue::Entry> RepeatQueue::take_entries(std::size_t capacity, const ReadyTimeFunction& get_ready_time,
                                                          TimePoint now, TimePoint& wakeup_time) {
  std::erase_if(entries_, [&](const Entry& entry) {
    // A packet that need not wait is sent although a newer one exists.
    const bool is_replaced = entry.is_superseded && get_ready_time(entry) > now;
    const bool is_expired = now > (entry.sent_count == 0 ? entry.first_expiry_time : entry.expiry_time);
    if (entry.sent_count == 0 && (is_replaced || is_expired)) {
      count_drop_(entry, is_replaced ? Drop::kSuperseded : Drop::kExpired);
    }
    return is_replaced || is_expired || entry.sent_count >= entry.copy_count;
  });
  std::vector<Entry*> candidates;
  Entry* first = nullptr;
  TimePoint next_time = kNever;
  for (Entry& entry : entries_) {
    const TimePoint ready_time = get_ready_time(entry);
    next_time = std::min(next_time, std::max(entry.due_time, ready_time));
    // Copies that are close together are likely to share a fade.
    if (now - entry.send_time < entry.repeat_interval / 2) continue;
    // A repeat of voice is small, and adds little to a frame that leaves anyway.
    if (ready_time > now && entry.get_stream().traffic_class != TrafficClass::kVoice) continue;
    candidates.push_back(&entry);
    if (std::max(entry.due_time, ready_time) <= now && (first == nullptr || get_order(&entry) < get_order(first))) {
      first = &entry;
    }
  }
  if (first == nullptr) {
    wakeup_time = std::min(wakeup_time, next_time);
    return {};
  }
  std::ranges::stable_sort(candidates, {},
                           [&](const Entry* entry) { return std::pair(entry != first, get_order(entry)); });
  std::vector<Entry> taken;
  std::size_t size = 0;
  for (Entry* entry : candidates) {
    const bool is_new_stream = std::ranges::count(taken, entry->get_stream(), &Entry::get_stream) == 0;
    // A repeat that is not due waits for the next packet of its stream, whose header it can share.
    if (is_new_stream && entry->sent_count > 0 && entry->due_time > now &&
        entry->get_stream().traffic_class == TrafficClass::kVoice) {
      continue;
    }
    size += get_entry_size(entry->stored->packet, is_new_stream);
    if (size > capacity && !taken.empty()) break;
    taken.push_back(*entry);
    ++entry->sent_count;
    entry->send_time = now;
    entry->due_time = now + entry->repeat_interval;
  }
  return taken;
}

}  // namespace kestrel
