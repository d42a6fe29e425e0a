// Loads the stores in format_1, which migration_test.cpp describes.
#pragma once

#include <filesystem>
#include <fstream>

#include "storage/memory_volume.hpp"

namespace kestrel {

inline MemoryVolume::Snapshot load_format_1_store(const std::string& prefix) {
  MemoryVolume::Snapshot snapshot;
  for (const auto& entry : std::filesystem::directory_iterator(KESTREL_FORMAT_1_DIRECTORY)) {
    const std::string name = entry.path().filename();
    std::ifstream file(entry.path(), std::ios::binary);
    if (name.starts_with(prefix)) snapshot[name.substr(prefix.size())].assign(std::istreambuf_iterator(file), {});
  }
  return snapshot;
}

}  // namespace kestrel
