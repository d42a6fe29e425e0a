// The members of DirectoryService that pass a look-up from neighbor to neighbor, for a node that reaches no post.
//
// Each node remembers who asked, and passes the record back without admitting its subject.
#include "engine/discovery/directory_service.hpp"

namespace kestrel {
namespace {

constexpr std::uint8_t kMaxHopCount = 8;
// A search that arrives again within this time has come by another way.
constexpr Duration kSearchRepeatInterval = 400ms;
constexpr Duration kSearchLifetime = 3s;
constexpr std::size_t kMaxSearchCount = 64;
constexpr std::size_t kMaxAskerCount = 8;
// The messages of one search on one medium. A sparse mesh needs each of its neighbors asked, and a dense one does not.
constexpr std::size_t kMediumSearchSize = 200;
constexpr std::size_t kMaxFanOut = 12;

}  // namespace

void DirectoryService::start_search(const PeerQuery& query) {
  if (list_servers().empty()) forward_search(std::nullopt, {query, kMaxHopCount});
}

void DirectoryService::forward_search(std::optional<PeerId> asker, const DirectoryLookup& lookup) {
  const TimePoint now = context_.node.now;
  std::erase_if(searches_, [&](const auto& entry) { return now - entry.second.time > kSearchLifetime; });
  if (searches_.size() == kMaxSearchCount && !searches_.contains(lookup.query)) return;
  Search& search = searches_[lookup.query];
  const bool is_repeat = now - search.time < kSearchRepeatInterval;
  if (!asker || (!is_repeat && search.askers.size() < kMaxAskerCount)) search.askers.insert(asker);
  if (is_repeat || (asker && !search_budget_.try_add_bytes(1, now))) return;
  search.time = now;

  // A post knows every node that reaches it.
  std::vector<PeerId> peers = list_servers();
  const std::size_t node_count = std::max<std::size_t>(1, announcer_.get_max_node_count());
  if (peers.empty()) {
    peers = context_.neighbors.list_neighbors(cursor_,
                                              std::clamp<std::size_t>(kMediumSearchSize / node_count, 2, kMaxFanOut));
  }
  for (const PeerId peer : peers) {
    if (peer != asker) post_message(peer, lookup);
  }
}

bool DirectoryService::return_record(DirectoryRecord record) {
  const auto search = searches_.find(*record.query);
  if (search == searches_.end()) return false;
  record.locations.clear();
  const std::set<std::optional<PeerId>> askers = std::exchange(search->second.askers, {});
  for (const std::optional<PeerId> asker : askers) {
    if (asker) post_message(*asker, record);
  }
  return askers.contains(std::nullopt);
}

}  // namespace kestrel
