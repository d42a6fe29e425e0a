// What the store holds. records.cpp has the encoding of an epoch, and schema.cpp the tables.
#pragma once

#include "base/arithmetic.hpp"
#include "bulk/message.hpp"
#include "bulk/status.hpp"

namespace kestrel {

// Each message counts toward max_bytes with this much more than its payload.
inline constexpr std::uint64_t kMessageOverheadBytes = 128;

// The most messages that one step of a long operation handles, which bounds its time and the size of its commit.
inline constexpr std::size_t kMessageBatchCount = 1024;
// Sequence numbers stay below this, so they are positive in SQLite and adding 1 cannot overflow.
inline constexpr std::uint64_t kMaxSequence = std::uint64_t{1} << 62;

// The predecessor of an epoch whose stream may have had messages that the store has lost.
inline constexpr MessageId kLostPredecessor{UINT64_MAX, 1};

// Stands for the messages that a sender has lost in a wipe. Every posting number is higher.
inline constexpr std::uint64_t kLostPostingNumber = 1;

// For this long after the loss of a sender's disk, a stream of which neither side has a record starts with a gap.
inline constexpr Duration kUnknownStreamGapTime = std::chrono::hours(24);

// The outbox of the role is stored under this name, which no peer can have.
inline constexpr std::string_view kRoleStorageName = "/post";
// On the channel and in an inbox, it precedes the name of a stream that was addressed to the role. Such a stream has
// epochs, keys and marks of its own, and its reader gets it merged with the stream of the plain name.
inline constexpr char kRoleStreamPrefix = '/';

constexpr std::string_view get_plain_stream_name(std::string_view stream) {
  return stream.substr(stream.starts_with(kRoleStreamPrefix) ? 1 : 0);
}

// No time counts as having passed since a commit at this wall time.
inline constexpr Duration kUnknownWallTime = Duration::max();

constexpr std::uint64_t encode_time(Duration time) { return static_cast<std::uint64_t>(time.count()); }
constexpr Duration decode_time(std::uint64_t value) { return Duration{static_cast<Duration::rep>(value)}; }

constexpr std::uint64_t get_message_cost(std::uint64_t size) { return size + kMessageOverheadBytes; }
constexpr std::uint64_t get_total_cost(const MessageTotals& totals) {
  return totals.bytes + totals.count * kMessageOverheadBytes;
}

constexpr std::uint64_t get_outbox_cost(const BulkUsage& usage) {
  return get_total_cost(usage.stored) + get_total_cost(usage.delivered) + get_total_cost(usage.expired);
}

// The values are part of the store format.
enum class RowState : std::uint8_t {
  kStored,
  kDelivered,
  kOverdue,  // The lifetime has ended, and the receiver has not said whether the message arrived.
  // It has no lifetime, and waits for the peer: another post has had it unread, or format 1 retried it while overdue.
  kRetryPending,
  kExpired,  // The receiver has skipped it, or no longer knows whether it did.
  kReceived,
};

// An idempotency key as it travels with its message.
struct MessageKey {
  std::uint64_t name_hash = 0;  // 0 if the message has no key.
  std::uint64_t body_hash = 0;
  std::uint64_t post_time_s = 0;  // In the sender's uptime.

  bool operator==(const MessageKey&) const = default;
};

// What the next message of a stream reports about the messages before it. InboxMessage describes the fields.
struct StreamMarks {
  std::uint64_t expired_count = 0;
  bool has_gap = false;
  bool is_gap_unverified = false;
  bool is_stream_start = false;

  bool operator==(const StreamMarks&) const = default;
  StreamMarks& operator+=(const StreamMarks& other) {
    expired_count += other.expired_count;
    has_gap |= other.has_gap;
    is_gap_unverified |= other.is_gap_unverified;
    is_stream_start |= other.is_stream_start;
    return *this;
  }
};

// The three flags of `marks` as the bits of one column.
std::uint64_t encode_mark_flags(const StreamMarks& marks);
StreamMarks decode_marks(std::uint64_t expired_count, std::uint64_t flags);

// By how much the true time without power may differ from what a lifetime counts.
struct DowntimeBounds {
  static constexpr Duration kUnbounded = std::chrono::years(100);

  Duration max_overstatement{};   // A message may expire this much too early,
  Duration max_understatement{};  // or this much too late.

  DowntimeBounds& operator+=(const DowntimeBounds& other) {
    max_overstatement = std::min(max_overstatement + other.max_overstatement, kUnbounded);
    max_understatement = std::min(max_understatement + other.max_understatement, kUnbounded);
    return *this;
  }
  bool operator==(const DowntimeBounds&) const = default;
};

struct MessageRow {
  std::uint64_t sequence = 0;
  MessageId origin;  // Zero unless a retry has moved the message from the sequence number that its id names.
  MessageKey key;
  std::uint64_t payload_key = 0;  // In the outbox it is also the posting number, which a retry keeps.
  std::uint64_t size = 0;
  RowState state{};
  // In the outbox it may have expired too early. In the inbox it may have arrived too late.
  bool is_lifetime_unverified = false;

  // A receiver that had it has lost its disk, has forgotten whether it had it, or has been replaced by a redirect.
  bool may_have_arrived = false;

  // In store time. In an inbox it is the time of arrival, or 0 if the stream to merge with held no message then.
  Duration expiry_time{};

  // Outbox only.
  bool is_damaged = false;  // It has no payload.

  // Inbox only.
  std::uint64_t posting_number = 0;
  StreamMarks marks;
};

// Inclusive.
struct SequenceRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;

  bool operator==(const SequenceRange&) const = default;
};

struct OutboundProgress {
  // Up to here every message is expired, or acknowledged and deleted. In an inbox it is AckFrame::settled_sequence.
  std::uint64_t consumed_sequence = 0;
  std::uint64_t purged_sequence = 0;        // Up to here a missing row may be lost, or purged by format 1.
  std::uint64_t acknowledged_sequence = 0;  // Of the last message that the application is known to have acknowledged.
  MessageId predecessor;                    // The stream's last message before this epoch, or zero.
  bool follows_recovery = false;            // The store may have lost messages after the predecessor.
  Duration start_downtime{};  // StoreHeader::downtime when the epoch was created, or its downtime was last confirmed.
  Duration downtime_error{};  // By how much the wall clock has overstated the downtime since its creation.
  DowntimeBounds downtime_bounds;  // Of the downtime before start_downtime.
  // While the peer has not confirmed a downtime: the wall clock minus the uptime, before that downtime.
  std::optional<Duration> wall_offset;
  // The ids that have not been acknowledged although they are consumed, or their rows are purged, retried or lost.
  std::vector<SequenceRange> unacknowledged_ranges;
  bool has_complete_ranges = false;  // An earlier version left out the ids of rows that the outbox holds.
  // The sequence numbers above consumed_sequence whose messages have been acknowledged out of order, and deleted here.
  std::vector<SequenceRange> released_ranges;
  std::uint64_t redirected_sequence =
      0;  // Up to here a message may have reached the peer from which it was redirected.

  // Not stored.
  Duration deferred_downtime{};        // Added to each expiry time until the peer answers.
  bool is_copy_outdated = false;       // Its row in epoch_copies must be saved with it.
  bool is_current = false;             // Created since the store was opened, so it can take more messages.
  std::uint64_t sent_sequence = 0;     // The receiver cannot have seen a later one.
  std::uint64_t overdue_sequence = 0;  // Up to here no message is in kStored.
  Duration last_expiry_time{};         // Of the last message appended.
};

struct PartialMessage {
  std::uint64_t payload_key = 0;  // 0 if there is no partial message.
  std::uint64_t size = 0;
  std::uint64_t offset = 0;
  TimePoint timeout{};  // When it is discarded. Not stored.
};

struct InboundProgress {
  StreamMarks marks;

  PartialMessage partial;  // Of resolved_sequence + 1.
  std::vector<SequenceRange> skipped_ranges;
  // Up to here a message may have been skipped although no range says so.
  std::uint64_t forgotten_sequence = 0;
  // Up to here it may have committed a message and then lost it, to a lost disk, damage or a purge.
  std::uint64_t lost_sequence = 0;
  bool is_format_1 = false;            // forgotten_sequence is unknown until the sender announces the epoch.
  std::uint64_t deleted_sequence = 0;  // Up to here the epoch is known to hold no message. Not stored.
  bool is_announced = false;           // In the current session. Not stored.
};

// The messages of one stream that one run of the sender posted, numbered from 1.
struct Epoch {
  std::uint64_t key = 0;  // Local, and increasing in order of creation.
  std::uint64_t id = 0;   // Drawn at random by the sender.
  std::string stream;
  std::uint64_t last_sequence = 0;      // The highest known to exist.
  std::uint64_t resolved_sequence = 0;  // The receiver has committed or skipped every message up to here.
  BulkUsage usage;
  OutboundProgress outbound;
  InboundProgress inbound;
  TimePoint next_verification_time = kDistantPast;  // See EpochSet::verify_messages. Not stored.

  [[nodiscard]] MessageId get_message_id(const MessageRow& row) const {
    return row.origin.epoch != 0 ? row.origin : MessageId{id, row.sequence};
  }
};

// What a store knows about wipes and old copies of itself.
struct StoreHistory {
  std::uint64_t store_id = 0;      // Set by the first commit.
  std::uint64_t trusted_key = 0;   // Each recovery after this recovery key has followed a clean stop.
  std::uint64_t rollback_key = 0;  // The recovery key of the last start with proof of an old copy, or 0.
  Duration rollback_uptime{};      // Of that start.
};

// Store time counts from the store's creation, and continues across restarts. The other fields are readings taken at
// the same instant.
struct StoreHeader {
  Duration store_time{};
  Duration wall_time{};
  Duration monotonic_time{};
  std::string boot_id;
  std::uint64_t next_key = 1;       // For epochs and payloads.
  Duration downtime{};              // The part of store_time that the wall clock measured. Each boot adds to it.
  std::uint64_t commit_number = 0;  // Increases with each commit during one boot.
  std::uint64_t recovery_key = 0;   // Taken from next_key when the store last opened without proof of being current.
  std::uint64_t lost_count = 0;     // BulkStatus::lost_count
  StoreHistory history;
};

// Identifies the files in which the database was last written. See RunMarker.
struct RunRecord {
  std::uint64_t run_number = 0;
  std::uint64_t birth_hash = 0;  // 0 if it is unknown.
  // The host has no real-time clock, or its wall clock has once put a boot before the previous boot's last commit.
  bool has_clock_lagged = false;
};

// A retry that the peer has received and that the outbox has no record of, because this node's disk was an old copy.
struct RollbackRecord {
  MessageId lost_retry;
  std::uint64_t posting_number = 0;  // Any message below it may have been retried.
};

// The peer's monotonic clock at `local_time`.
struct PeerClockReading {
  std::uint64_t boot_hash = 0;  // Of the peer's boot id, or 0 if there is no reading.
  TimePoint peer_time{};
  TimePoint local_time{};
  std::optional<Duration> boot_wall_time;  // From its ClockFrame.
};

// Two wall clocks, each minus this store's uptime. A correct one grows only by this store's downtime.
struct WallOffsets {
  Duration local{};
  Duration peer{};
};

// A PeerClockReading in the store's clocks.
struct PeerClockRecord {
  std::uint64_t boot_hash = 0;
  Duration peer_time{};
  Duration uptime{};
  Duration downtime{};
  std::optional<WallOffsets> wall_offsets;
};

// What the peer said when its inbox last caught up, and since.
struct PeerRecord {
  std::uint64_t recovery_key = 0;      // The inbox is open if this is the header's.
  std::uint64_t uncertain_number = 0;  // Messages up to this posting number may have been sent to a disk that is lost.

  MessageId last_retry;  // The epoch and sequence number at which a retried message last arrived.

  std::uint64_t store_id = 0;  // The peer's.
  Duration gap_timeout{};      // Until this uptime a new stream follows a gap, because store_id has changed.

  // The messages below this payload key arrived while uncertain_number was as high as held_number.
  std::uint64_t held_key = 0;
  std::uint64_t held_number = 0;

  bool operator==(const PeerRecord&) const = default;
};

// Appends `range`, which must not start before the last of `ranges`, or extends that one if they touch.
void append_range(std::vector<SequenceRange>& ranges, SequenceRange range);
// Adds `added_ranges` to the ascending `ranges`, and joins those that touch.
void merge_ranges(std::vector<SequenceRange>& ranges, std::vector<SequenceRange> added_ranges);
void insert_sequence(std::vector<SequenceRange>& ranges, std::uint64_t sequence);
void remove_sequence(std::vector<SequenceRange>& ranges, std::uint64_t sequence);
bool contains_sequence(const std::vector<SequenceRange>& ranges, std::uint64_t sequence);

BulkUsage get_row_usage(const MessageRow& row);
void add_usage(BulkUsage& total, const BulkUsage& usage);
void subtract_usage(BulkUsage& total, const BulkUsage& usage);
std::uint64_t count_messages(const BulkUsage& usage);

// Covers the stored fields other than `key` and `stream`.
Bytes encode_epoch(const Epoch& epoch);
std::optional<Epoch> decode_epoch(ByteView bytes);

}  // namespace kestrel
