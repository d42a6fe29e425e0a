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
constexpr std::uint64_t kReleasedRangesFlag = 32;
constexpr std::uint64_t kDowntimeBoundsFlag = 64;
constexpr std::uint64_t kFollowsRecoveryFlag = 128;
constexpr std::uint64_t kUnverifiedGapFlag = 256;
constexpr std::uint64_t kStreamStartFlag = 512;
constexpr std::uint64_t kRedirectedFlag = 1024;
constexpr std::uint64_t kMaxFlags = 2047;

// Besides those of list_integer_fields and the ranges.
constexpr std::size_t kMaxOtherIntegerCount = 12;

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

void write_ranges(ByteWriter& writer, const std::vector<SequenceRange>& ranges) {
  for (const SequenceRange& range : ranges) {
    writer.write_varint(range.first);
    writer.write_varint(range.last);
  }
}

void write_counted_ranges(ByteWriter& writer, const std::vector<SequenceRange>& ranges) {
  writer.write_varint(ranges.size());
  write_ranges(writer, ranges);
}

std::vector<SequenceRange> read_counted_ranges(ByteReader& reader) {
  std::vector<SequenceRange> ranges(reader.read_varint(reader.get_remaining_size()));
  for (SequenceRange& range : ranges) range = {reader.read_varint(), reader.read_varint()};
  return ranges;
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

std::uint64_t encode_mark_flags(const StreamMarks& marks) {
  return (marks.has_gap ? kGapFlag : 0) | (marks.is_gap_unverified ? kUnverifiedGapFlag : 0) |
         (marks.is_stream_start ? kStreamStartFlag : 0);
}

StreamMarks decode_marks(std::uint64_t expired_count, std::uint64_t flags) {
  return {expired_count, (flags & kGapFlag) != 0, (flags & kUnverifiedGapFlag) != 0, (flags & kStreamStartFlag) != 0};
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
  const std::size_t range_count = epoch.inbound.skipped_ranges.size() + epoch.outbound.unacknowledged_ranges.size() +
                                  epoch.outbound.released_ranges.size();
  Bytes bytes((fields.size() + kMaxOtherIntegerCount + 2 * range_count) * get_varint_size(UINT64_MAX));
  ByteWriter writer(bytes);
  for (const std::uint64_t* field : fields) writer.write_varint(*field);
  const DowntimeBounds& bounds = epoch.outbound.downtime_bounds;
  writer.write_varint(encode_mark_flags(epoch.inbound.marks) | kFormat2Flag |
                      (epoch.outbound.redirected_sequence == 0 ? 0 : kRedirectedFlag) |
                      (bounds == DowntimeBounds{} ? 0 : kDowntimeBoundsFlag) |
                      (epoch.outbound.follows_recovery ? kFollowsRecoveryFlag : 0) |
                      (epoch.outbound.has_complete_ranges ? kCompleteRangesFlag : 0) |
                      (epoch.outbound.wall_offset ? kWallOffsetFlag : 0) |
                      (epoch.outbound.released_ranges.empty() ? 0 : kReleasedRangesFlag) |
                      (epoch.inbound.is_format_1 ? 0 : kForgottenSequenceFlag));
  if (!epoch.inbound.is_format_1) writer.write_varint(epoch.inbound.forgotten_sequence);
  if (epoch.outbound.wall_offset) writer.write_varint(encode_time(*epoch.outbound.wall_offset));
  writer.write_varint(epoch.outbound.acknowledged_sequence);
  writer.write_varint(epoch.inbound.lost_sequence);
  writer.write_varint(encode_time(epoch.outbound.start_downtime));
  writer.write_varint(encode_time(epoch.outbound.downtime_error));
  write_counted_ranges(writer, epoch.outbound.unacknowledged_ranges);
  if (!epoch.outbound.released_ranges.empty()) write_counted_ranges(writer, epoch.outbound.released_ranges);
  if (bounds != DowntimeBounds{}) {
    writer.write_varint(encode_time(bounds.max_overstatement));
    writer.write_varint(encode_time(bounds.max_understatement));
  }
  if (epoch.outbound.redirected_sequence != 0) writer.write_varint(epoch.outbound.redirected_sequence);
  write_ranges(writer, epoch.inbound.skipped_ranges);
  bytes.resize(writer.get_size());
  return bytes;
}

std::optional<Epoch> decode_epoch(ByteView bytes) {
  Epoch epoch;
  ByteReader reader(bytes);
  for (std::uint64_t* field : list_integer_fields(epoch)) *field = reader.read_varint();
  InboundProgress& inbound = epoch.inbound;
  const std::uint64_t flags = reader.read_varint(kMaxFlags);
  epoch.outbound.has_complete_ranges = (flags & kCompleteRangesFlag) != 0;
  epoch.outbound.follows_recovery = (flags & kFollowsRecoveryFlag) != 0;
  inbound.marks = decode_marks(inbound.marks.expired_count, flags);
  inbound.is_format_1 = (flags & kForgottenSequenceFlag) == 0;
  if (!inbound.is_format_1) inbound.forgotten_sequence = reader.read_varint();
  if ((flags & kWallOffsetFlag) != 0) epoch.outbound.wall_offset = decode_time(reader.read_varint());
  epoch.outbound.acknowledged_sequence = epoch.outbound.consumed_sequence;
  if ((flags & kFormat2Flag) != 0) {
    epoch.outbound.acknowledged_sequence = reader.read_varint();
    inbound.lost_sequence = reader.read_varint();
    epoch.outbound.start_downtime = decode_time(reader.read_varint());
    epoch.outbound.downtime_error = decode_time(reader.read_varint());
    epoch.outbound.unacknowledged_ranges = read_counted_ranges(reader);
  }
  if ((flags & kReleasedRangesFlag) != 0) epoch.outbound.released_ranges = read_counted_ranges(reader);
  if ((flags & kDowntimeBoundsFlag) != 0) {
    epoch.outbound.downtime_bounds = {decode_time(reader.read_varint()), decode_time(reader.read_varint())};
  }
  if ((flags & kRedirectedFlag) != 0) epoch.outbound.redirected_sequence = reader.read_varint();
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
