// A connection's sending flows, and the order in which they send: strict priority between classes, fair within one.
#pragma once

#include <map>

#include "engine/flow/download_limiter.hpp"
#include "engine/video/block_sender.hpp"
#include "traffic/classifier.hpp"
#include "traffic/flow_queue.hpp"
#include "traffic/media_parser.hpp"
#include "traffic/udp_template.hpp"

namespace kestrel {

struct ServicePacket {
  Service service{};
  TrafficClass traffic_class{};
  Policy policy{};
  ByteView payload;
  TimePoint ingress_time;
  std::optional<LinkId> required_link;
  bool is_unordered = false;
  PacketTraits traits;
  // So many first bytes of `payload` are the same in many packets, and travel once in the description of their flow.
  std::size_t prefix_size = 0;
  // A varint that usually grows by 1 follows the prefix, so the flow's sequence number can replace it.
  bool has_counter = false;
  TimePoint queue_timeout = kNever;  // A packet that may be shed does not wait beyond it, whatever its deadline.
};

class OutboundFlows final : public ItemListener {
 public:
  OutboundFlows(ConnectionState& state, FrameWriter& writer, PathSelector& selector)
      : state_(state), context_{state, writer, selector} {}

  [[nodiscard]] bool has_only_command_radios();
  void offer_ip_packet(ByteView packet, const PacketInfo& info, const Classification& classification,
                       TimePoint ingress_time);
  void offer_service_packet(const ServicePacket& packet);
  void mark_channel_readable() { is_channel_readable_ = true; }
  // If `generation` is later than the connection's, drops the channel's bytes in flight and opens a new channel.
  void replace_channel(std::uint64_t generation);

  // Sends what the paths allow.
  void run_pass();
  void handle_item_outcome(PeerPath& path, const SentItem& item, bool has_arrived) override;

  void handle_grant(const GrantRecord& record);
  [[nodiscard]] std::vector<DemandRecord>& get_pending_demands() { return context_.pending_demands; }

  // Returns the bytes per second that the video flows offer, or 0 if there are none.
  [[nodiscard]] double get_video_demand() const;
  // Returns the source rate that an allocator grants them on `path`, if one does.
  [[nodiscard]] std::optional<double> get_fair_rate(const PeerPath& path) const;
  [[nodiscard]] bool is_shedding() const;
  [[nodiscard]] std::size_t get_held_bytes() const { return context_.memory.get_bytes(); }
  // Returns the mean payload size and the packet rate of the recent commands.
  [[nodiscard]] std::pair<double, double> get_command_load() const;
  [[nodiscard]] std::vector<StreamStatus> list_streams() const;

 private:
  struct Key {
    FlowKey flow;
    TrafficClass traffic_class{};
    Policy service_policy{};  // An IP flow keeps its policy across a reload, so its key has none.
    int priority = 0;         // 0 if the flow's priority may change. Its sender has the current one.
    std::optional<Service> service;
    std::optional<LinkId> required_link;
    Bytes service_prefix;
    // Unordered packets that may wait have a flow of their own, in which no shorter deadline ends the wait for a
    // resend.
    bool is_deferred = false;

    bool operator==(const Key&) const = default;
  };
  struct KeyHash {
    std::size_t operator()(const Key& key) const { return FlowKeyHash()(key.flow) + to_index(key.traffic_class); }
  };
  struct QueuedPacket {
    Bytes bytes;
    OfferedPacket offered;  // Without its payload.
  };
  // The stream that replaces a video flow's own while that is shed.
  struct Fallback {
    FlowId demand_flow{};
    MediaParser parser;
  };
  struct Flow {
    std::unique_ptr<FlowSender> sender;
    Key key;
    std::optional<UdpTemplate> udp_template;
    Pacer policer;
    bool is_active = false;
    TimePoint turn_time = kDistantPast;  // When it last sent.
    double rank = 0;                     // In the current pass. The lowest sends first.
    bool is_last_packet_urgent = false;  // Of those that the sender has.
    // Packets that may be shed wait here, without a sequence number, until the sender has sent all of its own.
    FlowQueue<QueuedPacket> queue;
    std::size_t queued_packet_size = 0;         // Of the newest packet.
    std::unique_ptr<MediaParser> media_parser;  // Only for video under the fec policy.
    std::unique_ptr<Fallback> fallback;
    std::optional<std::uint64_t> first_counter;  // Of a service flow whose packets have one.
    std::uint64_t rule_version = 0;              // When its last packet was classified.
    // The flow that carried its packets before a reload, in another class or while it had no entry, and the sequence
    // number up to which they go first.
    std::optional<std::pair<FlowId, std::uint64_t>> predecessor;
    // Only in the flow that further flows share: by the hash of their keys, the end of their packets in it.
    std::vector<std::uint64_t> end_sequences;
    DownloadLimiter download_limiter;

    [[nodiscard]] std::uint64_t get_end_sequence() const { return sender->get_next_sequence() + queue.size(); }
    [[nodiscard]] Policy get_policy() const { return sender->get_description().policy; }
  };

  Flow* find_flow(const Key& key);
  Flow& get_ip_flow(const PacketInfo& info, const Classification& classification,
                    const std::optional<UdpTemplate>& udp_template);
  Flow& create_flow(const Key& key, Policy policy, FlowKind kind, Bytes context);
  void find_predecessor(Flow& flow);
  // `key` is that of the flow in the class that its earlier packets had.
  void find_shared_predecessor(Flow& flow, Key key);
  void find_class_predecessor(Flow& flow, TrafficClass previous_class);
  // Returns true while packets that `flow` must not overtake are unacknowledged.
  bool waits_for_predecessor(Flow& flow);
  void unregister_flow(const Flow& flow);
  // Returns true if the packet's deadline is the max_deadline of its class.
  bool may_defer_packet(const Classification& classification, std::size_t payload_size);
  // Returns false if the packet is dropped, except for a part that this has sent.
  bool limit_download(Flow& flow, const PacketInfo& info, const Classification& classification, TimePoint ingress_time);
  void offer_video_packet(Flow& flow, const PacketInfo& info, OfferedPacket offered);
  void add_fallback(Flow& flow);
  // `key` is that of the main stream. Returns the flow that carries it, or has carried it in an earlier connection.
  Flow* find_main_flow(FlowKey key, const Classification& classification, bool is_fallback);
  // Returns false if the packet is to travel in a flow of its own, because the other stream of its pair does not exist.
  bool offer_spliced_packet(ByteView packet, const PacketInfo& info, const Classification& classification,
                            TimePoint ingress_time);
  void queue_packet(Flow& flow, OfferedPacket offered, const PacketTraits& traits, TimePoint queue_timeout = kNever);
  void update_queue_delays(Flow& flow);
  bool read_queue(Flow& flow);
  void drop_queued_packet(const Flow& flow, const QueuedPacket& packet, QueueDrop reason);
  void offer_packet(Flow& flow, const OfferedPacket& offered);
  void activate_flow(Flow& flow);
  void deliver_feedback(const std::optional<Bytes>& packet);
  void merge_light_ranks(std::span<Flow*> flows);
  void send_class(TrafficClass traffic_class);
  bool read_channel();
  void remove_channel_flow();
  bool is_channel_blocked();
  void report_channel_state();
  void retire_idle_flows();
  [[nodiscard]] double get_committed_rate(const BlockSender& stream) const;

  ConnectionState& state_;
  SendContext context_;
  std::unordered_map<FlowId, Flow> flows_;
  std::unordered_map<Key, Flow*, KeyHash> flows_by_key_;
  std::array<std::uint64_t, kClassCount> created_flow_counts_{};
  std::array<std::size_t, kClassCount> live_flow_counts_{};
  std::array<std::vector<Flow*>, kClassCount> active_flows_;
  std::vector<Flow*> video_flows_;
  Flow* recent_flow_ = nullptr;
  TimePoint retire_time_ = kDistantPast;
  // The first and the last time in a run of fallback packets without a main stream.
  TimePoint lone_fallback_start_ = kDistantPast;
  TimePoint lone_fallback_end_ = kDistantPast;
  DecayingSum command_count_{2s};
  DecayingSum command_bytes_{2s};

  Flow* channel_ = nullptr;
  bool is_channel_readable_ = true;
  std::uint64_t channel_offered_bytes_ = 0;  // To channel_.
  std::ptrdiff_t live_path_count_ = 0;
  TimePoint path_loss_time_ = kDistantPast;
  TimePoint channel_period_start_ = kNever;
  std::uint64_t channel_period_bytes_ = 0;
};

}  // namespace kestrel
