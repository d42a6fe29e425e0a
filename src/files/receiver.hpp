// Applies requests to an inbox directory.
#pragma once

#include <filesystem>
#include <memory>
#include <stop_token>

#include "bulk/settings.hpp"
#include "files/partial_files.hpp"
#include "platform/clock.hpp"

namespace kestrel {

// For one thread.
class FileReceiver {
 public:
  static constexpr std::size_t kMaxPartialsPerPeer = PartialFilePolicy::kMaxFileCount;

  // A file waits for `size` bytes on `device`.
  using SpaceRequester = std::function<void(dev_t device, std::uint64_t size)>;

  // Creates the directory only when a request arrives. `counter_path` is the path of a RollbackDetector.
  explicit FileReceiver(std::filesystem::path inbox_directory, std::stop_token stop_token = {},
                        SpaceRequester request_space = {}, std::string counter_path = {});
  ~FileReceiver();

  // A peer's ledger entries and unfinished files follow its public key to a new name.
  void set_peers(std::vector<BulkPeer> peers);

  // Returns one result for each record, after their effects are on stable storage. Records may be repeated, also
  // after a crash inside this call. Throws only OperationStopped.
  std::vector<RecordResult> apply_records(const std::string& peer, std::span<const FileRecord> records,
                                          TimePoint now = read_clock());
  // Of the inbox that answered the last call of apply_records.
  [[nodiscard]] InboxId get_inbox_id() const;

 private:
  struct OpenInbox;
  class Batch;

  std::filesystem::path inbox_directory_;
  std::stop_token stop_token_;
  SpaceRequester request_space_;
  std::string counter_path_;
  std::vector<BulkPeer> peers_;
  std::unique_ptr<OpenInbox> inbox_;
};

}  // namespace kestrel
