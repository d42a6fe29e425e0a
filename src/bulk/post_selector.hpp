// Decides which post gets the messages or the files that are addressed to the role. See journal/role-uploads.md.
#pragma once

#include <optional>
#include <span>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

struct PostState {
  PeerId id{};
  bool is_reachable = false;
};

// The post that gets the uploads now.
struct CarrierState {
  std::optional<PeerId> id;
  bool is_stalled = false;  // Uploads wait, and none has advanced since the last call.
  bool may_repeat = false;  // Another post would get again what this one may have.
};

// It keeps a post for as long as that answers, because each change repeats what has not been read.
class PostSelector {
 public:
  static constexpr Duration kPollInterval = 500ms;
  // Covers a fade or a restart of the daemon. It runs only while another post is reachable.
  static constexpr Duration kUnreachableTimeout = 3s;
  // For a post that is reachable and stores nothing, because its disk is full or has failed.
  static constexpr Duration kStallTimeout = 30s;

  // Returns the post that must replace the carrier, if any. Call it each kPollInterval while there are uploads.
  std::optional<PeerId> select_replacement(std::span<const PostState> posts, const CarrierState& carrier,
                                           TimePoint now);

 private:
  TimePoint unreachable_timeout_ = kNever;
  TimePoint stall_timeout_ = kNever;
};

}  // namespace kestrel
