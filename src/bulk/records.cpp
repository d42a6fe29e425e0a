#include "bulk/records.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::array kUsageFields = {&BulkUsage::stored, &BulkUsage::delivered, &BulkUsage::expired, &BulkUsage::inbox};

// The bits of the integer that follows the fields. The second is set if forgotten_sequence follows it, and the third if
// acknowledged_sequence, lost_sequence, the downtimes and the unacknowledged ranges are next.
constexpr std::uint64_t kGapFlag = 1;
constexpr std::uint64_t kForgottenSequenceFlag = 2;
constexpr std::uint64_t kFormat2Flag = 4;
constexpr std::uint64_t kCompleteRangesFlag = 8;
constexpr std::uint64_t kWallOffsetFlag = 16;

// Format 1 kept at least this many skipped ranges.
constexpr std::size_t kFormat1RangeCount = 16;

// In the order of the store format.
template <typename EpochType>
auto list_integer_fields(EpochType& epoch) {
  auto& [stored, delivered, expired, inbox] = epoch.usage;
  auto& outbound = epoch.outbound;
  auto& partial = epoch.inbound.partial;
  return std::array{&epoch.id,
                    &epoch.last_sequence,
                    &epoch.resolved_sequence,
                    &stored.count,
                    &stored.bytes,
                    &delivered.count,
                    &delivered.bytes,
                    &expired.count,
                    &expired.bytes,
                    &inbox.count,
                    &inbox.bytes,
                    &outbound.consumed_sequence,
                    &outbound.purged_sequence,
                    &outbound.predecessor.epoch,
                    &outbound.predecessor.sequence,
                    &epoch.inbound.marks.expired_count,
                    &partial.payload_key,
                    &partial.size,
                    &partial.offset};
}

}  // namespace

void append_range(std::vector<SequenceRange>& ranges, SequenceRange range) {
  if (!ranges.empty() && range.first <= ranges.back().last + 1) {
    ranges.back().last = std::max(ranges.back().last, range.last);
  } else {
    ranges.push_back(range);
  }
}

void merge_ranges(std::vector<SequenceRange>& ranges, std::vector<SequenceRange> added_ranges) {
  std::ranges::copy(std::exchange(ranges, {}), std::back_inserter(added_ranges));
  std::ranges::sort(added_ranges, {}, &SequenceRange::first);
  for (const SequenceRange& range : added_ranges) append_range(ranges, range);
}

void insert_sequence(std::vector<SequenceRange>& ranges, std::uint64_t sequence) {
  const auto range = std::ranges::lower_bound(ranges, sequence - 1, {}, &SequenceRange::last);
  if (range == ranges.end() || range->first > sequence + 1) {
    ranges.insert(range, {sequence, sequence});
    return;
  }
  *range = {std::min(range->first, sequence), std::max(range->last, sequence)};
  if (const auto next = std::next(range); next != ranges.end() && next->first == range->last + 1) {
    range->last = next->last;
    ranges.erase(next);
  }
}

void remove_sequence(std::vector<SequenceRange>& ranges, std::uint64_t sequence) {
  auto range = std::ranges::lower_bound(ranges, sequence, {}, &SequenceRange::last);
  if (range == ranges.end() || range->first > sequence) return;
  if (range->first < sequence) range = std::next(ranges.insert(range, {range->first, sequence - 1}));
  range->first = sequence + 1;
  if (range->first > range->last) ranges.erase(range);
}

bool contains_sequence(const std::vector<SequenceRange>& ranges, std::uint64_t sequence) {
  const auto range = std::ranges::lower_bound(ranges, sequence, {}, &SequenceRange::last);
  return range != ranges.end() && range->first <= sequence;
}

BulkUsage get_row_usage(const MessageRow& row) {
  const MessageTotals totals{1, row.size};
  if (row.state == RowState::kStored || row.state == RowState::kRetryPending) return {.stored = totals};
  if (row.state == RowState::kDelivered) return {.delivered = totals};
  return row.state == RowState::kReceived ? BulkUsage{.inbox = totals} : BulkUsage{.expired = totals};
}

void add_usage(BulkUsage& total, const BulkUsage& usage) {
  for (const auto field : kUsageFields) {
    (total.*field).count += (usage.*field).count;
    (total.*field).bytes += (usage.*field).bytes;
  }
}

void subtract_usage(BulkUsage& total, const BulkUsage& usage) {
  for (const auto field : kUsageFields) {
    (total.*field).count -= (usage.*field).count;
    (total.*field).bytes -= (usage.*field).bytes;
  }
}

std::uint64_t count_messages(const BulkUsage& usage) {
  return usage.stored.count + usage.delivered.count + usage.expired.count + usage.inbox.count;
}

Bytes encode_epoch(const Epoch& epoch) {
  const auto fields = list_integer_fields(epoch);
  Bytes bytes(
      (fields.size() + 8 + 2 * (epoch.inbound.skipped_ranges.size() + epoch.outbound.unacknowledged_ranges.size())) *
      get_varint_size(UINT64_MAX));
  ByteWriter writer(bytes);
  for (const std::uint64_t* field : fields) writer.write_varint(*field);
  writer.write_varint((epoch.inbound.marks.has_gap ? kGapFlag : 0) | kFormat2Flag |
                      (epoch.outbound.has_complete_ranges ? kCompleteRangesFlag : 0) |
                      (epoch.outbound.wall_offset ? kWallOffsetFlag : 0) |
                      (epoch.inbound.is_format_1 ? 0 : kForgottenSequenceFlag));
  if (!epoch.inbound.is_format_1) writer.write_varint(epoch.inbound.forgotten_sequence);
  if (epoch.outbound.wall_offset) writer.write_varint(encode_time(*epoch.outbound.wall_offset));
  writer.write_varint(epoch.outbound.acknowledged_sequence);
  writer.write_varint(epoch.inbound.lost_sequence);
  writer.write_varint(encode_time(epoch.outbound.start_downtime));
  writer.write_varint(encode_time(epoch.outbound.downtime_error));
  writer.write_varint(epoch.outbound.unacknowledged_ranges.size());
  for (const auto* ranges : {&epoch.outbound.unacknowledged_ranges, &epoch.inbound.skipped_ranges}) {
    for (const SequenceRange& range : *ranges) {
      writer.write_varint(range.first);
      writer.write_varint(range.last);
    }
  }
  bytes.resize(writer.get_size());
  return bytes;
}

std::optional<Epoch> decode_epoch(ByteView bytes) {
  Epoch epoch;
  ByteReader reader(bytes);
  for (std::uint64_t* field : list_integer_fields(epoch)) *field = reader.read_varint();
  InboundProgress& inbound = epoch.inbound;
  const std::uint64_t flags =
      reader.read_varint(kGapFlag | kForgottenSequenceFlag | kFormat2Flag | kCompleteRangesFlag | kWallOffsetFlag);
  epoch.outbound.has_complete_ranges = (flags & kCompleteRangesFlag) != 0;
  inbound.marks.has_gap = (flags & kGapFlag) != 0;
  inbound.is_format_1 = (flags & kForgottenSequenceFlag) == 0;
  if (!inbound.is_format_1) inbound.forgotten_sequence = reader.read_varint();
  if ((flags & kWallOffsetFlag) != 0) epoch.outbound.wall_offset = decode_time(reader.read_varint());
  epoch.outbound.acknowledged_sequence = epoch.outbound.consumed_sequence;
  if ((flags & kFormat2Flag) != 0) {
    epoch.outbound.acknowledged_sequence = reader.read_varint();
    inbound.lost_sequence = reader.read_varint();
    epoch.outbound.start_downtime = decode_time(reader.read_varint());
    epoch.outbound.downtime_error = decode_time(reader.read_varint());
    for (std::uint64_t count = reader.read_varint(bytes.size()); count > 0; --count) {
      epoch.outbound.unacknowledged_ranges.push_back({reader.read_varint(), reader.read_varint()});
    }
  }
  while (reader.get_remaining_size() > 0) {
    inbound.skipped_ranges.push_back({reader.read_varint(), reader.read_varint()});
  }
  if (inbound.is_format_1 && inbound.skipped_ranges.size() >= kFormat1RangeCount) {
    inbound.forgotten_sequence = inbound.skipped_ranges.front().first - 1;
  }
  if (!reader.is_valid()) return std::nullopt;
  return epoch;
}

}  // namespace kestrel
