#include "daemon/prefix_cache.hpp"

#include <sys/stat.h>

#include <sstream>

#include "base/file_output.hpp"

namespace kestrel {
namespace {

std::optional<std::filesystem::path> find_cache_path() {
  const char* directory = std::getenv("CACHE_DIRECTORY");
  return directory != nullptr ? std::optional(std::filesystem::path(directory) / "prefixes") : std::nullopt;
}

}  // namespace

std::vector<IpPrefix> read_cached_prefixes() {
  const std::optional<std::filesystem::path> path = find_cache_path();
  std::vector<IpPrefix> prefixes;
  std::istringstream lines(path ? read_content_with_timeout(*path).text : "");
  for (std::string line; std::getline(lines, line);) {
    if (const std::optional<IpPrefix> prefix = parse_prefix(line)) prefixes.push_back(*prefix);
  }
  return prefixes;
}

bool check_missing_disk(const std::filesystem::path& state_directory) {
  const std::optional<std::filesystem::path> path = find_cache_path();
  struct stat cache_status{};
  struct stat state_status{};
  if (!path || stat(path->parent_path().c_str(), &cache_status) != 0 ||
      stat(state_directory.c_str(), &state_status) != 0) {
    return false;
  }
  const std::filesystem::path marker_path = path->parent_path() / "separate-disk";
  std::error_code error;
  const bool has_marker = std::filesystem::exists(marker_path, error);
  if (cache_status.st_dev == state_status.st_dev) return has_marker;
  // The unit that creates the interface cannot write, and the daemon then does.
  if (!has_marker) std::ignore = write_file(marker_path, "", kPrivateFileMode, ExistingFile::kReplace);
  return false;
}

PrefixCache::PrefixCache() {
  const std::optional<std::filesystem::path> path = find_cache_path();
  if (!path) return;
  file_.emplace(*path, "a boot without the disk of state_directory will not route the certified peers' networks");
  file_->start([](const StoredContent&) {});
}

void PrefixCache::update_prefixes(std::span<const IpPrefix> prefixes) {
  if (!file_) return;
  std::string content;
  for (const IpPrefix& prefix : prefixes) content += format_prefix(prefix) + '\n';
  if (std::exchange(content_, content) != content) file_->set_content(std::move(content));
}

}  // namespace kestrel
