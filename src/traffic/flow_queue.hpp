// The unsent packets of one real-time flow. Decides which is sent next, and which are shed under overload. See
// journal/flow-classes.md.
//
// Ordered packets leave in arrival order. As their wait grows, the flow sheds from its head: first state whose key was
// sent recently, and then transfers. Each gap in a transfer costs a request, so they are shed in runs. Unordered
// packets need no shedding, because urgent ones go first, and then the key that was sent least recently.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>

#include "base/check.hpp"
#include "base/time.hpp"
#include "traffic/packet_traits.hpp"

namespace kestrel {

enum class QueueDrop : std::uint8_t { kSuperseded, kExpired, kOverloaded };

// Each `on_drop` is called as on_drop(Packet&, QueueDrop), and must not use the queue.
template <typename Packet>
class FlowQueue {
 public:
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] bool has_urgent_packet() const { return urgent_count_ > 0; }

  // Returns 0 if no ordered packet has waited, and 1 from the delay at which state is shed.
  [[nodiscard]] double get_fill_ratio(TimePoint now) const {
    if (overload_times_.empty()) return 0;
    const auto [overload_time, arrival_time] = *overload_times_.begin();
    const double max_wait = kStateWaitShare * to_seconds(std::max(1us, overload_time - arrival_time));
    return std::min(1.0, to_seconds(now - arrival_time) / max_wait);
  }

  // A packet that is sent now waits for `link_delay` in its link, and takes about `packet_duration` of it.
  void set_delays(Duration link_delay, Duration packet_duration) {
    link_delay_ = link_delay;
    packet_duration_ = packet_duration;
  }

  // `expiry_time` is the last time at which the packet could be sent and still meet its deadline.
  void push_packet(Packet packet, const PacketTraits& traits, TimePoint now, TimePoint expiry_time, auto&& on_drop) {
    Position position{traits.is_unordered && traits.is_urgent ? kDistantPast - 1us : now, next_sequence_++};
    if (traits.is_unordered && traits.supersession_key != 0) {
      KeyState& key = insert_key(traits.supersession_key, now);
      if (!traits.is_urgent) position.first = key.send_time;
      if (key.position) {
        position = *key.position;
        drop_entry(entries_.find(position), QueueDrop::kSuperseded, on_drop);
      }
      key.position = position;
    }
    Entry entry{std::move(packet), traits, now, expiry_time, overload_times_.end()};
    if (!traits.is_unordered && traits.replaces_queued_state && traits.supersession_key != 0) {
      KeyState& key = insert_key(traits.supersession_key, now);
      // A key that changes faster than the queue moves would otherwise never reach its head.
      entry.is_replaceable = key.position || now - key.send_time < kMaxStateInterval;
      if (key.position && entries_.at(*key.position).is_replaceable) {
        drop_entry(entries_.find(*key.position), QueueDrop::kSuperseded, on_drop);
      }
      key.position = position;
    }
    if (!traits.is_unordered) {
      const Duration max_wait = std::min(kMaxWait, std::max(0us, expiry_time - now) / 4 * 3);
      entry.overload_time = overload_times_.emplace(now + max_wait, now);
    }
    urgent_count_ += traits.is_urgent;
    if (is_transfer(traits)) transfer_end_ = next_sequence_;
    entries_.emplace_hint(entries_.end(), position, std::move(entry));
  }

  // Sheds what must not be sent, and returns the next packet or null. The pointer is valid until the queue changes.
  Packet* select_packet(TimePoint now, auto&& on_drop) {
    while (!entries_.empty()) {
      const std::optional<QueueDrop> reason = get_drop_reason(*entries_.begin(), now);
      if (!reason) return &entries_.begin()->second.packet;
      if (reason == QueueDrop::kOverloaded && entries_.begin()->first.second >= shed_end_) {
        // The newest one stays, because the receiver notices the loss of a transfer's last packet only by a timeout.
        shed_end_ = transfer_end_ - 1;
        shed_time_ = now;
      }
      drop_entry(entries_.begin(), *reason, on_drop);
    }
    return nullptr;
  }

  // Returns the traits of the packet that select_packet returned.
  [[nodiscard]] const PacketTraits& get_selected_traits() const { return entries_.begin()->second.traits; }

  // Removes the packet that select_packet returned, and counts it as sent.
  Packet pop_packet(TimePoint now) {
    KESTREL_CHECK(!entries_.empty());
    const std::uint64_t key = get_selected_traits().supersession_key;
    if (key != 0) {
      // Ordered state keeps the time by which it was overdue, or a period just under the interval would be doubled.
      // While transfers are shed it does not, or many keys at that rate would starve them.
      const bool has_credit = !get_selected_traits().is_unordered && now - shed_time_ >= kOverloadMemory;
      const Duration max_credit = has_credit ? kMaxStateInterval : 0us;
      TimePoint& send_time = insert_key(key, now).send_time;
      send_time = std::clamp(send_time + kMaxStateInterval, now - max_credit, now);
    }
    state_credit_ = std::clamp(state_credit_ + (key != 0 ? -kStateCost : 1), 0, kMaxStateCredit);
    return remove_entry(entries_.begin());
  }

  // Frees memory: drops one of the next packets to be sent, if possible one that is not urgent.
  void drop_packet(auto&& on_drop) {
    KESTREL_CHECK(!entries_.empty());
    auto entry = entries_.begin();
    for (int i = 0; i < kMaxUrgentSkipCount && entry != entries_.end() && entry->second.traits.is_urgent; ++i) ++entry;
    const bool has_found = entry != entries_.end() && !entry->second.traits.is_urgent;
    drop_entry(has_found ? entry : entries_.begin(), QueueDrop::kOverloaded, on_drop);
  }

 private:
  // Transfers are shed after this wait, which is shorter than a heartbeat's period.
  static constexpr Duration kMaxWait = 750ms;
  // State is shed after this share of it, which is longer than a burst of an autopilot's telemetry takes on a SiK
  // radio.
  static constexpr double kStateWaitShare = 2.0 / 3;
  // Under overload, each key is still sent this often.
  static constexpr Duration kMaxStateInterval = 1s;
  // For this long after a transfer was shed, state that is ahead of a transfer gets one packet for kStateCost others.
  static constexpr Duration kOverloadMemory = 5s;
  static constexpr int kStateCost = 4;
  // About one burst of telemetry.
  static constexpr int kMaxStateCredit = 32 * kStateCost;
  static constexpr int kMaxUrgentSkipCount = 64;
  static constexpr Duration kKeyLifetime = 60s;
  static constexpr std::size_t kMinPruneSize = 64;
  static constexpr std::size_t kMaxIdleKeyCount = 4096;

  // Packets are sent in ascending order of a time, and then of arrival.
  using Position = std::pair<TimePoint, std::uint64_t>;
  // When a packet will have waited too long, and when it arrived.
  using OverloadTimes = std::multiset<std::pair<TimePoint, TimePoint>>;
  struct Entry {
    Packet packet;
    PacketTraits traits;
    TimePoint arrival_time;
    TimePoint expiry_time;
    OverloadTimes::iterator overload_time;  // Valid only for an ordered packet.
    bool is_replaceable = false;
  };
  using Entries = std::map<Position, Entry>;
  struct KeyState {
    TimePoint send_time = kDistantPast;
    std::optional<Position> position;  // Of the newest queued packet with this key, if a later one can replace it.
  };

  static bool is_transfer(const PacketTraits& traits) {
    return traits.is_deferrable && traits.supersession_key == 0 && !traits.is_urgent && !traits.is_unordered;
  }

  // Returns true if the packet has waited for `share` of its time, and the backlog needs over a quarter of that time.
  // An overloaded flow gives up such packets, or each would start just in time and arrive too late.
  [[nodiscard]] bool is_stale(const Entry& entry, double share, TimePoint now) const {
    const Duration lifetime = entry.expiry_time - entry.arrival_time - link_delay_ - packet_duration_;
    return !entry.traits.is_deferrable && now - entry.arrival_time > scale_duration(lifetime, share) &&
           packet_duration_ * (std::ssize(entries_) - 1) > std::max(0us, lifetime / 4);
  }

  [[nodiscard]] std::optional<QueueDrop> get_drop_reason(const Entries::value_type& item, TimePoint now) const {
    const auto& [position, entry] = item;
    if (now > entry.expiry_time) return QueueDrop::kExpired;
    const PacketTraits& traits = entry.traits;
    if (traits.is_urgent) return std::nullopt;
    if (traits.is_unordered) return is_stale(entry, 0.5, now) ? std::optional(QueueDrop::kExpired) : std::nullopt;
    if (traits.supersession_key == 0) {
      const bool is_overloaded = now > overload_times_.begin()->first || position.second < shed_end_;
      return is_overloaded && traits.is_deferrable ? std::optional(QueueDrop::kOverloaded) : std::nullopt;
    }
    const bool delays_transfer = now - shed_time_ < kOverloadMemory && position.second < transfer_end_;
    if (is_stale(entry, 0.625, now)) return QueueDrop::kSuperseded;
    if (!is_stale(entry, 0.375, now) && (delays_transfer ? state_credit_ >= kStateCost : get_fill_ratio(now) < 1)) {
      return std::nullopt;
    }
    const auto key = keys_.find(traits.supersession_key);
    const bool was_sent_recently = key != keys_.end() && now - key->second.send_time < kMaxStateInterval;
    return was_sent_recently ? std::optional(QueueDrop::kSuperseded) : std::nullopt;
  }

  Packet remove_entry(typename Entries::iterator entry) {
    const PacketTraits& traits = entry->second.traits;
    urgent_count_ -= traits.is_urgent;
    if (!traits.is_unordered) overload_times_.erase(entry->second.overload_time);
    if (const auto key = keys_.find(traits.supersession_key);
        key != keys_.end() && key->second.position == entry->first) {
      key->second.position.reset();
    }
    return std::move(entries_.extract(entry).mapped().packet);
  }

  void drop_entry(typename Entries::iterator entry, QueueDrop reason, auto&& on_drop) {
    Packet packet = remove_entry(entry);
    on_drop(packet, reason);
  }

  KeyState& insert_key(std::uint64_t key, TimePoint now) {
    if (keys_.size() >= prune_size_) {
      const bool is_full = keys_.size() >= kMaxIdleKeyCount + entries_.size();
      std::erase_if(keys_, [&](const auto& entry) {
        return !entry.second.position && (is_full || now - entry.second.send_time > kKeyLifetime);
      });
      prune_size_ = std::max(kMinPruneSize, 2 * keys_.size());
    }
    return keys_[key];
  }

  Entries entries_;
  OverloadTimes overload_times_;
  std::unordered_map<std::uint64_t, KeyState> keys_;
  std::size_t prune_size_ = kMinPruneSize;
  std::uint64_t next_sequence_ = 0;
  std::size_t urgent_count_ = 0;
  std::uint64_t transfer_end_ = 0;  // The sequence after that of the newest transfer.
  std::uint64_t shed_end_ = 0;      // Transfers with a lower sequence are shed.
  TimePoint shed_time_ = kDistantPast;
  Duration link_delay_{};
  Duration packet_duration_{};
  int state_credit_ = 0;
};

}  // namespace kestrel
