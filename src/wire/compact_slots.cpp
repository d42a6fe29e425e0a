#include "wire/compact_slots.hpp"

#include <algorithm>
#include <utility>

#include "wire/frame_header.hpp"

namespace kestrel {
namespace {

constexpr int kSequenceBits = 6;
constexpr std::uint64_t kMaxSmallField = 7;
// The highest value of the floor's field stands for this distance. The floor that it states is then up to
// kMaxFloorError too low, which only makes the receiver wait longer for a gap.
constexpr std::uint64_t kFarFloorDistance = 23;
constexpr std::uint64_t kMaxFloorError = kFarFloorDistance - kMaxSmallField;

std::uint8_t get_slot_index(FlowId flow) { return to_index(flow) >> 3 & 3; }

}  // namespace

void CompactSlots::add_record(FlowId flow, std::uint64_t floor, std::uint64_t packet_number) {
  if (get_flow_class(flow) != TrafficClass::kCommand) return;
  Slot& slot = slots_[get_slot_index(flow)];
  if (slot.flow != flow) slot = {.flow = flow, .binding_packet_number = packet_number};
  slot.floor = floor;
}

void CompactSlots::acknowledge_record(FlowId flow, std::uint64_t floor, std::uint64_t packet_number) {
  Slot& slot = slots_[get_slot_index(flow)];
  if (slot.flow != flow || packet_number <= slot.binding_packet_number) return;
  slot.acknowledged_floor = std::max(slot.acknowledged_floor.value_or(0), floor);
}

std::optional<CompactRecord> CompactSlots::compress_fields(FlowId flow, std::uint64_t sequence, std::uint64_t floor,
                                                           std::uint64_t age_or_count) const {
  const Slot& slot = slots_[get_slot_index(flow)];
  if (slot.flow != flow || !slot.acknowledged_floor ||
      sequence + kMaxFloorError >= *slot.acknowledged_floor + (1 << kSequenceBits) ||
      sequence - floor > kFarFloorDistance || (sequence - floor >= kMaxSmallField && sequence < kFarFloorDistance) ||
      age_or_count > kMaxSmallField) {
    return std::nullopt;
  }
  return CompactRecord{.slot = get_slot_index(flow),
                       .sequence_bits = static_cast<std::uint8_t>(sequence % (1 << kSequenceBits)),
                       .age_or_count = static_cast<std::uint8_t>(age_or_count),
                       .floor_distance = static_cast<std::uint8_t>(std::min(sequence - floor, kMaxSmallField))};
}

std::optional<CompactRecord> CompactSlots::compress_record(const PacketRecord& record) const {
  if (record.is_deferrable || record.is_unordered || record.is_uncompressed ||
      record.bytes.size() < record.payload_size) {
    return std::nullopt;
  }
  auto compact = compress_fields(record.flow, record.sequence, record.floor, record.age);
  if (compact) compact->bytes = record.bytes;
  return compact;
}

std::optional<CompactRecord> CompactSlots::compress_record(const ParityRecord& record) const {
  if (record.is_deferrable) return std::nullopt;
  auto compact = compress_fields(record.flow, record.first_sequence + record.count - 1, record.floor, record.count - 1);
  if (compact) {
    compact->is_parity = true;
    compact->bytes = record.bytes;
  }
  return compact;
}

std::optional<Record> CompactSlots::expand_record(const CompactRecord& record, std::uint8_t parity_row) const {
  const Slot& slot = slots_[record.slot];
  const std::int64_t sequence =
      expand_low_bits(record.sequence_bits, kSequenceBits, static_cast<std::int64_t>(slot.floor));
  const std::uint64_t floor_distance =
      record.floor_distance == kMaxSmallField ? kFarFloorDistance : record.floor_distance;
  if (!slot.flow || std::cmp_less(sequence, floor_distance) || record.bytes.size() > kMaxPayloadSize) {
    return std::nullopt;
  }
  const auto last = static_cast<std::uint64_t>(sequence);
  if (!record.is_parity) {
    return PacketRecord{.flow = *slot.flow,
                        .sequence = last,
                        .floor = last - floor_distance,
                        .age = record.age_or_count,
                        .payload_size = record.bytes.size(),
                        .bytes = record.bytes};
  }
  if (record.age_or_count > record.floor_distance) return std::nullopt;
  return ParityRecord{.flow = *slot.flow,
                      .first_sequence = last - record.age_or_count,
                      .floor = last - floor_distance,
                      .count = static_cast<std::uint8_t>(record.age_or_count + 1),
                      .row = parity_row,
                      .bytes = record.bytes};
}

}  // namespace kestrel
