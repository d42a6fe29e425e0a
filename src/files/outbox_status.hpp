// What the outbox directory holds, for the status and for `kestrel wait --bulk`.
#pragma once

#include <cstdint>
#include <set>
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
  // Of files that have not yet left the outbox, or are offered again. It is a lower bound if thousands wait.
  std::uint64_t file_count = 0;
  std::string wait_reason;
  std::uint64_t problem_count = 0;  // Of entries that failed, or that the receiver cannot take now.
  std::vector<OutboxProblem> problems;

  // Returns false if the list is full.
  bool add_problem(const std::string& name, const std::string& reason) {
    if (problems.size() == kMaxListedProblemCount) return false;
    problems.push_back({name, reason});
    return true;
  }
};

struct OutboxStatus {
  std::string error;                       // Not empty if the directory cannot be used.
  std::vector<std::string> unknown_names;  // Of entries that are not a peer's directory.
  std::string unaddressed_file;            // The path of one file among or below those entries, or empty.
  std::vector<PeerOutboxStatus> peers;     // Only those with files or problems.
  std::uint64_t kept_count = 0;
  std::uint64_t kept_bytes = 0;                 // Of the kept files that have no other link.
  std::set<std::string> kept_peers;             // Those that have kept files.
  std::uint64_t late_write_count = 0;           // Of the sent files that were written after their deletion.
  std::string late_write_name;                  // Of the last of them.
  std::uint64_t unverified_deletion_count = 0;  // Of the sent files that a suspended writer may still have referenced.
};

}  // namespace kestrel
