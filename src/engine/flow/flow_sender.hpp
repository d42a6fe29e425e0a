// The sending half of one flow: its packets, until each is acknowledged or expires. A subclass implements a policy.
#pragma once

#include "base/packet_buffer.hpp"
#include "engine/connection/path_selector.hpp"
#include "engine/flow/memory_account.hpp"
#include "engine/scheduler/queue_limiter.hpp"
#include "traffic/media_info.hpp"

namespace kestrel {

// A flow has at most this many packets between its oldest unfinished one and its newest one.
inline constexpr std::size_t kFlowWindow = 16384;
// Default traffic that has not arrived after this long is left to the application to recover.
inline constexpr Duration kDefaultLifetime = 6s;

struct SendContext {
  ConnectionState& state;
  FrameWriter& writer;
  PathSelector& selector;
  std::size_t backlog_bytes = 0;  // The unsent shards of all flows of the class whose turn it is.
  double offered_rate = 0;        // Of the same flows in bytes per second, if their class is urgent.
  MemoryAccount memory{state.node.outbound_flow_bytes,
                       state.node.shards.count};  // Of all flows that are not the channel.
  std::vector<DemandRecord> pending_demands;
};

struct FlowDescription {
  FlowId id{};
  FlowKind kind = FlowKind::kIpPackets;
  Bytes context;
  Policy policy = Policy::kStripe;
  int priority = 0;
  std::optional<LinkId> required_link;
};

struct OfferedPacket {
  ByteView payload;
  TimePoint ingress_time;
  MediaInfo media;
  std::size_t udp_payload_offset = 0;        // Video only: where the UDP payload starts in `payload`.
  bool is_fallback = false;                  // It is of the stream that replaces the flow's own while that is shed.
  const OfferedPacket* auxiliary = nullptr;  // Replaces the packet if its video frame is shed.
  bool is_uncompressed = false;
  bool is_unordered = false;
  std::uint64_t supersession_key = 0;
  bool prefers_radio = false;  // See PathRequest::radio_start_time.
  bool is_deferrable = false;  // Its deadline is the class's max_deadline.
  bool is_selected = false;    // A FlowQueue has judged its age, so the sender does not drop it as stale.
  bool is_forwarded = false;   // See Classification.
  Duration onward_delay{};     // Video only: the part of the deadline that the receiver needs to pass it on.
};

class FlowSender {
 public:
  FlowSender(SendContext& context, FlowDescription description);
  virtual ~FlowSender();

  virtual void offer_packet(const OfferedPacket& offered) = 0;
  // Called once in each pass, before send_next.
  virtual void start_pass() = 0;
  // Appends about one frame. Returns false if nothing can be sent now.
  virtual bool send_next() = 0;
  virtual void handle_grant(const GrantRecord& /*grant*/) {}
  // Returns the source rate that an allocator grants the flow on the path, if one does.
  [[nodiscard]] virtual std::optional<double> get_fair_rate(const PeerPath& /*path*/) const { return std::nullopt; }
  [[nodiscard]] virtual bool is_shedding() const { return false; }
  void handle_item_outcome(PeerPath& path, const SentItem& item, bool has_arrived);

  [[nodiscard]] const FlowDescription& get_description() const { return description_; }
  void set_priority(int priority) { description_.priority = priority; }
  [[nodiscard]] TrafficClass get_class() const { return get_flow_class(description_.id); }
  [[nodiscard]] bool is_idle() const { return packets_.empty() && unconfirmed_.empty(); }
  [[nodiscard]] std::uint64_t get_oldest_sequence() const { return packets_.get_begin(); }
  [[nodiscard]] TimePoint get_oldest_ingress_time() const {
    return packets_.empty() ? kNever : packets_[packets_.get_begin()].ingress_time;
  }
  [[nodiscard]] std::uint64_t get_next_sequence() const { return packets_.get_end(); }
  [[nodiscard]] bool has_unsent_packets() const { return !packets_.empty() && packets_[packets_.get_end() - 1].is_new; }
  // More unsent packets would only wait for the next frame.
  [[nodiscard]] virtual bool has_full_frame() const { return has_unsent_packets(); }
  [[nodiscard]] bool is_window_full(std::size_t max_bytes) const {
    return packets_.size() >= kFlowWindow || held_bytes_ + kMaxPayloadSize > max_bytes;
  }
  [[nodiscard]] TimePoint get_offer_time() const { return offer_time_; }
  [[nodiscard]] std::size_t get_held_bytes() const { return held_bytes_; }
  // Returns bytes per second.
  [[nodiscard]] double get_offered_rate() const;
  // `byte_count` bytes of the flow wait to be offered.
  void set_queued_bytes(std::size_t byte_count) { queued_bytes_ = byte_count; }
  // Counts a packet toward the offered rate, whether or not it is then sent.
  void count_offer(std::size_t size);
  [[nodiscard]] std::uint64_t get_acknowledged_bytes() const { return acknowledged_bytes_; }
  // Returns the most that a record adds to a payload.
  [[nodiscard]] std::size_t get_record_overhead() const;

 protected:
  struct Packet {
    PacketBuffer symbol;
    TimePoint ingress_time;
    std::uint64_t missing_units = 0;  // Not yet acknowledged; 0 once the packet is finished.
    std::uint64_t unsent_units = 0;
    bool is_extended = false;  // No fast path was alive.
    bool is_deferrable = false;
    bool is_selected = false;
    bool is_unordered = false;
    bool is_uncompressed = false;
    bool prefers_radio = false;
    bool is_counted = false;
    bool is_new = true;  // No part of it has been sent.

    // For the policies.
    std::uint8_t attempt_count = 0;
    std::uint8_t extra_copy_count = 0;
    std::uint8_t last_path_id = 0;
    std::uint8_t in_flight_count = 0;
    TimePoint timeout = kNever;
    std::uint64_t supersession_key = 0;
    std::array<std::uint8_t, kPathIdCount> send_counts{};

    [[nodiscard]] ByteView get_payload() const;
  };

  virtual void handle_outcome(PeerPath& path, const SentItem& item, bool has_arrived) = 0;
  // The packet has a new deadline, and slow paths to use.
  virtual void handle_extension(std::uint64_t /*sequence*/) {}

  Packet& append_packet(const OfferedPacket& offered);
  void replace_with_tombstone(Packet& packet);
  // Sends the first run of `units`, or as much of it as fits a frame. Returns the units that were sent.
  std::uint64_t send_source(PeerPath& path, std::uint64_t sequence, std::uint64_t units, ByteUse use, std::uint32_t tag,
                            bool leaves_frame_open = false);
  // Without `row` the frame implies one.
  void send_parity(PeerPath& path, std::uint64_t first, std::size_t count, std::optional<std::uint8_t> row,
                   std::uint32_t tag);

  // `reason` is unset if the packet arrived.
  void finish_packet(Packet& packet, std::optional<DropReason> reason);
  // Counts the packet as arrived, although it may still be sent.
  void count_arrival(Packet& packet);
  void pop_packet();
  // Extends the deadlines if no fast path is alive, and then removes finished and expired packets from the front.
  void expire_packets();

  // Adds `allowance` to the deadline of the flow, at both ends.
  void set_allowance(Duration allowance);
  [[nodiscard]] TimePoint get_deadline(const Packet& packet) const;
  // Returns true if `packet` has waited half of its time, and `backlog_size` unsent bytes need over a quarter of it.
  // An overloaded flow gives up such packets, or each would start just in time and arrive too late.
  [[nodiscard]] bool is_overdue(const Packet& packet, std::size_t backlog_size) const;
  [[nodiscard]] const ClassPaths& get_paths() const { return context_.selector.get_paths(get_class()); }
  [[nodiscard]] TimePoint get_now() const { return state_.get_now(); }
  [[nodiscard]] PathRequest make_request(std::size_t size, TimePoint deadline) const;

  SendContext& context_;
  ConnectionState& state_;
  SequenceRing<Packet> packets_;
  QueueLimiter limiter_;

 private:
  // A command that was sent and has expired. It may have arrived in time, so it counts as missed only at `timeout`.
  struct UnconfirmedPacket {
    std::uint64_t sequence = 0;
    std::uint64_t missing_units = 0;
    TimePoint timeout;
  };

  // Returns true if the arrival of `item` confirmed an expired packet.
  bool confirm_expired_packet(const SentItem& item);
  [[nodiscard]] std::size_t get_announcement_size() const;
  void reserve_record(PeerPath& path, std::size_t size, TimePoint deadline);
  [[nodiscard]] FlowRecord build_announcement() const;
  [[nodiscard]] TimePoint get_expiry_time(const Packet& packet) const;
  void adjust_held_bytes(std::ptrdiff_t change);

  FlowDescription description_;
  // The peer is known to have had the flow's description at this time.
  TimePoint announced_time_ = kDistantPast;
  std::array<std::uint64_t, kPathIdCount> announcement_frames_{};
  Duration allowance_{};
  TimePoint allowance_time_ = kDistantPast;  // When allowance_ last changed.
  std::uint64_t extension_cursor_ = 0;
  std::vector<UnconfirmedPacket> unconfirmed_;  // In order of sequence.
  TimePoint first_offer_time_;
  TimePoint offer_time_ = kDistantPast;
  DecayingSum offered_bytes_{2s};
  std::size_t held_bytes_ = 0;
  std::size_t queued_bytes_ = 0;
  std::uint64_t acknowledged_bytes_ = 0;
};

}  // namespace kestrel
