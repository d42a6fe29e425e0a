// An operator's choice of the node whose video goes first. See journal/video-focus.md.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "identity/role.hpp"

namespace kestrel {

inline constexpr Duration kDefaultFocusDuration = 10min;
inline constexpr Duration kMaxFocusDuration = 24h;

// As for commands, a node without a role has every right.
constexpr bool may_set_focus(std::optional<Role> role) { return !role || role == Role::kPost || role == Role::kPilot; }

// The highest replaces all others. The nonce orders those that were issued concurrently.
struct FocusVersion {
  std::uint64_t counter = 0;  // 0 if no focus was ever set.
  std::uint32_t nonce = 0;

  auto operator<=>(const FocusVersion&) const = default;
};

// What the focused node has answered.
enum class FocusState : std::uint8_t { kPending, kRefused, kConfirmed };
inline constexpr std::array<std::string_view, 3> kFocusStateNames = {"pending", "refused", "confirmed"};

struct VideoFocus {
  FocusVersion version;
  std::string node_name;  // Empty if the operator has ended the focus.
  std::string issuer_name;
  Duration duration{};
  TimePoint issue_time;  // On the local clock, and no earlier than the true time.

  [[nodiscard]] TimePoint get_end_time() const { return node_name.empty() ? kDistantPast : issue_time + duration; }
};

struct VideoFocusStatus {
  std::string node_name;
  std::string issuer_name;
  Duration remaining_time{};
  FocusState state = FocusState::kPending;
};

struct FocusMessage {
  VideoFocus focus;
  FocusVersion acknowledged_version;  // The highest that the sender has received from the addressee.
  bool requests_reply = false;
};

// The encoding holds the age at `now`, so it needs no common clock. A driver stores the same encoding.
Bytes encode_focus_message(const FocusMessage& message, TimePoint now);
std::optional<FocusMessage> parse_focus_message(ByteView bytes, TimePoint now);

}  // namespace kestrel
