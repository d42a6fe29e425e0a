#include "wire/records.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>

#include "base/random.hpp"
#include "wire/compact_slots.hpp"
#include "wire/frame_header.hpp"
#include "wire/piece_assembler.hpp"

namespace kestrel {
namespace {

template <typename... Records>
Bytes encode_records(const Records&... records) {
  Bytes bytes(8192);
  ByteWriter writer(bytes);
  (write_record(writer, records), ...);
  bytes.resize(writer.get_size());
  return bytes;
}

bool is_well_formed(const Bytes& bytes) {
  std::vector<Record> records;
  return parse_records(bytes, records);
}

template <typename AnyRecord>
std::size_t get_max_size(const AnyRecord& record) {
  if constexpr (requires { get_record_size(record); }) return get_record_size(record);
  return kMaxAllocationRecordSize;
}

// Also checks the bound on the size, and that a truncated record is refused.
template <typename AnyRecord>
AnyRecord transmit_record(const AnyRecord& record, Bytes& storage) {
  storage = encode_records(record);
  RC_ASSERT(storage.size() <= get_max_size(record));
  RC_ASSERT(!is_well_formed({storage.begin(), storage.begin() + *rc::gen::inRange<std::size_t>(1, storage.size())}));
  std::vector<Record> records;
  RC_ASSERT(parse_records(storage, records) && records.size() == 1U);
  RC_ASSERT(std::ranges::equal(encode_records(std::get<AnyRecord>(records[0])), storage));
  return std::get<AnyRecord>(records[0]);
}

std::uint64_t draw_counter(int max_bit_count = 48) {
  return (std::uint64_t{1} << *rc::gen::resize(100, rc::gen::inRange(0, max_bit_count))) - *rc::gen::element(0, 1);
}

FlowId draw_flow() {
  return make_flow_id(static_cast<TrafficClass>(*rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, kClassCount))),
                      draw_counter(45));
}

double draw_rate() { return static_cast<double>(draw_counter(39)) * *rc::gen::element(1.0, 1.137, 1.71); }

bool is_rounded_rate(double parsed, double rate) { return std::abs(parsed - rate) <= 0.002 * (1 + rate); }

Bytes draw_payload() {
  Bytes payload(*rc::gen::element<std::size_t>(0, 1, 31, 32, 33, 127, 128, 2016, 2017, kMaxPayloadSize));
  SeededRandom(payload.size()).fill_bytes(payload);
  return payload;
}

auto list_fields(const PacketRecord& record) {
  return std::tuple(record.flow, record.sequence, record.floor, record.age, record.is_deferrable, record.is_unordered,
                    record.is_uncompressed, record.payload_size, record.first_unit,
                    Bytes(record.bytes.begin(), record.bytes.end()));
}

auto list_fields(const ParityRecord& record) {
  return std::tuple(record.flow, record.first_sequence, record.floor, record.count, record.row, record.is_deferrable,
                    Bytes(record.bytes.begin(), record.bytes.end()));
}

RC_GTEST_PROP(RecordsTest, PacketRoundTrips,
              (bool is_deferrable, bool is_unordered, bool is_uncompressed, std::uint8_t first_unit,
               std::uint8_t unit_count)) {
  const Bytes payload = draw_payload();
  PacketRecord record{draw_flow(),     draw_counter(), 0, 0,      is_deferrable, is_unordered,
                      is_uncompressed, payload.size(), 0, payload};
  record.floor = std::min(record.sequence, draw_counter());
  if (is_real_time(get_flow_class(record.flow))) record.age = draw_counter(32);
  if (unit_count > 0 && first_unit * kUnitSize < payload.size()) {
    record.first_unit = first_unit;
    record.bytes = record.bytes.subspan(first_unit * kUnitSize,
                                        std::min(payload.size() - first_unit * kUnitSize, unit_count * kUnitSize));
  }
  Bytes storage;
  RC_ASSERT(list_fields(transmit_record(record, storage)) == list_fields(record));
}

RC_GTEST_PROP(RecordsTest, ParityRoundTrips, (std::uint8_t count, std::uint8_t row, bool is_deferrable)) {
  const Bytes payload = draw_payload();
  ParityRecord record{draw_flow(), draw_counter(), 0, count, row, is_deferrable, payload};
  record.floor = std::min(record.first_sequence, draw_counter());
  Bytes storage;
  RC_ASSERT(list_fields(transmit_record(record, storage)) == list_fields(record));
}

RC_GTEST_PROP(RecordsTest, ExtensionRoundTrips, (std::uint16_t type)) {
  const Bytes value = draw_payload();
  Bytes storage;
  const ExtensionRecord parsed = transmit_record(ExtensionRecord{ExtensionType{type}, value}, storage);
  RC_ASSERT(parsed.type == ExtensionType{type} && std::ranges::equal(parsed.value, value));
}

RC_GTEST_PROP(RecordsTest, FlowRoundTrips, (bool is_coded)) {
  const Bytes context(*rc::gen::element(0, 1, 64), 9);
  const FlowRecord record{draw_flow(), *rc::gen::element(FlowKind::kIpPackets, FlowKind::kService), is_coded, context};
  Bytes storage;
  const FlowRecord parsed = transmit_record(record, storage);
  RC_ASSERT(parsed.flow == record.flow && parsed.kind == record.kind && parsed.is_coded == is_coded &&
            std::ranges::equal(parsed.context, context));
}

// The clock bound relies on the direction in which the delay is rounded.
RC_GTEST_PROP(RecordsTest, AckNeverOverstatesItsDelay, ()) {
  AckRecord record{
      .path_id = kPathIdCount - 1, .largest = draw_counter(), .delay = Duration{draw_counter(38)} - kCoarseTick};
  const Bytes bitmap(
      std::min<std::size_t>(record.largest / 8 + 1, *rc::gen::element<std::size_t>(1, 128, kMaxAckBitmapSize)), 0xff);
  record.bitmap = bitmap;
  Bytes storage;
  const AckRecord parsed = transmit_record(record, storage);
  RC_ASSERT(parsed.delay <= record.delay && parsed.delay > record.delay - kFineTick);
  RC_ASSERT(parsed.is_received(record.largest) && !parsed.is_received(record.largest + 1) &&
            !parsed.is_received(parsed.get_first_covered() - 1));
}

RC_GTEST_PROP(RecordsTest, AckKeepsItsLeaseAndLowestClass, (bool has_lease)) {
  const Bytes bitmap(*rc::gen::element<std::size_t>(1, kMaxAckBitmapSize), 0xff);
  const Lease lease{draw_rate(), draw_rate()};
  const AckRecord record{.largest = 8 * kMaxAckBitmapSize,
                         .bitmap = bitmap,
                         .lease = has_lease ? std::optional(lease) : std::nullopt,
                         .requests_pause = *rc::gen::arbitrary<bool>(),
                         .requests_delay_probe = *rc::gen::arbitrary<bool>(),
                         .has_shared_queue = *rc::gen::arbitrary<bool>()};
  Bytes storage;
  const AckRecord parsed = transmit_record(record, storage);
  RC_ASSERT(parsed.lease.has_value() == has_lease);
  RC_ASSERT(parsed.requests_pause == record.requests_pause);
  RC_ASSERT(parsed.requests_delay_probe == record.requests_delay_probe);
  RC_ASSERT(parsed.has_shared_queue == record.has_shared_queue);
  RC_ASSERT(is_rounded_rate(parsed.lease.value_or(lease).capacity, lease.capacity));
  RC_ASSERT(is_rounded_rate(parsed.lease.value_or(lease).elastic_rate, lease.elastic_rate));
}

RC_GTEST_PROP(RecordsTest, AckKeepsItsQueueReports,
              (bool is_deferring, bool has_queue, bool is_near_capacity, bool has_delay_risen)) {
  const Bytes bitmap(*rc::gen::element<std::size_t>(1, kMaxAckBitmapSize), 0xff);
  const AckRecord record{.largest = 8 * kMaxAckBitmapSize,
                         .bitmap = bitmap,
                         .link = {is_deferring, has_queue, is_near_capacity},
                         .queue = {Duration{*rc::gen::inRange(0, 500'000)}, has_delay_risen}};
  Bytes storage;
  const AckRecord parsed = transmit_record(record, storage);
  RC_ASSERT(parsed.link == record.link);
  RC_ASSERT(parsed.queue.has_delay_risen == has_delay_risen);
  RC_ASSERT(parsed.queue.delay >= std::min<Duration>(record.queue.delay, 250ms));
  RC_ASSERT(parsed.queue.delay < record.queue.delay + 4ms);
}

RC_GTEST_PROP(RecordsTest, DemandRoundTrips,
              (std::uint16_t lead_ticks, std::uint16_t group_ticks, bool is_running, bool is_starved)) {
  const DemandRecord record{.flow = draw_flow(),
                            .path_id = kPathIdCount - 1,
                            .rate = draw_rate(),
                            .standby_rate = draw_rate(),
                            .path_capacity = draw_rate(),
                            .time_to_group = kCoarseTick * lead_ticks,
                            .group_duration = kCoarseTick * group_ticks,
                            .priority = *rc::gen::element(-3, -1, 0, 2, 3),
                            .weight = *rc::gen::element(0.01, 0.7, 1.0, 3.0, 100.0),
                            .is_running = is_running,
                            .is_starved = is_starved};
  const auto list_exact_fields = [](const DemandRecord& demand) {
    return std::tuple(demand.flow, demand.path_id, demand.time_to_group, demand.group_duration, demand.priority,
                      demand.is_running, demand.is_starved);
  };
  Bytes storage;
  const DemandRecord parsed = transmit_record(record, storage);
  RC_ASSERT(list_exact_fields(parsed) == list_exact_fields(record));
  RC_ASSERT(is_rounded_rate(parsed.rate, record.rate) && is_rounded_rate(parsed.standby_rate, record.standby_rate) &&
            is_rounded_rate(parsed.path_capacity, record.path_capacity));
  RC_ASSERT(std::abs(parsed.weight / record.weight - 1) < 0.023);
}

RC_GTEST_PROP(RecordsTest, GrantRoundTrips, (bool is_admitted, bool must_stop)) {
  const GrantRecord record{draw_flow(), kPathIdCount - 1, is_admitted,
                           must_stop,   draw_rate(),      *rc::gen::inRange(0, 64) / 32.0};
  Bytes storage;
  const GrantRecord parsed = transmit_record(record, storage);
  RC_ASSERT(parsed.flow == record.flow && parsed.path_id == record.path_id && parsed.is_admitted == is_admitted &&
            parsed.must_stop == must_stop && is_rounded_rate(parsed.fair_rate, record.fair_rate));
  RC_ASSERT(parsed.utilization == record.utilization);
}

RC_GTEST_PROP(RecordsTest, UsageRoundTrips, ()) {
  const UsageRecord record{kPathIdCount - 1, draw_rate()};
  Bytes storage;
  const UsageRecord parsed = transmit_record(record, storage);
  RC_ASSERT(parsed.path_id == record.path_id && is_rounded_rate(parsed.rate, record.rate));
}

RC_GTEST_PROP(RecordsTest, LoadRoundTrips, ()) {
  const LoadRecord record{kPathIdCount - 1, draw_rate(), draw_rate(), *rc::gen::arbitrary<std::uint16_t>()};
  Bytes storage;
  const LoadRecord parsed = transmit_record(record, storage);
  RC_ASSERT(parsed.path_id == record.path_id && is_rounded_rate(parsed.rate, record.rate));
  RC_ASSERT(is_rounded_rate(parsed.peak_rate, record.peak_rate) && parsed.requester_count == record.requester_count);
}

RC_GTEST_PROP(RecordsTest, TrainSpanRoundTrips, ()) {
  const TrainSpanRecord record{kPathIdCount - 1, 100us * *rc::gen::inRange(0, 65536)};
  Bytes storage;
  const TrainSpanRecord parsed = transmit_record(record, storage);
  RC_ASSERT(parsed.path_id == record.path_id && parsed.spread == record.spread);
}

TEST(RecordsTest, DemandFieldsSaturate) {
  std::vector<Record> records;
  ASSERT_TRUE(parse_records(
      encode_records(DemandRecord{
          .rate = HUGE_VAL, .standby_rate = -5, .time_to_group = -1s, .group_duration = 1h, .weight = 1e9}),
      records));
  const auto parsed = std::get<DemandRecord>(records.at(0));
  EXPECT_NEAR(parsed.rate, 0x1p40, 1);
  EXPECT_EQ(parsed.standby_rate, 0);
  EXPECT_EQ(parsed.time_to_group, 0s);
  EXPECT_EQ(parsed.group_duration, kCoarseTick * UINT16_MAX);
  EXPECT_NEAR(parsed.weight, 245, 1);
}

TEST(RecordsTest, PacketCanFollowThePreviousOneOnly) {
  const PacketRecord first{.flow = FlowId{8}, .sequence = 127, .floor = 120};
  const PacketRecord second{.flow = FlowId{8}, .sequence = 128, .floor = 120, .age = 3};
  Bytes follower(3);
  ByteWriter writer(follower);
  write_record(writer, second, true);
  EXPECT_FALSE(is_well_formed(follower));
  Bytes bytes = encode_records(first);
  std::ranges::copy(follower, std::back_inserter(bytes));
  std::vector<Record> records;
  ASSERT_TRUE(parse_records(bytes, records));
  EXPECT_TRUE(list_fields(std::get<PacketRecord>(records.at(1))) == list_fields(second));
}

TEST(RecordsTest, RefusesFieldsOutOfRange) {
  const Bytes payload(kMaxPayloadSize + 5);
  const Bytes bitmap = {1, 1};
  const ByteView unit = ByteView(payload).first(kUnitSize);
  const std::vector<Bytes> frames = {
      encode_records(PacketRecord{.flow = FlowId{kClassCount}}),
      encode_records(PacketRecord{.sequence = UINT64_MAX}),
      encode_records(PacketRecord{.sequence = 1, .floor = 2}),
      encode_records(PacketRecord{.age = UINT64_MAX}),
      encode_records(PacketRecord{.payload_size = kMaxPayloadSize + 1, .bytes = unit}),
      encode_records(PacketRecord{.payload_size = 64, .first_unit = 2, .bytes = unit}),
      encode_records(PacketRecord{.payload_size = 64}),
      encode_records(ParityRecord{.bytes = payload}),
      encode_records(FlowRecord{.kind = FlowKind{9}}),
      encode_records(FlowRecord{.context = ByteView(payload).first(65)}),
      encode_records(AckRecord{}),
      encode_records(AckRecord{.largest = 0, .bitmap = bitmap}),
      encode_records(AckRecord{.largest = 9, .bitmap = bitmap}),
      encode_records(RelayRecord{TrafficClass{kClassCount}}),
      encode_records(DemandRecord{.path_id = kPathIdCount}),
      encode_records(GrantRecord{.path_id = kPathIdCount}),
      encode_records(UsageRecord{.path_id = kPathIdCount}),
      encode_records(LoadRecord{.path_id = kPathIdCount}),
  };
  for (std::size_t index = 0; index < frames.size(); ++index) EXPECT_FALSE(is_well_formed(frames[index])) << index;
}

TEST(RecordsTest, UnitMaskCoversAnEmptyAndAFullPayload) {
  EXPECT_EQ(make_unit_mask(0, 0), 1);
  EXPECT_EQ(make_unit_mask(2, kUnitSize + 1), 0b1100);
  EXPECT_EQ(make_unit_mask(0, kMaxPayloadSize), UINT64_MAX);
}

TEST(PieceAssemblerTest, JoinsOnlyConsecutiveFramesWithinTheSizeLimit) {
  const Bytes payload(100, 5);
  const ParityRecord parity{.first_sequence = 7, .count = 3, .bytes = payload};
  const Bytes encoded = encode_records(parity);
  const PieceRecord last{false, true, ByteView(encoded).subspan(40)};
  PieceAssembler assembler;
  ASSERT_TRUE(assembler.add_piece({true, false, ByteView(encoded).first(40)}, 10));
  EXPECT_FALSE(assembler.parse_parity());
  EXPECT_FALSE(assembler.add_piece(last, 12));
  EXPECT_FALSE(assembler.add_piece({false, true, Bytes(kMaxParityRecordSize)}, 11));
  ASSERT_TRUE(assembler.add_piece(last, 11));
  EXPECT_TRUE(list_fields(assembler.parse_parity().value()) == list_fields(parity));
}

// Returns the record as the receiver reads it from a compact one.
template <typename DataRecord>
DataRecord transmit_compact(const CompactRecord& compact, const CompactSlots& receiver, Bytes& storage) {
  storage = encode_records(compact);
  std::vector<Record> records;
  EXPECT_TRUE(parse_records(storage, records));
  return std::get<DataRecord>(receiver.expand_record(std::get<CompactRecord>(records.at(0)), 0).value());
}

// Six flows share four slots. Frames are lost singly and in long runs, and acknowledgements come late or never.
TEST(CompactSlotsTest, NoLossMakesARecordAmbiguous) {
  SeededRandom random(1);
  CompactSlots sender;
  CompactSlots receiver;
  std::array<std::uint64_t, 6> floors{};
  std::vector<std::tuple<FlowId, std::uint64_t, std::uint64_t>> unacknowledged;
  std::size_t flow_index = 0;
  double loss = 0;
  int compact_count = 0;
  int far_floor_count = 0;
  const Bytes payload = {1, 2, 3};
  for (std::uint64_t number = 1; number < 300'000; ++number) {
    if (random.draw_uniform() < 0.05) flow_index = random.draw_integer() % floors.size();
    if (random.draw_uniform() < 0.01) loss = std::array{0.0, 0.3, 1.0}[random.draw_integer() % 3];
    const FlowId flow = make_flow_id(TrafficClass::kCommand, flow_index);
    const std::uint64_t floor = floors[flow_index] += random.draw_integer() % (random.draw_uniform() < 0.02 ? 130 : 4);
    const std::uint64_t sequence = floor + random.draw_integer() % (number % 4 == 0 ? 26 : 9);
    const bool is_lost = random.draw_uniform() < loss;
    std::uint64_t stated_floor = floor;
    const auto send_record = [&]<typename DataRecord>(DataRecord record) {
      const std::optional<CompactRecord> compact = sender.compress_record(record);
      if (!compact || is_lost) return;
      ++compact_count;
      if (compact->floor_distance == 7) {
        ++far_floor_count;
        stated_floor = record.floor = sequence + (compact->is_parity ? compact->age_or_count : 0) - 23;
        EXPECT_LE(stated_floor, floor);
      }
      Bytes storage;
      EXPECT_TRUE(list_fields(transmit_compact<DataRecord>(*compact, receiver, storage)) == list_fields(record));
    };
    const auto count = static_cast<std::uint8_t>(1 + random.draw_integer() % 9);
    if (number % 3 == 0) {
      send_record(
          ParityRecord{.flow = flow, .first_sequence = sequence, .floor = floor, .count = count, .bytes = payload});
    } else {
      send_record(PacketRecord{
          .flow = flow, .sequence = sequence, .floor = floor, .age = count, .payload_size = 3, .bytes = payload});
    }
    sender.add_record(flow, floor, number);
    if (!is_lost) {
      receiver.add_record(flow, stated_floor, number);
      unacknowledged.emplace_back(flow, floor, number);
    }
    for (; !unacknowledged.empty() && random.draw_uniform() < 0.45; unacknowledged.pop_back()) {
      std::apply([&](auto... fields) { sender.acknowledge_record(fields...); }, unacknowledged.back());
    }
    ASSERT_FALSE(HasFailure()) << number;
  }
  EXPECT_GT(compact_count, 30'000);
  EXPECT_GT(far_floor_count, 10'000);
}

}  // namespace
}  // namespace kestrel
