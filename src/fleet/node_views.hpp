// Builds this node's summary from the engine's status, and merges peers' summaries with what this node measures.
#pragma once

#include "fleet/metered_usage.hpp"
#include "fleet/status.hpp"
#include "fleet/stream_monitor.hpp"
#include "fleet/summary_exchange.hpp"

namespace kestrel {

std::vector<LinkSummary> summarize_links(const EngineStatus& engine, const MeteredUsage& usage);

// Marks the links that reach `watcher`. Omits a hub's serial links to other peers, whose own summaries describe them.
void adapt_links(const PeerStatus& watcher, std::vector<LinkSummary>& links);

// Whether a live path is neither serial nor metered.
bool has_free_path(const PeerStatus& peer, const std::vector<LinkSummary>& local_links);

// Replaces the engine's reason for shedding where the fleet's settings explain it.
void refine_stream_cause(StreamSummary& stream, bool is_unfocused, bool is_video_over_allowance);

NodeView create_local_view(const std::string& name, const NodeSummary& summary);

// `summary` may be null.
NodeView create_peer_view(const PeerStatus& peer, const NodeView& local_view, const NodeSummary* summary,
                          const std::optional<IncomingVideo>& incoming_video);

}  // namespace kestrel
