// A FleetStorage in memory.
#pragma once

#include "fleet/fleet_store.hpp"

namespace kestrel {

class MemoryStorage final : public FleetStorage {
 public:
  std::string read_file(std::string_view name) override {
    const auto entry = files.find(name);
    return entry == files.end() ? "" : entry->second;
  }

  Result<> replace_file(std::string_view name, std::string_view text) override {
    if (is_read_only) return make_error("the disk is read-only");
    files[std::string(name)] = text;
    ++write_count;
    return {};
  }

  Result<> append_to_file(std::string_view name, std::string_view text) override {
    if (is_read_only || !files.contains(name)) return make_error("cannot append");
    files[std::string(name)] += text;
    return {};
  }

  std::map<std::string, std::string, std::less<>> files;
  bool is_read_only = false;
  int write_count = 0;
};

}  // namespace kestrel
