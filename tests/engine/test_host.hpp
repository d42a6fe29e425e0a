// One node of an EngineNetwork: its clock, its engine, and the applications at the ends of its bulk channels.
#pragma once

#include <functional>
#include <map>

#include "sharded_engine.hpp"

namespace kestrel {

class EngineNetwork;

class TestHost final : private ShardedOutput, private ChannelHandler {
 public:
  using Input = std::function<void(ShardedEngine&, TimePoint)>;

  // The byte counts of the current channel to one peer.
  struct Channel {
    std::uint64_t sent_bytes = 0;
    std::uint64_t received_bytes = 0;
  };

  TestHost(EngineNetwork& network, std::size_t index, std::uint64_t seed);

  // Each start is a new boot, with a new clock offset.
  void start_engine();
  // Starts the running engine again with the certificates and endpoints that a daemon saves.
  void restart_engine();
  void stop_engine();
  void pause_engine() { is_paused_ = true; }
  void resume_engine();
  void step_clock(Duration step) { clock_offset_ += step; }
  void reload_settings();
  // Adds `policy` to the settings, removes the peers that it revokes, and reloads.
  void apply_policy(ByteView policy);
  // Removes the link and its paths from the settings, and reloads them.
  void remove_link(const std::string& name);
  // Passes `input` to the engine now, or when it resumes. A stopped engine loses it.
  void submit_input(Input input);

  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // On the network's clock.
  [[nodiscard]] Duration get_start_time() const { return start_time_; }
  [[nodiscard]] ShardedEngine& get_engine() { return *engine_; }
  [[nodiscard]] TimePoint get_time() const;
  [[nodiscard]] PeerStatus get_peer_status(std::size_t peer) const;
  [[nodiscard]] std::uint64_t get_drop_count(TrafficClass traffic_class, DropReason reason) const;
  [[nodiscard]] std::uint64_t get_rejected_count(FrameError error) const;

  // On the network's clock.
  [[nodiscard]] Duration get_next_timeout() const;
  void process_timeouts() {
    engine_->process_timeouts(get_time(),
                              {.pass_interval = pass_interval, .next_pass_time = get_time() + pass_interval});
  }

  // Each channel from this host, present or future, carries `byte_count` bytes in all.
  void set_channel_size(std::uint64_t byte_count);

  EngineSettings settings;
  double drift = 0;  // Set only while the engine is stopped, or at time zero.
  bool has_busy_links = false;
  bool has_waiting_stream = false;  // The result of ChannelHandler::has_waiting_data.
  std::size_t channel_open_count = 0;
  Duration pass_interval{};  // If positive, timers run only at its multiples.
  Duration wall_clock_error{};
  std::map<std::size_t, Channel> channels;
  std::vector<PingReply> ping_replies;
  std::size_t received_policy_count = 0;
  std::size_t delivered_count = 0;  // Of the IP packets that the engine has written to this host.
  std::vector<std::string> log_messages;
  bool is_autopilot_slowed = false;  // Outlives a restart.
  std::map<Endpoint, std::optional<SpliceAnchor>> splice_anchors;
  int splice_anchor_change_count = 0;
  Bytes stored_focus;  // So does this.
  // These two are what restart_engine restores.
  std::optional<std::vector<std::uint16_t>> autopilot_ports;
  std::vector<std::shared_ptr<const Certificate>> disputed_certificates;
  Duration policy_write_duration = 20ms;

 private:
  void send_datagram(LinkId link, const Endpoint& destination, ByteView datagram, TrafficClass traffic_class) override;
  [[nodiscard]] bool is_link_busy(LinkId /*link*/) const override { return has_busy_links; }
  bool send_serial_frame(LinkId link, ByteView frame) override;
  void deliver_packet(ByteView packet, TimePoint expiry_time) override;
  std::optional<Duration> read_wall_clock_offset() override;
  void log_event(std::string_view message) override { log_messages.emplace_back(message); }
  void handle_ping_reply(const PingReply& reply) override { ping_replies.push_back(reply); }
  void handle_policy(ByteView policy, std::string_view peer_name) override;
  void handle_policy_confirmation() override { settings.policy_standing = PolicyStanding::kStored; }
  void handle_video_focus(const VideoFocus& focus) override {
    stored_focus = encode_focus_message({focus}, get_time());
  }
  void record_splice_anchor(const Endpoint& viewer, const std::optional<SpliceAnchor>& anchor) override {
    splice_anchors[viewer] = anchor;
    ++splice_anchor_change_count;
  }
  [[nodiscard]] std::optional<SpliceAnchor> find_splice_anchor(const Endpoint& viewer) const override {
    const auto entry = splice_anchors.find(viewer);
    return entry == splice_anchors.end() ? std::nullopt : entry->second;
  }
  void record_autopilot_ports(std::span<const std::uint16_t> ports) override {
    autopilot_ports.emplace(ports.begin(), ports.end());
  }
  void record_disputed_certificates(std::span<const std::shared_ptr<const Certificate>> certificates) override {
    disputed_certificates.assign(certificates.begin(), certificates.end());
  }
  void record_autopilot_slowdown(bool is_slowed) override { is_autopilot_slowed = is_slowed; }
  [[nodiscard]] bool has_inherited_autopilot_slowdown() const override { return is_autopilot_slowed; }

  void handle_channel_open(PeerId peer, TimePoint now) override;
  std::size_t read_channel_bytes(PeerId peer, MutableByteView output, TimePoint now) override;
  void write_channel_bytes(PeerId peer, ByteView bytes, TimePoint peer_time, TimePoint now) override;
  void handle_channel_state(PeerId /*peer*/, const ChannelState& /*state*/, TimePoint /*now*/) override {}
  bool has_waiting_data(PeerId /*peer*/, TimePoint /*time*/) override { return has_waiting_stream; }

  void handle_registry_change() override;
  void attach_engine();

  EngineNetwork& network_;
  std::size_t index_;
  SeededRandom random_;
  Duration start_time_{};
  Duration clock_offset_{};
  bool is_paused_ = false;
  std::vector<Input> queued_inputs_;
  std::uint64_t channel_size_ = 0;
  std::map<LinkId, std::size_t> medium_indexes_;
  std::map<PeerId, std::size_t> peer_indexes_;
  std::unique_ptr<ShardedEngine> engine_;
};

}  // namespace kestrel
