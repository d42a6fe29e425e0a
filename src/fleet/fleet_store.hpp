// The files of the fleet directory. A write that fails is repeated, and never stops the node.
#pragma once

#include <map>

#include "base/result.hpp"
#include "base/time.hpp"
#include "fleet/event_log.hpp"

namespace kestrel {

class FleetStorage {
 public:
  virtual ~FleetStorage() = default;

  // Returns an empty text if the file cannot be read.
  virtual std::string read_file(std::string_view name) = 0;
  // Atomic, and durable when it returns.
  virtual Result<> replace_file(std::string_view name, std::string_view text) = 0;
  // Fails if the file does not exist.
  virtual Result<> append_to_file(std::string_view name, std::string_view text) = 0;
};

class FleetStore {
 public:
  static constexpr std::string_view kEventsFileName = "events.jsonl";
  static constexpr Duration kRetryInterval = 5s;

  explicit FleetStore(FleetStorage& storage) : storage_(storage) {}

  // Does nothing if the file holds `text` already.
  void save_file(std::string_view name, std::string text);
  // Writes new events, and repeats the writes that failed.
  void flush_files(EventLog& log, TimePoint now);
  // Empty unless a write has failed and not yet been repeated with success.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  FleetStorage& storage_;
  std::map<std::string, std::string, std::less<>> unsaved_files_;
  std::string error_;
  TimePoint retry_time_ = kDistantPast;
};

}  // namespace kestrel
