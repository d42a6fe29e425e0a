// Decides whether a flow is MAVLink, which class it has, and what each of its datagrams is. See
// journal/flow-classes.md.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <unordered_map>

#include "base/identifiers.hpp"
#include "traffic/mavlink.hpp"
#include "traffic/packet_traits.hpp"

namespace kestrel {

class MavlinkFlow {
 public:
  void parse_datagram(ByteView datagram);

  [[nodiscard]] bool is_recognized() const { return is_recognized_; }
  // The flow is not recognized, but it may have started inside a frame and is too short to tell.
  [[nodiscard]] bool is_undecided() const;
  // Returns the class of the last datagram, which has `size` bytes. The flow's own is kCommand for a ground station,
  // and kPosition for a vehicle. Requires is_recognized().
  [[nodiscard]] TrafficClass get_datagram_class(std::size_t size) const;
  // Returns a lower class for the last datagram, if it must leave the command class while only radios carry that.
  [[nodiscard]] std::optional<TrafficClass> get_radio_class() const;
  // The flow carries an autopilot's telemetry.
  [[nodiscard]] bool has_vehicle() const { return vehicle_systems_.any(); }
  // The last datagram has a command or control message.
  [[nodiscard]] bool has_command() const { return highest_kind_ >= MavlinkKind::kCommand; }
  [[nodiscard]] bool has_only_transfers() const { return highest_kind_ == MavlinkKind::kTransfer; }
  // Of the last datagram. Returns nothing if it has bytes of no frame.
  [[nodiscard]] std::optional<MavlinkCuts> get_cuts() const {
    return has_skipped_bytes_ ? std::nullopt : std::optional(parser_.get_cuts());
  }
  // The receiver accepts the last datagram although others overtake it.
  [[nodiscard]] bool may_be_overtaken() const { return is_aligned() && !has_signed_frame_; }
  // Returns the traits of the last datagram, if it is sent in `traffic_class`.
  [[nodiscard]] PacketTraits get_traits(TrafficClass traffic_class) const;

 private:
  // Why a sender counts as a controller.
  struct Controller {
    bool is_ground_station = false;
    bool has_control = false;
    bool has_command = false;
  };

  [[nodiscard]] bool is_aligned() const { return !has_skipped_bytes_ && !has_split_frames_; }
  void handle_frame(const MavlinkFrame& frame);
  void remove_vehicle_controllers(std::uint8_t system_id);
  void handle_state(std::uint64_t key);

  MavlinkParser parser_;
  std::size_t datagram_count_ = 0;
  std::size_t byte_count_ = 0;
  bool is_recognized_ = false;
  std::optional<TrafficClass> traffic_class_;
  std::bitset<256> vehicle_systems_;
  std::bitset<256> state_systems_;  // That have sent state which only an autopilot has.
  bool has_ground_station_ = false;
  bool has_controller_ = false;
  bool has_control_stream_ = false;
  bool has_discarded_start_ = false;  // The controllers from before the parser's false start are forgotten.
  // A whole frame that arrives between the two parts of another corrupts that one.
  bool has_split_frames_ = false;
  // A controller's frame has shared a datagram with a signed one of another sender, which it would take along.
  bool has_mixed_signed_senders_ = false;
  // The system and component of each ground station, and of each sender of control messages or commands.
  std::map<std::pair<std::uint8_t, std::uint8_t>, Controller> controllers_;
  std::uint64_t datagram_index_ = 0;
  std::unordered_map<std::uint64_t, std::uint64_t> state_indexes_;  // Of the last datagram with each state key.

  // Of the last datagram.
  MavlinkKind highest_kind_ = MavlinkKind::kTransfer;
  bool has_signed_frame_ = false;
  bool has_signed_routed_frame_ = false;  // From a sender that is not in controllers_.
  bool has_failsafe_frame_ = false;       // A heartbeat or a command's acknowledgement.
  bool has_controller_frame_ = false;     // From one of controllers_.
  bool has_urgent_frame_ = false;
  bool has_skipped_bytes_ = false;
  std::uint64_t state_key_ = 0;
  std::uint64_t state_previous_index_ = 0;  // Of the datagram that had state_key_ before.
};

}  // namespace kestrel
