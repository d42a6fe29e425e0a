// Bulk cores in virtual time, joined by channels that keep the contract of bulk/channel.hpp.
#pragma once

#include <fmt/core.h>

#include <deque>
#include <set>

#include "arrival_recorder.hpp"
#include "bulk/core.hpp"
#include "storage/memory_volume.hpp"

namespace kestrel {

Bytes make_payload(std::uint64_t seed, std::size_t size);

// Node N is named "node-N", and has PeerId N on every other node.
struct TestNode {
  std::string name;
  Key public_key{};
  bool is_post = false;
  std::optional<std::vector<BulkPeer>> known_peers;  // If set, they replace the other nodes' present names and keys.
  BulkSettings settings;
  MemoryVolume volume;
  std::unique_ptr<BulkCore> core;  // Null while the node is down.
  int boot_count = 0;
  std::optional<std::uint64_t> commit_number;             // A reboot erases it.
  std::map<std::uint64_t, std::uint64_t> sent_sequences;  // By tag. A reboot erases them.
  Duration monotonic_offset{};
  Duration wall_offset{};
  std::set<PeerId> readable_peers;
  std::vector<std::string> log;
};

// One direction.
struct TestChannel {
  bool is_up = true;  // While it is down, its bytes are held.
  double rate = 1e7;  // Bytes per second.
  Duration delay = 10ms;
  std::uint64_t sent_bytes = 0;
  bool reports_rate = false;  // As the engine does, for each second in which the channel is backlogged.

  bool is_open = false;
  double budget = 0;
  Duration backlog_time{};
  std::deque<std::pair<Duration, Bytes>> in_flight;
  ArrivalRecorder recorder;
};

class TestNetwork {
 public:
  explicit TestNetwork(std::size_t node_count = 2, std::uint64_t seed = 1, const BulkSettings& settings = {});

  [[nodiscard]] std::size_t get_node_count() const { return nodes_.size(); }
  TestNode& get_node(std::size_t index) { return nodes_.at(index); }
  BulkCore& get_core(std::size_t index) { return *nodes_.at(index).core; }
  TestChannel& get_channel(std::size_t source, std::size_t destination) { return channels_[{source, destination}]; }
  [[nodiscard]] Duration get_elapsed_time() const { return elapsed_time_; }
  [[nodiscard]] TimePoint get_time(std::size_t index) const;
  [[nodiscard]] std::vector<BulkPeer> list_peers(std::size_t index) const;

  void start_node(std::size_t index);
  void kill_node(std::size_t index);
  // As SIGTERM does.
  void stop_node(std::size_t index);
  // Kills the node, drops its unsynced writes, and restarts its monotonic clock.
  void cut_power(std::size_t index, double survival_probability = 0);
  void restart_node(std::size_t index);
  void restart_node(std::size_t index, const MemoryVolume::Snapshot& disk);
  void update_settings(std::size_t index, const BulkSettings& settings);
  void set_connected(std::size_t first, std::size_t second, bool is_up);

  void advance_time(Duration tick);
  void run_for(Duration duration, Duration tick = 10ms);

 private:
  void open_channel(std::size_t source, std::size_t destination);
  void transfer_bytes(std::size_t source, std::size_t destination, Duration tick);
  void process_timeouts(std::size_t index);

  SeededRandom random_;
  std::deque<TestNode> nodes_;
  std::map<std::pair<std::size_t, std::size_t>, TestChannel> channels_;
  Duration elapsed_time_{};
};

}  // namespace kestrel
