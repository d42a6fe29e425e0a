// Runs the FleetNode on a thread of its own, so that neither its disk writes nor its signatures delay a packet.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "api/fleet_routes.hpp"
#include "config/roster.hpp"
#include "platform/event_loop.hpp"

namespace kestrel {

// Called on the service's thread. None may block.
struct FleetCallbacks {
  std::function<void(std::string peer_name, Bytes message)> send_message;
  // The callback may run on any thread, and sets the times.
  std::function<void(std::function<void(FleetSample)>)> request_sample;
  std::function<void(RosterPointer)> apply_roster;
  std::function<void(FleetControls)> apply_controls;
};

// All methods but start and stop may be called from any thread.
class FleetService final : public FleetBackend, private FleetOutput, private FleetStorage {
 public:
  explicit FleetService(FleetCallbacks callbacks) : callbacks_(std::move(callbacks)) {}
  ~FleetService() override { stop(); }

  void start(const Config& config);
  void stop();

  void update_config(const Config& config);
  void handle_message(std::string peer_name, Bytes message);

  std::shared_ptr<const FleetStatus> get_fleet_status() override;
  void post_request(std::function<void(FleetNode&)> request) override;

 private:
  void send_message(const std::string& peer, Bytes message) override {
    callbacks_.send_message(peer, std::move(message));
  }
  Result<RosterPointer> parse_roster(std::string text, const Key& operator_key) override;
  void apply_roster(RosterPointer roster) override { callbacks_.apply_roster(std::move(roster)); }
  void apply_controls(const FleetControls& controls) override { callbacks_.apply_controls(controls); }

  std::string read_file(std::string_view name) override;
  Result<> replace_file(std::string_view name, std::string_view text) override;
  Result<> append_to_file(std::string_view name, std::string_view text) override;

  void run_loop(FleetSettings settings);
  void request_sample();
  void handle_sample(const FleetSample& sample);

  FleetCallbacks callbacks_;
  EventLoop loop_;
  std::filesystem::path directory_;
  std::optional<FleetNode> node_;
  TimePoint sample_time_ = kDistantPast;
  std::uint64_t logged_event_id_ = 0;
  bool is_stopping_ = false;
  std::atomic<std::size_t> queued_message_count_ = 0;
  std::mutex status_mutex_;
  std::shared_ptr<const FleetStatus> status_ = std::make_shared<FleetStatus>();
  std::thread thread_;
};

}  // namespace kestrel
