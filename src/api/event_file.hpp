// The event log's file: one line of JSON for each event, oldest first. Every call may block on the disk.
#pragma once

#include <filesystem>

#include "api/event.hpp"
#include "base/file_descriptor.hpp"

namespace kestrel {

class EventFile {
 public:
  explicit EventFile(std::filesystem::path path) : path_(std::move(path)) {}

  // False before the first open_file, after a failure, and if the file was deleted, replaced or mounted over.
  [[nodiscard]] bool is_current() const { return file_.is_file_at(path_.c_str()); }
  [[nodiscard]] std::size_t get_size() const { return size_; }

  // Returns the intact lines among the last `max_size` bytes. Creates the file, but never its directory.
  Result<std::vector<EventLine>> open_file(std::size_t max_size);
  // Both require is_current(), and sync the file. `text` is whole lines.
  Result<> append_text(std::string_view text);
  Result<> replace_text(std::string_view text);

 private:
  Result<> check_space() const;

  std::filesystem::path path_;
  FileDescriptor file_;
  std::size_t size_ = 0;
  bool has_partial_line_ = false;  // A crash or a failed write has left one at the end.
};

}  // namespace kestrel
