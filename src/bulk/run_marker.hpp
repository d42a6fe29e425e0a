// Detects a database that has been restored from a backup, also across a reboot. Each run of the daemon creates an
// empty file and deletes the previous run's, and the database records when that file and itself were created. No copy
// of a file keeps that time. An image of the whole disk does, and is not detected.
#pragma once

#include "bulk/store.hpp"

namespace kestrel {

class RunMarker {
 public:
  RunMarker(Volume& volume, Store& store) : volume_(volume), store_(store), record_(store.load_run_record()) {}

  // Whether the database was last written in other files, or before a run that has used these.
  [[nodiscard]] bool is_restored() const;
  // Whether a database of this format has committed in the directory.
  [[nodiscard]] bool has_commit_mark() const;
  // Inside a transaction: creates the next file, and records it.
  void create_file(bool has_clock_lagged);
  // After the commit of that transaction: removes the previous file, and creates the commit mark.
  void record_commit();

 private:
  [[nodiscard]] std::uint64_t get_birth_hash() const;

  Volume& volume_;
  Store& store_;
  RunRecord record_;
};

}  // namespace kestrel
