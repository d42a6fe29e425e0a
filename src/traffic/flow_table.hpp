// Per-flow state with a separate capacity for each class, so that no flood of flows evicts an active one.
#pragma once

#include <list>
#include <unordered_map>

#include "base/identifiers.hpp"
#include "base/time.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {

// A flow starts on probation, where the least recently used flow of its class makes room for it. With its second packet
// it becomes established if its class has room. An established flow is removed only after kLifetime without a packet.
template <typename Value>
class FlowTable {
 public:
  static constexpr std::size_t kMaxProbationCount = 1024;
  static constexpr std::size_t kMaxEstablishedCount = 8192;
  static constexpr Duration kLifetime = 30s;

  struct Entry {
    FlowKey key;
    Value value{};
    TimePoint use_time = kDistantPast;
    std::size_t partition = kUnfiled;
  };
  using Iterator = std::list<Entry>::iterator;

  FlowTable() = default;
  FlowTable(FlowTable&&) noexcept = default;
  FlowTable& operator=(FlowTable&&) noexcept = default;

  [[nodiscard]] std::size_t size() const { return index_.size(); }

  // Returns null if the flow is unknown or has expired.
  Value* find_value(const FlowKey& key, TimePoint now) {
    const auto entry = index_.find(key);
    return entry != index_.end() && now - entry->second->use_time <= kLifetime ? &entry->second->value : nullptr;
  }

  // Calls `update` with the flow's value, which is a default one for a new flow. `update` returns the flow's class.
  void update_value(const FlowKey& key, TimePoint now, auto&& update) {
    if (index_.empty() || recent_entry_->key != key) recent_entry_ = insert_entry(key);
    const Iterator entry = recent_entry_;
    const bool is_new = entry->partition == kUnfiled;
    if (!is_new && now - entry->use_time > kLifetime) entry->value = {};
    entry->use_time = now;

    const std::size_t probation = 2 * to_index(update(entry->value));
    const std::size_t established = probation + 1;
    std::size_t target = established;
    if (entry->partition != established) {
      remove_expired_entries(partitions_[established], now);
      if (is_new || partitions_[established].size() == kMaxEstablishedCount) target = probation;
    }
    std::list<Entry>& list = partitions_[target];
    list.splice(list.end(), partitions_[std::exchange(entry->partition, target)], entry);
    if (target == probation && list.size() > kMaxProbationCount) remove_oldest_entry(list);
  }

 private:
  static constexpr std::size_t kUnfiled = 2 * kClassCount;

  Iterator insert_entry(const FlowKey& key) {
    const auto [position, is_new] = index_.try_emplace(key);
    if (is_new) position->second = partitions_[kUnfiled].insert(partitions_[kUnfiled].end(), Entry{key});
    return position->second;
  }

  void remove_oldest_entry(std::list<Entry>& list) {
    index_.erase(list.front().key);
    list.pop_front();
  }

  // Removes two at most, which outpaces insertion and bounds the work for one packet.
  void remove_expired_entries(std::list<Entry>& list, TimePoint now) {
    for (int i = 0; i < 2 && !list.empty() && now - list.front().use_time > kLifetime; ++i) remove_oldest_entry(list);
  }

  std::array<std::list<Entry>, kUnfiled + 1> partitions_;  // Each in ascending order of use_time.
  std::unordered_map<FlowKey, Iterator, FlowKeyHash> index_;
  Iterator recent_entry_;  // Of the last update, which never removes its own entry. Packets come in bursts.
};

}  // namespace kestrel
