#include "test_network.hpp"

namespace kestrel {

Bytes make_payload(std::uint64_t seed, std::size_t size) {
  Bytes payload(size);
  std::uint64_t state = seed * 0x9e3779b97f4a7c15 + 1;
  for (std::uint8_t& byte : payload) {
    state = state * 6364136223846793005 + 1442695040888963407;
    byte = static_cast<std::uint8_t>(state >> 56);
  }
  return payload;
}

TestNetwork::TestNetwork(std::size_t node_count, std::uint64_t seed, const BulkSettings& settings)
    : random_(seed), nodes_(node_count) {
  for (std::size_t index = 0; index < node_count; ++index) {
    nodes_[index].name = fmt::format("node-{}", index);
    nodes_[index].settings = settings;
    nodes_[index].monotonic_offset = static_cast<int>(index) * 1h;
    nodes_[index].public_key = {static_cast<std::uint8_t>(index + 1)};
  }
  for (std::size_t index = 0; index < node_count; ++index) start_node(index);
}

TimePoint TestNetwork::get_time(std::size_t index) const {
  return TimePoint{elapsed_time_ + nodes_[index].monotonic_offset};
}

std::vector<BulkPeer> TestNetwork::list_peers(std::size_t index) const {
  if (nodes_[index].known_peers) return *nodes_[index].known_peers;
  std::vector<BulkPeer> peers;
  for (std::uint32_t other = 0; other < nodes_.size(); ++other) {
    if (other != index) {
      peers.push_back({PeerId{other}, nodes_[other].name, nodes_[other].public_key, nodes_[other].is_post});
    }
  }
  return peers;
}

void TestNetwork::start_node(std::size_t index) {
  TestNode& node = nodes_[index];
  node.core = std::make_unique<BulkCore>(
      node.settings, list_peers(index), node.volume, random_,
      BulkEnvironment{.boot_id = std::to_string(node.boot_count),
                      .read_wall_time = [this, &node] { return elapsed_time_ + node.wall_offset; },
                      .commit_number = node.commit_number,
                      .save_commit_number = [&node](std::uint64_t number) { node.commit_number = number; },
                      .load_sent_sequence = [&node](std::uint64_t tag) -> std::optional<std::uint64_t> {
                        if (!node.sent_sequences.contains(tag)) return std::nullopt;
                        return node.sent_sequences.at(tag);
                      },
                      .save_sent_sequence = [&node](std::uint64_t tag,
                                                    std::uint64_t sequence) { node.sent_sequences[tag] = sequence; },
                      .notify_channel_readable = [&node](PeerId peer) { node.readable_peers.insert(peer); },
                      .log_event = [&node](std::string_view line) { node.log.emplace_back(line); }});
}

void TestNetwork::kill_node(std::size_t index) {
  nodes_[index].core.reset();
  // What the node has already sent can still arrive, until the next channel opens.
  for (std::size_t other = 0; other < nodes_.size(); ++other) {
    get_channel(index, other).is_open = get_channel(other, index).is_open = false;
    get_channel(other, index).in_flight.clear();
  }
}

void TestNetwork::stop_node(std::size_t index) {
  if (nodes_[index].core) get_core(index).flush_log();
  kill_node(index);
}

void TestNetwork::cut_power(std::size_t index, double survival_probability) {
  kill_node(index);
  TestNode& node = nodes_[index];
  node.volume.drop_unsynced_writes(random_, survival_probability);
  ++node.boot_count;
  node.commit_number.reset();
  node.sent_sequences.clear();
  node.monotonic_offset = -elapsed_time_;
  for (std::size_t other = 0; other < nodes_.size(); ++other) get_channel(index, other).in_flight.clear();
}

void TestNetwork::restart_node(std::size_t index) {
  kill_node(index);
  start_node(index);
}

void TestNetwork::restart_node(std::size_t index, const MemoryVolume::Snapshot& disk) {
  kill_node(index);
  nodes_[index].volume.restore_snapshot(disk);
  start_node(index);
}

void TestNetwork::update_settings(std::size_t index, const BulkSettings& settings) {
  nodes_[index].settings = settings;
  if (nodes_[index].core) get_core(index).update_settings(settings, list_peers(index), get_time(index));
}

void TestNetwork::set_connected(std::size_t first, std::size_t second, bool is_up) {
  for (const auto& [source, destination] : {std::pair(first, second), std::pair(second, first)}) {
    get_channel(source, destination).is_up = is_up;
    if (!nodes_[source].core) continue;
    get_core(source).get_channel_handler().handle_channel_state(PeerId(destination), {is_up}, get_time(source));
  }
}

void TestNetwork::advance_time(Duration tick) {
  elapsed_time_ += tick;
  for (std::size_t source = 0; source < nodes_.size(); ++source) {
    for (std::size_t destination = 0; destination < nodes_.size(); ++destination) {
      if (source == destination || !get_channel(source, destination).is_up) continue;
      const bool can_open = nodes_[source].core && nodes_[destination].core && get_channel(destination, source).is_up;
      if (can_open && !get_channel(source, destination).is_open) {
        open_channel(source, destination);
        open_channel(destination, source);
      }
      transfer_bytes(source, destination, tick);
    }
    process_timeouts(source);
  }
}

void TestNetwork::run_for(Duration duration, Duration tick) {
  for (Duration time{}; time < duration; time += tick) advance_time(tick);
}

void TestNetwork::open_channel(std::size_t source, std::size_t destination) {
  get_channel(source, destination).is_open = true;
  get_channel(source, destination).recorder.restart_stream();
  get_channel(source, destination).in_flight.clear();
  get_core(source).get_channel_handler().handle_channel_open(PeerId(destination), get_time(source));
}

void TestNetwork::transfer_bytes(std::size_t source, std::size_t destination, Duration tick) {
  TestChannel& channel = get_channel(source, destination);
  channel.budget = std::min(channel.budget, 1.0) + channel.rate * to_seconds(tick);
  std::set<PeerId>& readable_peers = nodes_[source].readable_peers;
  while (channel.is_open && channel.budget >= 1 && readable_peers.contains(PeerId(destination))) {
    Bytes bytes(static_cast<std::size_t>(std::min(channel.budget, 1400.0)));
    bytes.resize(
        get_core(source).get_channel_handler().read_channel_bytes(PeerId(destination), bytes, get_time(source)));
    if (bytes.empty()) readable_peers.erase(PeerId(destination));
    channel.budget -= static_cast<double>(bytes.size());
    channel.sent_bytes += bytes.size();
    channel.in_flight.emplace_back(elapsed_time_ + channel.delay, std::move(bytes));
    process_timeouts(source);
  }
  channel.backlog_time = channel.is_open && channel.budget < 1 ? channel.backlog_time + tick : Duration{};
  if (channel.reports_rate && channel.backlog_time >= 1s) {
    channel.backlog_time = {};
    get_core(source).get_channel_handler().handle_channel_state(PeerId(destination), {true, channel.rate},
                                                                get_time(source));
  }
  for (; !channel.in_flight.empty() && channel.in_flight.front().first <= elapsed_time_;
       channel.in_flight.pop_front()) {
    channel.recorder.record_bytes(channel.in_flight.front().second, elapsed_time_);
    get_core(destination)
        .get_channel_handler()
        .write_channel_bytes(PeerId(source), channel.in_flight.front().second, get_time(source), get_time(destination));
  }
}

void TestNetwork::process_timeouts(std::size_t index) {
  BulkCore* core = nodes_[index].core.get();
  for (int count = 0; core != nullptr && core->get_next_timeout() <= get_time(index); ++count) {
    KESTREL_CHECK(count < 100'000);
    core->process_timeouts(get_time(index));
  }
}

}  // namespace kestrel
