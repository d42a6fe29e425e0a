#include "test_host.hpp"

#include <fmt/core.h>

#include "engine_network.hpp"

namespace kestrel {
namespace {

std::uint8_t get_stream_byte(std::size_t source, std::uint64_t offset) {
  const std::uint64_t mixed = (offset + (source << 40)) * 0x9e3779b97f4a7c15;
  return (mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9 >> 56;
}

}  // namespace

TestHost::TestHost(EngineNetwork& network, std::size_t index, std::uint64_t seed)
    : network_(network), index_(index), random_(seed) {}

std::optional<Duration> TestHost::read_wall_clock_offset() {
  return 1'800'000'000s + network_.get_time() + wall_clock_error - get_time().time_since_epoch();
}

TimePoint TestHost::get_time() const {
  return TimePoint{clock_offset_ + network_.get_time() + scale_duration(network_.get_time(), drift)};
}

Duration TestHost::get_next_timeout() const {
  if (!engine_ || is_paused_) return Duration::max();
  const Duration wait = engine_->get_next_timeout() - get_time();
  const Duration timeout =
      network_.get_time() + (wait > 0us ? std::max(1us, scale_duration(wait, 1 / (1 + drift))) : 0us);
  return pass_interval > 0us ? (timeout + pass_interval - 1us) / pass_interval * pass_interval : timeout;
}

void TestHost::start_engine() {
  stop_engine();
  start_time_ = network_.get_time();
  clock_offset_ = Duration{random_.draw_integer() % Duration{1000h}.count()};
  engine_ = std::make_unique<ShardedEngine>(settings, static_cast<ShardedOutput&>(*this),
                                            static_cast<ChannelHandler*>(this), random_, get_time());
  attach_engine();
  if (const std::optional<FocusMessage> stored = parse_focus_message(stored_focus, get_time())) {
    engine_->restore_video_focus(stored->focus, /*is_same_boot=*/false, get_time());
  }
}

void TestHost::restart_engine() {
  RegistryChange change{disputed_certificates};
  for (const PeerEntry& peer : engine_->list_peer_entries()) {
    if (peer.certificate) change.additions.push_back(peer.certificate);
  }
  const std::vector<LearnedEndpoint> endpoints = engine_->list_learned_endpoints();
  start_engine();
  engine_->apply_registry_change(change, get_time());
  engine_->restore_endpoints(endpoints, get_time());
  if (autopilot_ports) engine_->restore_autopilot_ports(std::vector(*autopilot_ports), get_time());
}

void TestHost::stop_engine() {
  engine_.reset();
  queued_inputs_.clear();
  channels.clear();
  is_paused_ = false;
}

void TestHost::resume_engine() {
  is_paused_ = false;
  for (Input& input : std::exchange(queued_inputs_, {})) submit_input(std::move(input));
}

void TestHost::reload_settings() {
  submit_input([this](ShardedEngine& engine, TimePoint now) {
    engine.update_settings(settings, now);
    attach_engine();
  });
}

void TestHost::apply_policy(ByteView policy) {
  TrustStore store = *settings.trust_store;
  if (!store.add_policy(policy).value_or(false)) return;
  std::erase_if(settings.peers, [&](const PeerSettings& peer) { return store.is_revoked(peer.get_member()); });
  settings.trust_store = std::make_shared<TrustStore>(std::move(store));
  reload_settings();
}

void TestHost::handle_policy(ByteView policy, std::string_view /*peer_name*/) {
  ++received_policy_count;
  network_.schedule_action(policy_write_duration, [this, bytes = copy_bytes(policy)] { apply_policy(bytes); });
}

void TestHost::remove_link(const std::string& name) {
  std::erase_if(settings.links, [&](const LinkSettings& link) { return link.name == name; });
  for (PeerSettings& peer : settings.peers) {
    std::erase_if(peer.paths, [&](const PathSettings& path) { return path.link_name == name; });
  }
  reload_settings();
}

void TestHost::attach_engine() {
  for (std::size_t index = 0; index < network_.media.size(); ++index) {
    if (const std::optional<LinkId> link = engine_->find_link(network_.media[index].name)) {
      medium_indexes_[*link] = index;
      engine_->set_link_state(*link, true, network_.media[index].mtu, get_time());
    }
  }
  handle_registry_change();
}

void TestHost::handle_registry_change() {
  for (std::size_t index = 0; index < network_.get_host_count(); ++index) {
    if (const std::optional<PeerId> peer = engine_->find_peer(get_node_name(index))) peer_indexes_[*peer] = index;
  }
}

void TestHost::submit_input(Input input) {
  if (!engine_) return;
  if (is_paused_) return queued_inputs_.push_back(std::move(input));
  input(*engine_, get_time());
}

PeerStatus TestHost::get_peer_status(std::size_t peer) const {
  return engine_->get_peer_status(engine_->find_peer(get_node_name(peer)).value(), get_time()).value();
}

std::uint64_t TestHost::get_drop_count(TrafficClass traffic_class, DropReason reason) const {
  return engine_->get_node_status().classes[to_index(traffic_class)].dropped_packets[to_index(reason)];
}

std::uint64_t TestHost::get_rejected_count(FrameError error) const {
  return engine_->get_node_status().rejected_frames[to_index(error)];
}

void TestHost::send_datagram(LinkId link, const Endpoint& destination, ByteView datagram,
                             TrafficClass /*traffic_class*/) {
  network_.send_datagram(medium_indexes_.at(link), index_, destination, datagram);
}

bool TestHost::send_serial_frame(LinkId link, ByteView frame) {
  network_.send_serial_bytes(medium_indexes_.at(link), index_, frame);
  return true;
}

void TestHost::deliver_packet(ByteView packet, TimePoint expiry_time) {
  ++delivered_count;
  if (get_time() <= expiry_time) network_.check_delivery(index_, packet);
}

void TestHost::set_channel_size(std::uint64_t byte_count) {
  channel_size_ = byte_count;
  submit_input([](ShardedEngine& engine, TimePoint now) {
    for (const PeerId peer : engine.list_peers()) engine.notify_channel_readable(peer, now);
  });
}

void TestHost::handle_channel_open(PeerId peer, TimePoint /*now*/) {
  channels[peer_indexes_.at(peer)] = {};
  ++channel_open_count;
}

std::size_t TestHost::read_channel_bytes(PeerId peer, MutableByteView output, TimePoint /*now*/) {
  Channel& channel = channels.at(peer_indexes_.at(peer));
  output = output.first(std::min<std::uint64_t>(output.size(), channel_size_ - channel.sent_bytes));
  for (std::uint8_t& byte : output) byte = get_stream_byte(index_, channel.sent_bytes++);
  return output.size();
}

void TestHost::write_channel_bytes(PeerId peer, ByteView bytes, TimePoint /*peer_time*/, TimePoint /*now*/) {
  const std::size_t source = peer_indexes_.at(peer);
  Channel& channel = channels.at(source);
  bool is_exact = true;
  for (const std::uint8_t byte : bytes) is_exact &= byte == get_stream_byte(source, channel.received_bytes++);
  if (is_exact || source == network_.faulty_index) return;
  network_.checker.add_violation(
      fmt::format("corrupt: the channel from node {} before offset {}", source, channel.received_bytes));
}

}  // namespace kestrel
