// Keeps the anchors of the video streams with a fallback, across connections and in the state directory.
#pragma once

#include <vector>

#include "base/address.hpp"
#include "daemon/state_file.hpp"
#include "traffic/rtp_splicer.hpp"

namespace kestrel {

// Reads and writes on a thread of its own, so that the data plane may call record_anchor and find_anchor.
class SpliceFile {
 public:
  static constexpr std::size_t kMaxEntryCount = 256;

  explicit SpliceFile(const std::filesystem::path& state_directory)
      : file_(state_directory / "video-anchors", "after a restart, a viewer of video with a fallback may freeze") {}

  void start();
  // Writes a pending change first.
  void stop() { file_.stop(); }
  // Replaces or removes the entry of `viewer`. Beyond kMaxEntryCount, removes the oldest.
  void record_anchor(const Endpoint& viewer, const std::optional<SpliceAnchor>& anchor);
  [[nodiscard]] std::optional<SpliceAnchor> find_anchor(const Endpoint& viewer) const;

 private:
  struct Entry {
    Endpoint viewer;
    SpliceAnchor anchor;
  };

  mutable std::mutex mutex_;
  std::vector<Entry> entries_;  // The oldest first.
  StateFile file_;
};

}  // namespace kestrel
