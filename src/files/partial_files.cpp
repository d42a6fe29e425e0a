#include "files/partial_files.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// At most this much of the time between two requests counts as active.
constexpr Duration kMaxRequestGap = 10s;
constexpr Duration kMaxIdleTimeout = 1h;
constexpr std::chrono::hours kMaxAge = 30 * 24h;

}  // namespace

void PartialFilePolicy::record_request(TimePoint now) {
  if (request_time_) active_time_ += std::min(now - *request_time_, kMaxRequestGap);
  request_time_ = now;
  idle_files_.reset();
}

void PartialFilePolicy::record_publication(const FileId& id) {
  states_.erase(id);
  if (id != evicting_id_) return;
  evicting_id_.reset();
  idle_timeout_ = kMinIdleTimeout;
}

std::vector<FileId> PartialFilePolicy::select_excess_files(const FileDescriptor& directory) const {
  const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
  const std::vector<Candidate> candidates = list_candidates(directory);
  std::vector<FileId> ids;
  for (std::size_t count = candidates.size(); const Candidate& file : candidates) {
    const bool is_old = file.is_idle && std::chrono::nanoseconds(file.change_time_ns) < wall_time - kMaxAge;
    if (count-- > kMaxFileCount || is_old) ids.push_back(file.id);
  }
  return ids;
}

std::vector<FileId> PartialFilePolicy::select_files_for_space(const FileDescriptor& directory, const FileId& id,
                                                              std::uint64_t size, const SpaceBudget& budget) {
  if (!idle_files_) {
    idle_files_ = list_candidates(directory);
    std::erase_if(*idle_files_, [](const Candidate& file) { return !file.is_idle; });
  }
  std::vector<FileId> ids;
  DiskUsage freed;
  for (const Candidate& file : *idle_files_) {
    const auto state = states_.find(file.id);
    if (file.id == id || (state != states_.end() && state->second.write_time == active_time_)) continue;
    ids.push_back(file.id);
    freed = {freed.size + file.allocated_bytes, ids.size()};
    if (!budget.would_fit({size, 1}, freed)) continue;
    evicting_id_ = id;
    idle_timeout_ = std::min(2 * idle_timeout_, kMaxIdleTimeout);
    idle_files_.reset();
    return ids;
  }
  return {};
}

std::vector<PartialFilePolicy::Candidate> PartialFilePolicy::list_candidates(const FileDescriptor& directory) const {
  std::vector<Candidate> candidates;
  visit_entries(directory, [&](const std::string& name) {
    if (const auto status = find_entry(directory, name)) {
      const FileId id = parse_file_id(name);
      const auto entry = states_.find(id);
      const FileState state = entry == states_.end() ? FileState{} : entry->second;
      candidates.push_back({id, state.has_failed, active_time_ - state.write_time >= idle_timeout_,
                            get_allocated_bytes(*status), get_file_version(*status).change_time_ns});
    }
    return true;
  });
  // Of files that are equally useless, the smallest has cost the links the least.
  std::ranges::sort(candidates, {}, [](const Candidate& file) {
    return std::tuple(!file.has_failed, !file.is_idle, file.allocated_bytes, file.id);
  });
  return candidates;
}

}  // namespace kestrel
