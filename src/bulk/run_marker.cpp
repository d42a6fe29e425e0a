#include "bulk/run_marker.hpp"

#include <fmt/core.h>

#include "base/strings.hpp"
#include "bulk/checksum.hpp"

namespace kestrel {
namespace {

constexpr const char* kCommitMarkName = "committed";

// Two names alternate, so the recorded file exists whether or not a commit succeeds.
const char* get_file_name(std::uint64_t run_number) { return run_number % 2 == 0 ? "run-0" : "run-1"; }

}  // namespace

bool RunMarker::is_restored() const { return record_.birth_hash != 0 && record_.birth_hash != get_birth_hash(); }

bool RunMarker::has_commit_mark() const { return volume_.find_file_id(kCommitMarkName) != 0; }

void RunMarker::create_file(bool has_clock_lagged) {
  record_.has_clock_lagged = has_clock_lagged;
  const char* name = get_file_name(++record_.run_number);
  try {
    volume_.remove_file(name);
    volume_.open_file(name, StoreAccess::kReadWrite);
    record_.birth_hash = get_birth_hash();
  } catch (const StoreError& error) {
    if (error.get_failure() != StoreFailure::kDiskFull) throw;
    record_.birth_hash = 0;
  }
  store_.save_run_record(record_);
}

void RunMarker::record_commit() {
  try {
    volume_.remove_file(get_file_name(record_.run_number + 1));
    if (!has_commit_mark()) volume_.open_file(kCommitMarkName, StoreAccess::kReadWrite);
  } catch (const StoreError&) {
    // The commit stands, and the next run repeats both steps.
    return;
  }
}

std::uint64_t RunMarker::get_birth_hash() const {
  return compute_content_hash(to_bytes(fmt::format("{}/{}", volume_.get_birth_stamp(kDatabaseName),
                                                   volume_.get_birth_stamp(get_file_name(record_.run_number)))));
}

}  // namespace kestrel
