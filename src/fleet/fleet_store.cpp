#include "fleet/fleet_store.hpp"

namespace kestrel {

void FleetStore::save_file(std::string_view name, std::string text) {
  unsaved_files_.erase(std::string(name));
  if (storage_.read_file(name) == text) return;
  if (const Result<> result = storage_.replace_file(name, text); !result) {
    error_ = result.error().message;
    unsaved_files_.emplace(name, std::move(text));
  }
}

void FleetStore::flush_files(EventLog& log, TimePoint now) {
  if (now < retry_time_) return;
  error_.clear();
  for (auto& [name, text] : std::exchange(unsaved_files_, {})) save_file(name, std::move(text));
  if (log.has_unsaved_events()) {
    const EventLog::FileUpdate update = log.take_file_update();
    const Result<> result = update.replaces_file ? storage_.replace_file(kEventsFileName, update.text)
                                                 : storage_.append_to_file(kEventsFileName, update.text);
    if (!result) {
      error_ = result.error().message;
      log.handle_write_failure();
    }
  }
  if (!error_.empty()) retry_time_ = now + kRetryInterval;
}

}  // namespace kestrel
