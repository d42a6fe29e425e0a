// The text form of the summaries in GET /v1/status: what the peers report about themselves.
#pragma once

#include "api/json.hpp"
#include "cli/text.hpp"

namespace kestrel {

// Each `peer` is an element of "peers".

// Returns a few words for the worst problem in the peer's current summary, or an empty string.
std::string_view find_reported_problem(const Json& peer);
// Returns the links on which the peer's commands arrive, or "-".
std::string format_command_links(const Json& peer);

// Has the metered links of the node whose status is `status`, and those that `peers` report.
std::vector<Row> list_link_usages(const Json& status, const Json& peers);

// Each returns a table with a heading, or no rows. The first two omit the items without a problem unless `shows_all`.
std::vector<Row> list_reported_links(const Json& peers, bool shows_all);
std::vector<Row> list_reported_commands(const Json& peers, bool shows_all);
std::vector<Row> list_reported_streams(const Json& peers);
std::vector<Row> list_reported_incoming_streams(const Json& peers);

}  // namespace kestrel
