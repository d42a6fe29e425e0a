// The arguments and results of bulk operations.
#pragma once

#include <compare>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace kestrel {

enum class BulkErrorCode : std::uint8_t {
  kInvalidArgument,  // HTTP 400
  kUnknownPeer,      // HTTP 404
  kNotFound,         // HTTP 404
  kTooLarge,         // HTTP 413
  kKeyConflict,      // HTTP 422. The idempotency key was used with another body.
  kBacklogFull,      // HTTP 429, with kBacklogRetryInterval as Retry-After
  kStorageFull,      // HTTP 507
  kUnavailable,      // HTTP 503. The operation may or may not have taken effect; repeat it with the same key.
};

inline constexpr std::chrono::seconds kBacklogRetryInterval = 1s;

struct BulkError {
  BulkErrorCode code{};
  std::string message;
};

template <typename Value = void>
using BulkResult = tl::expected<Value, BulkError>;

struct MessageId {
  std::uint64_t epoch = 0;
  std::uint64_t sequence = 0;

  auto operator<=>(const MessageId&) const = default;
};

// The text form is 16 hexadecimal digits, a hyphen and a decimal number.
std::string format_message_id(MessageId id);
std::optional<MessageId> parse_message_id(std::string_view text);

// A name is 1 to kMaxStreamNameBytes printable ASCII characters other than a space and a slash.
bool is_valid_stream_name(std::string_view name);

struct StreamAddress {
  std::string peer;
  std::string stream;

  auto operator<=>(const StreamAddress&) const = default;
};

struct PostReceipt {
  MessageId id;
  bool is_duplicate = false;  // The idempotency key was known. Nothing was stored unless its message had been purged.
  std::uint64_t backlog_bytes = 0;  // Of this stream: stored, and not yet committed by the peer.
  bool is_measuring_rate = false;   // See BulkCore::is_measuring_rate.
};

enum class MessageState : std::uint8_t {
  kStored,     // On the sender's stable storage.
  kDelivered,  // On the receiver's stable storage. It no longer expires.
  kExpired,
  kReceived,  // In this node's inbox. Only list_messages reports it.
};
inline constexpr std::array<std::string_view, 4> kMessageStateNames = {"stored", "delivered", "expired", "received"};

struct MessageInfo {
  StreamAddress address;
  MessageId id;
  MessageState state{};
  bool is_acknowledged = false;   // Delivered, acknowledged by the peer's application, and deleted here.
  bool may_have_arrived = false;  // Expired here after it may have been sent, and the peer has not ruled that out.
  bool is_damaged = false;        // Its payload was lost to disk damage, so it cannot be sent or retried.
  std::uint64_t size = 0;         // 0 once acknowledged.
  Duration remaining_lifetime{};  // 0 unless stored.
  // Only a wall clock has measured a time without power, so remaining_lifetime may be wrong, or the expiry early.
  bool is_lifetime_unverified = false;
};

struct InboxMessage {
  MessageId id;
  Bytes payload;
  std::uint64_t expired_count = 0;  // Messages directly before this one that expired or were purged.
  bool follows_gap = false;         // A disk was lost, so messages before this one may be missing.
  // This node cannot prove that its disk is current, and the application may have acknowledged the message before.
  bool is_possible_repeat = false;
  // Messages before this one, and their keys, may be lost: the sender has started without proof that its disk is
  // current, or this node has lost its records of the stream.
  bool is_gap_unverified = false;
  bool is_stream_start = false;    // Neither node has a record of an earlier message, or of its key.
  bool is_age_unverified = false;  // The sender cannot prove that the message arrived within its lifetime.
};

// Whether a read waits until the peer has confirmed that the inbox is not an old copy.
enum class InboxAccess : std::uint8_t { kAfterCatchUp, kAllowRepeats };

enum class Mailbox : std::uint8_t { kOutbox, kInbox };

// A field that is empty matches every message.
struct MessageFilter {
  Mailbox mailbox = Mailbox::kOutbox;
  std::string peer;
  std::string stream;
  std::optional<MessageId> id;
  std::optional<MessageState> state;
};

// Opaque. The default value is the start of a scan.
struct ScanCursor {
  std::uint64_t epoch_key = 0;
  std::uint64_t sequence = 0;
};

// A page may be empty although `next` is set.
struct MessagePage {
  std::vector<MessageInfo> messages;
  std::optional<ScanCursor> next;
};

}  // namespace kestrel
