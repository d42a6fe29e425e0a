#include "daemon/prefix_cache.hpp"

#include <sstream>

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
