// Loads the stores in format_1 and format_3, which migration_test.cpp describes.
#pragma once

#include <filesystem>
#include <fstream>

#include "storage/memory_volume.hpp"

namespace kestrel {

inline MemoryVolume::Snapshot load_released_store(int format, const std::string& prefix) {
  MemoryVolume::Snapshot snapshot;
  for (const auto& entry :
       std::filesystem::directory_iterator(KESTREL_BULK_TEST_DIRECTORY "/format_" + std::to_string(format))) {
    const std::string name = entry.path().filename();
    std::ifstream file(entry.path(), std::ios::binary);
    if (name.starts_with(prefix)) snapshot[name.substr(prefix.size())].assign(std::istreambuf_iterator(file), {});
  }
  return snapshot;
}

}  // namespace kestrel
