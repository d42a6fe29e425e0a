// A NodeBackend that reports a made-up fleet, and a real FleetMonitor that watches it in virtual time.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "../support/temporary_directory.hpp"
#include "api/event_log.hpp"
#include "api/server.hpp"
#include "fleet/fleet_monitor.hpp"

namespace kestrel {

inline constexpr const char* kMarkupName = "<img src=x onerror=\"document.title='injected'\">";

inline PeerStatus make_healthy_peer(const std::string& name, int index = 0) {
  PeerStatus peer{.name = name,
                  .is_connected = true,
                  .silence = 20ms,
                  .clock_uncertainty = 4ms,
                  .deadlines = {80ms, 150ms, 500ms, 200ms},
                  .guaranteed_ages = {95ms},
                  .predicted_command_miss_ratio = 1e-5,
                  .usable_video_rate_kbit = 4200};
  const auto add_path = [&](std::string link_name, Duration round_trip, double radio_loss) -> PathStatus& {
    return peer.paths.emplace_back(PathStatus{.link_name = std::move(link_name),
                                              .state = PathState::kAlive,
                                              .is_receiving = true,
                                              .answer_age = 400ms,
                                              .min_round_trip = round_trip + index % 7 * 1ms,
                                              .queue_delay = 2ms,
                                              .radio_loss = radio_loss,
                                              .send_rate_kbit = 40,
                                              .allowed_rate_kbit = 64,
                                              .mtu = 1500});
  };
  add_path("mesh", 20ms, index % 13 * 0.01).endpoint = fmt::format("192.168.10.{}:7470", index + 2);
  add_path("lte", 60ms, index % 5 * 0.01);
  auto& reasons = add_path("satellite", 600ms, 0.01).avoidance_reasons;
  reasons[to_index(TrafficClass::kCommand)] = reasons[to_index(TrafficClass::kVideo)] = "too slow for the deadline";
  add_path("radio-" + name, 30ms, 0.02);
  return peer;
}

// A command post with 52 peers: drone-2 is shed, drone-3 cannot hold P1, the video of drone-4 has stopped, engine-7 is
// lost and engine-9 was never heard.
inline EngineStatus make_fleet_status() {
  EngineStatus status{.name = "post-1"};
  for (const char* name : {"mesh", "lte", "satellite"}) {
    status.links.push_back({.name = name, .is_up = true, .sent_bytes = {9000, 2000, 700, 300}});
  }
  for (int index = 0; index < 52; ++index) {
    const std::string name = index < 12 ? fmt::format("drone-{}", index + 1) : fmt::format("engine-{}", index - 11);
    status.peers.push_back(make_healthy_peer(name, index));
    status.links.push_back({.name = "radio-" + name, .type = LinkType::kSerial, .is_up = name != "engine-9"});
  }
  status.peers[1].streams.push_back({.flow = "10.99.0.1:40000 > 10.99.0.3:5600",
                                     .usable_links = {"mesh"},
                                     .offered_rate_kbit = 4000,
                                     .parity_ratio = 0.25,
                                     .predicted_miss_ratio = 0.02,
                                     .measured_miss_ratio = 0.03,
                                     .shed_ratio = 0.4,
                                     .shed_reason = "the usable links are slower than the stream",
                                     .protection = Protection::kNone});
  status.peers[3].incoming_streams = {{"10.99.0.1:5600", 0, 0, 0, 8s, 8s}};
  status.peers[2].deadlines[to_index(TrafficClass::kCommand)] = 400ms;
  status.peers[2].command_warning = "only the satellite is alive";
  for (PathStatus& path : status.peers[2].paths) {
    path.state = path.link_name == "satellite" ? PathState::kAlive : PathState::kDead;
  }
  for (PeerStatus* peer : {&status.peers[18], &status.peers[20]}) {
    peer->is_connected = false;
    peer->silence = peer->name == "engine-7" ? std::optional<Duration>(42s) : std::nullopt;
    for (PathStatus& path : peer->paths) {
      path.state = PathState::kDead;
      path.is_receiving = false;
    }
  }
  status.classes[to_index(TrafficClass::kVideo)].dropped_packets[to_index(DropReason::kShed)] = 1234;
  return status;
}

class FakeNode final : public NodeBackend, public FleetBackend {
 public:
  FakeNode() { add_samples(); }

  template <typename Modification>
  void modify_status(Modification modification) {
    const std::lock_guard lock(mutex_);
    modification(status_);
    add_samples();
  }

  std::shared_ptr<const FleetStatus> get_fleet_status() override {
    const std::lock_guard lock(mutex_);
    return fleet_status_;
  }

  DaemonStatus get_daemon_status() override {
    const std::lock_guard lock(mutex_);
    return daemon_status_;
  }

  void set_dashboard_problem(std::optional<Problem> problem) override {
    const std::lock_guard lock(mutex_);
    daemon_status_.problems = problem ? std::vector{*problem} : std::vector<Problem>();
  }

  EventLog& get_event_log() override { return events_; }

  // Each snapshot has more video than the previous one, and more voice from drone-3 that took 320 ms.
  void request_status(std::function<void(EngineStatus)> callback) override {
    const std::lock_guard lock(mutex_);
    ClassCounters& video = status_.classes[to_index(TrafficClass::kVideo)];
    video.delivered_packets += 400;
    video.delivered_bytes += 500'000;
    if (const auto peer = std::ranges::find(status_.peers, "drone-3", &PeerStatus::name); peer != status_.peers.end()) {
      DelayTotals& voice = peer->received_delays[to_index(TrafficClass::kVoice)];
      voice = {voice.packet_count + 50, voice.delay_sum + 50 * 320ms};
    }
    if (is_paused) {
      paused_callback_ = std::move(callback);
    } else {
      callback(status_);
    }
    ++status_request_count;
  }

  void resume_status() {
    const std::lock_guard lock(mutex_);
    is_paused = false;
    paused_callback_(status_);
  }

  void request_peer_status(std::string peer_name, std::function<void(std::optional<PeerStatus>)> callback) override {
    callback(find_peer(peer_name));
  }

  // The link "lte" loses every request.
  void request_ping(PingRequest request, std::function<void(PingOutcome)> callback) override {
    const auto peer = find_peer(request.peer_name);
    if (!peer) return callback(PingOutcome::kUnknownPeer);
    if (!peer->is_connected) return callback(PingOutcome::kUnreachable);
    const std::string link_name = request.link_name.empty() ? "mesh" : request.link_name;
    if (std::ranges::count(peer->paths, link_name, &PathStatus::link_name) == 0) {
      return callback(PingOutcome::kUnknownLink);
    }
    callback(PingOutcome::kSent);
    if (link_name != "lte") {
      server.load()->handle_ping_reply({request.request_id, 20ms + to_index(request.traffic_class) * 1ms, link_name});
    }
  }

  std::atomic<ApiServer*> server = nullptr;
  std::atomic<bool> is_paused = false;
  std::atomic<int> status_request_count = 0;

 private:
  // Advances the time until every problem has been raised or cleared.
  void add_samples() {
    for (const TimePoint end_time = now_ + 8s; now_ < end_time; now_ += 500ms) {
      for (PeerStatus& peer : status_.peers) {
        ClassCounters& video = peer.classes[to_index(TrafficClass::kVideo)];
        video.acknowledged_packets = video.offered_packets += peer.streams.size();
      }
      fleet_status_ = std::make_shared<FleetStatus>(monitor_.add_sample({.engine = status_, .time = now_}));
    }
  }

  std::optional<PeerStatus> find_peer(const std::string& name) {
    const std::lock_guard lock(mutex_);
    const auto peer = std::ranges::find(status_.peers, name, &PeerStatus::name);
    return peer == status_.peers.end() ? std::nullopt : std::optional(*peer);
  }

  TemporaryDirectory directory_;
  EventLog events_{{directory_.get_path("events.jsonl")}};
  std::mutex mutex_;
  EngineStatus status_ = make_fleet_status();
  std::function<void(EngineStatus)> paused_callback_;
  TimePoint now_;
  FleetMonitor monitor_;
  std::shared_ptr<const FleetStatus> fleet_status_;
  DaemonStatus daemon_status_;
};

}  // namespace kestrel
