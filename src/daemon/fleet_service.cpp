#include "daemon/fleet_service.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <fstream>
#include <sstream>

#include "base/file_output.hpp"
#include "platform/clock.hpp"

namespace kestrel {
namespace {

// A sample costs the data plane a few microseconds for each peer, so a gateway takes them less often.
constexpr Duration kMinSampleInterval = 500ms;
constexpr Duration kSampleIntervalPerPeer = 1ms;
// Further messages are dropped while the disk stalls the thread. Their senders repeat them.
constexpr std::size_t kMaxQueuedMessageCount = 4096;

WallTime read_wall_time() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

FleetSettings get_fleet_settings(const Config& config) {
  return {.name = config.engine.name,
          .private_key = config.engine.private_key,
          .operator_key = config.roster.operator_key,
          .roster = config.roster.current,
          .revoked_keys = config.roster.revoked_keys,
          .is_watching = config.node.is_watching,
          .allowances = config.allowances,
          .command_deadline = config.engine.classes[to_index(TrafficClass::kCommand)].deadline,
          .shared_prefixes = list_shared_prefixes(config.engine.peers)};
}

}  // namespace

void FleetService::start(const Config& config) {
  directory_ = get_fleet_directory(config.node.state_directory);
  thread_ = std::thread(&FleetService::run_loop, this, get_fleet_settings(config));
}

void FleetService::stop() {
  if (!thread_.joinable()) return;
  loop_.post_task([this] { is_stopping_ = true; });
  thread_.join();
}

void FleetService::run_loop(FleetSettings settings) {
  prctl(PR_SET_NAME, "fleet");
  node_.emplace(std::move(settings), static_cast<FleetOutput&>(*this), static_cast<FleetStorage&>(*this), read_clock(),
                read_wall_time());
  logged_event_id_ = node_->get_event_log().get_events().back().id;
  while (!is_stopping_) {
    if (read_clock() >= sample_time_) request_sample();
    loop_.dispatch_events(sample_time_, read_clock());
  }
  node_->advance_time(read_clock(), read_wall_time());
  node_->stop();
}

void FleetService::request_sample() {
  sample_time_ = kNever;
  callbacks_.request_sample([this](FleetSample sample) {
    sample.time = read_clock();
    sample.wall_time = read_wall_time();
    loop_.post_task([this, sample = std::move(sample)] { handle_sample(sample); });
  });
}

void FleetService::handle_sample(const FleetSample& sample) {
  const auto peer_count = static_cast<Duration::rep>(sample.engine.peers.size());
  sample_time_ = sample.time + std::max(kMinSampleInterval, peer_count * kSampleIntervalPerPeer);
  node_->add_sample(sample);
  // The engine logs peers and paths itself.
  const std::deque<Event>& events = node_->get_event_log().get_events();
  for (auto event = std::ranges::upper_bound(events, logged_event_id_, {}, &Event::id); event != events.end();
       ++event) {
    if (event->transition == Transition::kChanged && event->topic != Topic::kPeer && event->topic != Topic::kStream) {
      spdlog::info("{}: {}", kTopicNames[to_index(event->topic)], fmt::format("{:?}", event->detail));
    }
    logged_event_id_ = event->id;
  }
  std::shared_ptr<const FleetStatus> status = node_->get_status();
  const std::lock_guard lock(status_mutex_);
  status_.swap(status);
}

void FleetService::update_config(const Config& config) {
  post_request([settings = get_fleet_settings(config)](FleetNode& node) { node.update_settings(settings); });
}

void FleetService::handle_message(std::string peer_name, Bytes message) {
  if (queued_message_count_ >= kMaxQueuedMessageCount) return;
  ++queued_message_count_;
  post_request([this, peer_name = std::move(peer_name), message = std::move(message)](FleetNode& node) {
    --queued_message_count_;
    node.handle_message(peer_name, message);
  });
}

std::shared_ptr<const FleetStatus> FleetService::get_fleet_status() {
  const std::lock_guard lock(status_mutex_);
  return status_;
}

void FleetService::post_request(std::function<void(FleetNode&)> request) {
  loop_.post_task([this, request = std::move(request)] {
    node_->advance_time(read_clock(), read_wall_time());
    request(*node_);
  });
}

Result<RosterPointer> FleetService::parse_roster(std::string text, const Key& operator_key) {
  return kestrel::parse_roster(std::move(text), kRosterFileName, operator_key);
}

std::string FleetService::read_file(std::string_view name) {
  std::ostringstream text;
  text << std::ifstream(directory_ / name, std::ios::binary).rdbuf();
  return std::move(text).str();
}

Result<> FleetService::replace_file(std::string_view name, std::string_view text) {
  return write_file(directory_ / name, text, kPublicFileMode, ExistingFile::kReplace);
}

Result<> FleetService::append_to_file(std::string_view name, std::string_view text) {
  const std::filesystem::path path = directory_ / name;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (file.is_open() && write(file.get_number(), text.data(), text.size()) == static_cast<ssize_t>(text.size())) {
    return {};
  }
  return make_system_error("cannot append to {:?}", path.string());
}

}  // namespace kestrel
