#include "traffic/mavlink_flow.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// Random bytes resemble a run of frames now and then, so after this many datagrams only a checksum is evidence.
constexpr std::size_t kProbeDatagramCount = 16;
constexpr std::size_t kMinRunLength = MavlinkParser::kMinRunLength;
// The end of a frame and a run, all of the largest size.
constexpr std::size_t kMaxProbeSize = (kMinRunLength + 1) * 280;
// Above any request or mission item.
constexpr std::size_t kMaxCommandDatagramSize = 64;
// Bounds the memory of a flow of many instances, such as ADS-B targets.
constexpr std::size_t kMaxStateKeyCount = 512;
constexpr std::size_t kMaxControllerCount = 64;
constexpr std::uint32_t kHeartbeatId = 0;
constexpr std::uint32_t kCommandAckId = 77;
constexpr std::uint8_t kAutopilotComponentId = 1;
// SYS_STATUS, ATTITUDE, RC_CHANNELS and VFR_HUD. A script with the autopilot's component id can send other state.
constexpr std::uint32_t kAutopilotStateIds[] = {1, 30, 65, 74};

}  // namespace

void MavlinkFlow::parse_datagram(ByteView datagram) {
  highest_kind_ = MavlinkKind::kTransfer;
  has_signed_frame_ = has_signed_routed_frame_ = false;
  has_urgent_frame_ = has_failsafe_frame_ = has_controller_frame_ = false;
  state_key_ = 0;
  ++datagram_index_;
  const std::size_t skipped_size =
      parser_.parse_datagram(datagram, [this](const MavlinkFrame& frame) { handle_frame(frame); });
  has_skipped_bytes_ = skipped_size > 0;
  has_split_frames_ |= parser_.has_partial_frame();
  has_mixed_signed_senders_ |= has_controller_frame_ && has_signed_routed_frame_;
  // kProbeDatagramCount short datagrams may not hold a run.
  if (is_undecided()) is_recognized_ = parser_.get_run_length() >= kMinRunLength;
  byte_count_ += datagram.size();
  if (!is_recognized_ && !datagram.empty() && ++datagram_count_ <= kProbeDatagramCount) {
    is_recognized_ = parser_.get_run_length() >= kMinRunLength ||
                     (skipped_size == 0 && (datagram_count_ == 1 || !parser_.has_partial_frame()));
  }
  if (!is_recognized_) {
    vehicle_systems_.reset();
    state_systems_.reset();
    has_ground_station_ = has_controller_ = has_control_stream_ = false;
  } else if (has_controller_) {
    traffic_class_ = TrafficClass::kCommand;
  } else if (has_vehicle()) {
    traffic_class_ = TrafficClass::kPosition;
  } else if (!traffic_class_) {
    traffic_class_ = has_ground_station_ ? TrafficClass::kCommand : TrafficClass::kPosition;
  }
}

bool MavlinkFlow::is_undecided() const { return !is_recognized_ && byte_count_ <= kMaxProbeSize; }

void MavlinkFlow::handle_frame(const MavlinkFrame& frame) {
  using enum MavlinkKind;
  const MavlinkKind kind = frame.get_kind();
  is_recognized_ = is_recognized_ || frame.is_verified_heartbeat();
  highest_kind_ = std::max(highest_kind_, kind);
  has_signed_frame_ |= frame.is_signed;
  has_urgent_frame_ |= kind == kEvent || kind == kCommand;
  has_failsafe_frame_ |= frame.message_id == kHeartbeatId || frame.message_id == kCommandAckId;
  if (kind == kState) handle_state(frame.compute_state_key());

  if (parser_.has_false_start() && !std::exchange(has_discarded_start_, true)) {
    controllers_.clear();
    has_controller_ = has_control_stream_ = false;
  }
  // While the parser resynchronizes, payload bytes can pass for a frame, which must not change the class.
  if (!frame.is_reliable) return;
  if (frame.is_from_ground_station()) {
    has_ground_station_ = true;
  } else if (kind <= kEvent && frame.component_id == kAutopilotComponentId) {
    vehicle_systems_.set(frame.system_id);
    if (std::ranges::count(kAutopilotStateIds, frame.message_id) > 0 && !state_systems_.test(frame.system_id)) {
      state_systems_.set(frame.system_id);
      remove_vehicle_controllers(frame.system_id);
    }
  }
  // A vehicle's commands to its own camera or gimbal are copied into its telemetry, and its autopilot echoes the
  // sticks.
  const bool is_vehicle = vehicle_systems_.test(frame.system_id);
  const bool is_control = kind == kControl && !(is_vehicle && frame.component_id == kAutopilotComponentId);
  const bool is_command = kind == kCommand && !is_vehicle;
  has_controller_ |= is_control || is_command;
  has_control_stream_ |= is_control;
  const std::pair sender(frame.system_id, frame.component_id);
  const bool is_controller = is_control || is_command || frame.is_from_ground_station();
  if (is_controller && controllers_.size() < kMaxControllerCount) {
    Controller& controller = controllers_[sender];
    controller.is_ground_station |= frame.is_from_ground_station();
    controller.has_control |= is_control;
    controller.has_command |= is_command;
  }
  const bool is_routed = !is_controller && !controllers_.contains(sender);
  has_controller_frame_ |= !is_routed;
  has_signed_routed_frame_ |= is_routed && frame.is_signed;
}

// A flow can start with the vehicle's echo of the sticks, or with its command to its own camera.
void MavlinkFlow::remove_vehicle_controllers(std::uint8_t system_id) {
  if (controllers_.size() == kMaxControllerCount) return;  // Further senders are unknown.
  const std::size_t removed_count = std::erase_if(controllers_, [&](const auto& entry) {
    const auto& [sender, controller] = entry;
    return sender.first == system_id && !controller.is_ground_station &&
           (sender.second == kAutopilotComponentId || !controller.has_control);
  });
  if (removed_count == 0) return;
  has_controller_ = has_control_stream_ = false;
  for (const auto& [sender, controller] : controllers_) {
    has_controller_ |= controller.has_control || controller.has_command;
    has_control_stream_ |= controller.has_control;
  }
}

// A datagram is thinned as its rarest state is, so that frequent state beside it does not stand for that.
void MavlinkFlow::handle_state(std::uint64_t key) {
  if (state_indexes_.size() >= kMaxStateKeyCount) state_indexes_.clear();
  const std::uint64_t previous_index = std::exchange(state_indexes_[key], datagram_index_);
  if (state_key_ != 0 && previous_index >= state_previous_index_) return;
  state_key_ = key;
  state_previous_index_ = previous_index;
}

TrafficClass MavlinkFlow::get_datagram_class(std::size_t size) const {
  if (traffic_class_ != TrafficClass::kCommand || has_command() || !is_aligned()) return *traffic_class_;
  // Each sender has its own sequence numbers and signature timestamps, so the messages that a router adds to a
  // controller's flow need not keep its order.
  if (!has_controller_frame_ && !(has_signed_frame_ && has_mixed_signed_senders_)) return TrafficClass::kPosition;
  if (has_signed_frame_) return TrafficClass::kCommand;
  // A slow radio cannot carry an upload or a correction within the command deadline.
  return !has_vehicle() && size > kMaxCommandDatagramSize ? TrafficClass::kDefault : TrafficClass::kCommand;
}

// A radio cannot carry a burst of requests between two stick packets, and an autopilot ignores their order.
std::optional<TrafficClass> MavlinkFlow::get_radio_class() const {
  if (!has_control_stream_ || has_command() || has_failsafe_frame_ || !may_be_overtaken()) return std::nullopt;
  return highest_kind_ == MavlinkKind::kTransfer ? TrafficClass::kDefault : TrafficClass::kPosition;
}

PacketTraits MavlinkFlow::get_traits(TrafficClass traffic_class) const {
  const bool is_command_class = traffic_class == TrafficClass::kCommand;
  if (highest_kind_ == MavlinkKind::kControl) return {.is_urgent = has_urgent_frame_};
  if (has_urgent_frame_) return {.is_urgent = true, .is_deferrable = is_command_class && !has_command()};
  // A key guarantees state a turn under overload, which would delay stick input.
  return {.supersession_key = has_control_stream_ ? 0 : state_key_,
          .is_deferrable = is_command_class || state_key_ == 0};
}

}  // namespace kestrel
