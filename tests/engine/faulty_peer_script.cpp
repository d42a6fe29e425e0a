// Turns arbitrary bytes into a faulty peer's actions. Most values are near valid ones, so that they pass the parsers.
#include "../traffic/packet_builder.hpp"
#include "crypto/keys.hpp"
#include "engine/node/node_context.hpp"
#include "engine/relay/relay_message.hpp"
#include "faulty_peer.hpp"
#include "group/group_frame.hpp"
#include "group/hello.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMaxHeapGrowth = std::size_t{128} << 20;
constexpr Duration kMaxScriptDuration = 70s;
constexpr InstanceId kGroupInstance = 1;

class Script {
 public:
  explicit Script(ByteView bytes)
      : reader_(bytes), peer_([this](EngineNetwork& network) { configure_network(network); }) {}

  std::string run_actions() {
    const std::size_t initial_bytes = get_heap_bytes();
    while (reader_.get_remaining_size() > 0 && peer_.network.get_time() < kMaxScriptDuration) run_action();
    if (get_heap_bytes() > initial_bytes + kMaxHeapGrowth) return "the victim holds too much memory";
    return peer_.find_harm();
  }

 private:
  std::size_t read_index(std::size_t count) { return reader_.read_integer(count > 256 ? 2 : 1) % count; }
  bool read_chance(std::size_t one_in) { return read_index(one_in) == one_in - 1; }

  // Usually within 4 of `typical`, and otherwise near a power of two up to 2^48.
  std::uint64_t read_number(std::uint64_t typical = 0) {
    const std::uint8_t code = reader_.read_byte();
    if (code < 232) return std::max<std::uint64_t>(typical + code % 8, 3) - 3;
    return (code % 2 == 0 ? typical : 0) + (std::uint64_t{1} << read_index(49)) - code / 2 % 2;
  }

  double read_rate() { return std::exp2(static_cast<double>(read_index(44))) - 1; }
  std::uint8_t read_path_id() { return read_index(read_chance(4) ? kPathIdCount : 3); }
  Duration read_duration() { return kCoarseTick * read_index(read_chance(4) ? 65536 : 256); }

  Bytes read_bytes() {
    if (!read_chance(3)) {
      const ByteView bytes = reader_.read_bytes(std::min(read_index(24), reader_.get_remaining_size()));
      return {bytes.begin(), bytes.end()};
    }
    return Bytes(read_index(kMaxPayloadSize + 8), reader_.read_byte());
  }

  void configure_network(EngineNetwork& network) {
    network.enable_multicast(0);
    EngineSettings& settings = network.get_host(0).settings;
    for (std::size_t index = 1; index < kClassCount; ++index) {
      settings.classes[index].policy = static_cast<Policy>(read_index(4));
    }
    settings.classes[to_index(TrafficClass::kVideo)].survives_link_loss = read_chance(4);
    settings.links[FaultyPeer::kSerialMedium].is_multipoint = read_chance(4);
    if (read_chance(4)) settings.peers[0].paths.resize(1);
    network.get_host(0).set_channel_size(read_index(2) * 20'000);
    for (std::size_t index = 0; index < tags_.size(); ++index) {
      tags_[index] = make_node_tag(derive_public_key(network.get_host(index).settings.private_key));
    }
  }

  UdpTemplate read_udp_template() {
    UdpTemplate udp_template =
        TestFlow{read_chance(8) ? 2 : FaultyPeer::kIndex, 0, read_class(5), 9, read_chance(4)}.make_template();
    if (!udp_template.key.source.is_ipv6 && read_chance(3)) udp_template.key.destination = get_group_address();
    return udp_template;
  }

  TrafficClass read_class(std::size_t count) { return static_cast<TrafficClass>(read_index(count)); }

  // A flow's index gives its usual kind: IP packets, UDP payloads, or one of the four services.
  FlowId read_flow() {
    if (!read_chance(3)) return flow_;
    const TrafficClass traffic_class = read_class(kClassCount);
    return flow_ = make_flow_id(traffic_class, traffic_class == TrafficClass::kBulk ? 0 : read_index(6));
  }

  FlowId read_video_flow() {
    return read_chance(4) ? read_flow() : make_flow_id(TrafficClass::kVideo, read_number() >> 4 | read_index(4));
  }

  void append_announcement(Bytes& records, FlowId flow) {
    const std::size_t index = to_index(flow) >> 3;
    FlowRecord record{flow, index < 2 ? static_cast<FlowKind>(index) : FlowKind::kService, !read_chance(2)};
    if (get_flow_class(flow) == TrafficClass::kBulk) record.kind = FlowKind::kChannel;
    if (read_chance(32)) record.kind = static_cast<FlowKind>(read_index(4));
    Bytes context = {static_cast<std::uint8_t>(read_chance(32) ? reader_.read_byte() : index - 2)};
    if (record.kind == FlowKind::kUdpPayloads) {
      const UdpTemplate udp_template = read_udp_template();
      context.resize(get_template_size(udp_template));
      ByteWriter writer(context);
      write_template(writer, udp_template);
    }
    record.context = context;
    append_record(records, record);
  }

  // Usually the faulty peer's own tag.
  NodeTag read_tag() {
    const std::size_t host = read_chance(4) ? read_index(peer_.network.get_host_count()) : FaultyPeer::kIndex;
    return make_node_tag(derive_public_key(peer_.network.get_host(host).settings.private_key));
  }

  GroupPacket read_group_packet(TrafficClass traffic_class, Bytes& storage) {
    storage = make_udp_packet(read_udp_template(), read_bytes());
    const StreamHeader stream{
        traffic_class,
        static_cast<StreamKind>(read_index(3)),
        0,
        make_node_tag(derive_public_key(peer_.network.get_host(FaultyPeer::kIndex).settings.private_key)),
        read_index(3),
        hash_group(get_group_address()),
        std::nullopt,
        read_chance(2) ? std::optional(1U) : std::nullopt};
    return {stream, read_number(++group_sequence_), static_cast<std::uint8_t>(read_index(5)), storage};
  }

  RouteState read_route_state(TimePoint send_time) {
    return {send_time - 8ms * read_index(32),
            read_duration(),
            read_duration(),
            read_chance(2),
            read_chance(2),
            read_chance(2)};
  }

  Uplink read_uplink() { return {static_cast<RootRank>(read_index(3)), read_duration(), {read_tag(), read_tag()}}; }

  Hello read_hello() {
    Hello hello{read_number(),
                read_number(++group_sequence_),
                {kGroupInstance, static_cast<RootRank>(read_index(3)), read_chance(2), read_chance(8),
                 static_cast<OwnCopies>(read_index(3))}};
    for (Hello::TreeState& tree : hello.state.trees) {
      tree = {read_uplink(), read_chance(2)};
      tree.groups.add_group(hash_group(get_group_address()));
    }
    hello.key = LinkKey{static_cast<std::uint32_t>(read_number(4))};
    hello.groups = std::vector(read_index(3),
                               Hello::Group{get_group_address(), {read_chance(2), reader_.read_byte()}, SecretSeed{}});
    return hello;
  }

  Bytes read_payload(FlowId flow) {
    const std::size_t index = to_index(flow) >> 3;
    if (index == 1 || read_chance(8)) return read_bytes();
    if (index == 0) return make_udp_packet(read_udp_template(), read_bytes());
    Bytes storage;
    switch (static_cast<Service>(index - 2)) {
      case Service::kPing:
        return concatenate_bytes({encode_integer(read_index(3), 1), Bytes(8), encode_integer(read_number(), 8)});
      case Service::kGroupHello:
        return encode_hello(read_hello());
      default: {
        SessionPacket message{read_group_packet(get_flow_class(flow), storage), std::nullopt, read_chance(4)};
        if (read_chance(4)) message.route = read_route_state(TimePoint{});
        std::size_t prefix_size = 0;
        return encode_session_packet(message, prefix_size);
      }
    }
  }

  void append_packet(Bytes& records) {
    PacketRecord record{.flow = read_flow()};
    const std::uint8_t flags = reader_.read_byte();
    if (flags % 2 == 0) append_announcement(records, record.flow);
    record.sequence = read_number(sequences_[record.flow]++);
    record.floor = record.sequence - std::min(record.sequence, read_number());
    record.age = read_number() << read_index(4) * 2;
    record.is_deferrable = (flags & 0x06) == 0x06;
    record.is_unordered = (flags & 0x18) == 0x18;
    record.is_uncompressed = (flags & 0xe0) == 0xe0;
    const Bytes payload = read_payload(record.flow);
    record.bytes = payload;
    record.payload_size = payload.size();
    if (payload.size() > kUnitSize && read_chance(4)) {
      record.first_unit = read_index(payload.size() / kUnitSize);
      record.bytes = record.bytes.subspan(record.first_unit * kUnitSize);
      record.bytes = record.bytes.first(std::min(record.bytes.size(), (1 + read_index(64)) * kUnitSize));
    }
    append_record(records, record);
  }

  void append_parity(Bytes& records) {
    ParityRecord record{.flow = read_flow()};
    record.first_sequence = read_number(sequences_[record.flow]);
    record.floor = record.first_sequence - std::min(record.first_sequence, read_number());
    record.count = read_number(4);
    record.row = read_number();
    record.is_deferrable = read_chance(4);
    const Bytes bytes = read_bytes();
    record.bytes = bytes;
    if (!read_chance(4)) return append_record(records, record);
    const Bytes encoded = encode_records(record);
    const std::size_t split = read_index(encoded.size() + 1);
    peer_.send_records(encode_records(PieceRecord{!read_chance(8), false, ByteView(encoded).first(split)}));
    append_record(records, PieceRecord{false, true, ByteView(encoded).subspan(split)});
  }

  void append_ack(Bytes& records) {
    AckRecord record{.path_id = read_path_id()};
    record.largest = read_number(peer_.largest_received[record.path_id]);
    record.delay = kFineTick * static_cast<std::int64_t>(read_number() << read_index(3) * 5 & UINT32_MAX);
    Bytes bitmap(std::min(1 + read_number(), std::min(kMaxAckBitmapSize, record.largest / 8 + 1)), reader_.read_byte());
    bitmap.back() |= 1U << record.largest % 8;
    record.bitmap = bitmap;
    if (read_chance(4)) record.lease = Lease{read_rate(), read_rate()};
    append_record(records, record);
  }

  void append_demand(Bytes& records) {
    append_record(records, DemandRecord{.flow = read_video_flow(),
                                        .path_id = read_path_id(),
                                        .rate = read_rate(),
                                        .standby_rate = read_rate(),
                                        .path_capacity = read_rate(),
                                        .time_to_group = read_duration(),
                                        .group_duration = read_duration(),
                                        .priority = static_cast<int>(read_index(8)) - 3,
                                        .weight = std::exp2(static_cast<double>(read_index(17)) - 8),
                                        .is_running = read_chance(2),
                                        .is_starved = read_chance(2)});
  }

  HopList read_hops() {
    HopList hops(read_index(8) / 3);
    for (Hop& hop : hops) {
      hop = {read_chance(3) ? static_cast<NodeTag>(read_index(4)) : tags_[2 - read_index(8) / 3],
             static_cast<std::uint8_t>(read_index(4))};
    }
    return hops;
  }

  void append_relay_message(Bytes& records) {
    const std::uint8_t flags = reader_.read_byte();
    const Bytes frame =
        read_chance(2) ? read_bytes()
                       : peer_.seal_frame(peer_.make_header(9), encode_records(PingRecord{}), CipherKind::kDatagram);
    RelayMessage message{.kind = static_cast<RelayMessage::Kind>(read_index(4)),
                         .onward_hops = read_hops(),
                         .return_hops = read_hops(),
                         .properties = {read_index(kMaxRelayMessageSize),
                                        read_chance(3) ? 2.0 * reader_.read_byte() : 0, (flags & 1) != 0},
                         .renews_route = (flags & 2) != 0,
                         .remaining_time = (flags & 4) != 0 ? std::optional(8ms * reader_.read_byte()) : std::nullopt,
                         .frame = frame,
                         .target = tags_[read_index(3)],
                         .query_id = flags,
                         .max_relay_count = (flags & 8) != 0 ? kMaxRelayCount : 1,
                         .is_urgent = (flags & 64) != 0,
                         .allows_serial = (flags & 16) != 0,
                         .allows_metered = (flags & 32) != 0};
    message.return_hops.resize(std::min(message.return_hops.size(), kMaxRelayCount - message.onward_hops.size()));
    append_record(records, RelayRecord{read_class(kClassCount), encode_relay_message(message)});
  }

  void append_any_record(Bytes& records) {
    switch (read_index(18)) {
      case 0:
        return append_record(records, PingRecord{read_chance(2)});
      case 1:
        return append_record(records, ChallengeRecord{read_chance(2), read_chance(4) ? 0 : peer_.challenge_token});
      case 2:
        return append_record(records, UsageRecord{read_path_id(), read_rate()});
      case 3:
        return append_announcement(records,
                                   read_chance(2) ? read_flow() : make_flow_id(read_class(5), read_index(65536)));
      case 4:
      case 5:
        return append_ack(records);
      case 6:
      case 7:
        return append_parity(records);
      case 8:
      case 9:
        return append_relay_message(records);
      case 10:
        return append_demand(records);
      case 11:
        return append_record(
            records, GrantRecord{read_video_flow(), read_path_id(), read_chance(2), read_chance(2), read_rate()});
      case 12:
        // Arbitrary bytes, which are a compact record if the first has its high bit.
        return void(std::ranges::copy(read_bytes(), std::back_inserter(records)));
      default:
        return append_packet(records);
    }
  }

  void send_frame() {
    Bytes records;
    for (std::size_t count = 1 + read_index(3); count > 0; --count) append_any_record(records);
    const std::size_t medium = read_index(4) % FaultyPeer::kMediumCount;
    FrameHeader header = peer_.make_header(read_chance(8) ? read_index(kPathIdCount) : medium);
    header.is_short = medium == FaultyPeer::kSerialMedium && read_chance(2);
    if (read_chance(64)) header.packet_number = read_number(header.packet_number);
    if (read_chance(32)) header.timestamp += kFineTick * static_cast<std::int64_t>(read_number() % (1 << 24)) - 1s;
    peer_.send_frame(medium, header, records);
  }

  void send_group_frame() {
    const TimePoint time = peer_.get_time() + kCoarseTick * static_cast<std::int64_t>(read_number() % (1 << 30));
    GroupFrame frame{time, read_chance(4), reader_.read_byte(), 100ms * read_index(8)};
    if (read_chance(2)) frame.beacon = Beacon{read_chance(2), static_cast<std::uint32_t>(read_index(3))};
    for (std::size_t index = 0; frame.beacon && index < kTreeCount; ++index) {
      frame.beacon->positions[index] = {read_uplink(), kGroupInstance,
                                        static_cast<std::uint32_t>(read_number(group_sequence_))};
    }
    Bytes storage;
    frame.entries.push_back(
        {read_group_packet(static_cast<TrafficClass>(1 + read_index(2)), storage), read_route_state(time)});
    KeyRing::Entry key{LinkKey{}};
    const GroupFrameHeader header{key.version.id, read_tag(), kGroupInstance,
                                  static_cast<std::uint32_t>(read_number(++group_sequence_))};
    peer_.send_bytes(0, seal_group_frame(header, frame, key.seal_cipher));
  }

  // Gives the victim's senders something that the faulty acknowledgements can refer to.
  void offer_packets() {
    UdpTemplate udp_template =
        TestFlow{0, FaultyPeer::kIndex, read_class(5), static_cast<std::uint16_t>(1 + read_index(6))}.make_template();
    const Bytes packet = make_udp_packet(udp_template, read_bytes());
    for (std::size_t count = 1 + read_number() % 80; count > 0; --count) {
      peer_.get_victim().submit_input(
          [&](ShardedEngine& engine, TimePoint now) { engine.handle_host_packet(packet, now, now); });
    }
  }

  void change_victim() {
    TestHost& victim = peer_.get_victim();
    switch (read_index(4)) {
      case 0:
        return victim.remove_link(peer_.network.media[1 + read_index(2)].name);
      case 1:
        return victim.reload_settings();
      default:
        victim.submit_input([&](ShardedEngine& engine, TimePoint now) {
          engine.send_ping(*engine.find_peer(get_node_name(FaultyPeer::kIndex)), read_class(kClassCount), std::nullopt,
                           0, now);
        });
        static_cast<void>(victim.get_peer_status(FaultyPeer::kIndex));
    }
  }

  void run_action() {
    const std::uint8_t code = reader_.read_byte();
    if (code < 150) return send_frame();
    if (code < 165) return send_group_frame();
    if (code < 185) return offer_packets();
    if (code < 235) return peer_.run_for(50us * (1 << read_index(11)));
    if (code < 238) return peer_.run_for(read_chance(16) ? 50s : 400ms);
    if (code < 242) return peer_.send_bytes(read_index(FaultyPeer::kMediumCount), read_bytes());
    if (code < 246) return change_victim();
    if (code < 254) return void(peer_.acknowledges_frames = !read_chance(2));
    if (read_chance(4)) peer_.clock_offset = 1h + 4096us * static_cast<std::int64_t>(read_number());
    peer_.open_session(read_chance(2));
  }

  ByteReader reader_;
  std::array<NodeTag, 3> tags_{};
  FaultyPeer peer_;
  FlowId flow_{};
  std::map<FlowId, std::uint64_t> sequences_;
  std::uint64_t group_sequence_ = 0;
};

}  // namespace

std::string run_faulty_peer_script(ByteView script) { return Script(script).run_actions(); }

}  // namespace kestrel
