// What the parts of the outbox share. They all run on one thread.
#pragma once

#include "files/outbox_file.hpp"
#include "files/worker.hpp"

namespace kestrel {

struct OutboxContext {
  // Arranges a call of PeerOutbox::handle_transport_change when the transport's state changes.
  std::function<std::unique_ptr<FileTransport>(const std::string& peer)> open_transport;
  const FileDescriptor& root;
  const std::filesystem::path& inbox_directory;
  FileLogger log_event;
  // Arranges, if it can, a call of PeerOutbox::request_scan when `directory` changes.
  std::function<void(const std::string& peer, const FileDescriptor& directory)> watch_directory;
  std::function<TimePoint()> read_time = read_clock;
  std::function<WallTime()> read_wall_time = std::chrono::system_clock::now;
  std::stop_token stop_token;
  std::size_t max_file_count = FileSender::kMaxFileCount;  // For each peer.
  Duration keep_duration = FileSettings::kDefaultKeepDuration;
  WallTime start_time = read_wall_time();
  std::shared_ptr<const std::vector<BulkPeer>> peers = std::make_shared<std::vector<BulkPeer>>();
  bool has_role = false;                       // kRoleName addresses the role, and no peer.
  mutable ReferenceTracker reference_tracker;  // One for all peers, whose files may be links of each other.

  [[nodiscard]] bool is_role(std::string_view name) const { return has_role && name == kRoleName; }
};

}  // namespace kestrel
