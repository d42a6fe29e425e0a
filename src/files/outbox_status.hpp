// What the outbox directory holds, for the status and for `kestrel wait --bulk`.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace kestrel {

struct OutboxProblem {
  std::string name;  // Relative to the peer's directory.
  std::string reason;

  bool operator==(const OutboxProblem&) const = default;
};

struct PeerOutboxStatus {
  static constexpr std::size_t kMaxListedProblemCount = 10;

  std::string peer;
  // Of files that are not yet delivered and deleted. It is a lower bound if thousands wait.
  std::uint64_t file_count = 0;
  std::string wait_reason;
  std::uint64_t problem_count = 0;  // Of entries that failed, or that the receiver cannot take now.
  std::vector<OutboxProblem> problems;
};

struct OutboxStatus {
  std::string error;                       // Not empty if the directory cannot be used.
  std::vector<std::string> unknown_names;  // Of entries that are not a peer's directory.
  std::string unaddressed_file;            // The path of one file among or below those entries, or empty.
  std::vector<PeerOutboxStatus> peers;     // Only those with files or problems.
};

}  // namespace kestrel
