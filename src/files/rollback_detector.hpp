// Detects a ledger that has been replaced by an old copy during this boot, also if its inode has stayed the same.
#pragma once

#include "bulk/boot_id.hpp"
#include "bulk/commit_counter.hpp"
#include "crypto/keys.hpp"

namespace kestrel {

class RollbackDetector {
 public:
  // `path` is the prefix of two files that must not be on the ledger's disk. If it is empty, nothing is detected.
  RollbackDetector(const std::string& path, std::uint64_t commit_count)
      : commit_counter_(path.empty() ? "" : path + "-commit", read_boot_id()) {
    if (path.empty()) return;
    CommitCounter saved_generation(path + "-generation", read_boot_id());
    const bool is_current = commit_counter_.load_number().value_or(UINT64_MAX) <= commit_count;
    generation_ = (is_current ? saved_generation.load_number() : std::nullopt).value_or(SystemRandom().draw_integer());
    saved_generation.save_number(generation_);
    save_commit_count(commit_count);
  }

  // It changes whenever the ledger may have lost an entry.
  [[nodiscard]] std::uint64_t get_generation() const { return generation_; }
  // Call it before a file of that commit is published.
  void save_commit_count(std::uint64_t commit_count) { commit_counter_.save_number(commit_count); }

 private:
  CommitCounter commit_counter_;
  std::uint64_t generation_ = 0;
};

}  // namespace kestrel
