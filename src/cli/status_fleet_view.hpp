// The text form of what nodes report about themselves: the fields "node" and "fleet" of GET /v1/status.
#pragma once

#include "api/json.hpp"
#include "cli/text.hpp"

namespace kestrel {

using Rows = std::vector<Row>;

// Returns no rows if `rows` is empty.
Rows add_heading(const std::vector<std::string>& titles, Rows rows);

// `node` is a "node" field, which may be null.
std::optional<Cell> describe_node_problem(const Json& node);
std::string format_roster_version(const Json& node);
std::string format_command_links(const Json& node);

// `peer` is an element of "peers".
Rows list_node_problems(const Json& peer);
Rows list_node_links(const Json& peer);
Rows list_node_streams(const Json& peer);

// Empty without a roster.
std::string describe_roster(const Json& status);
// `priorities` is the answer of GET /v1/video.
std::string describe_priorities(const Json& priorities);
Rows list_fleet_streams(const Json& status);
Rows list_metered_links(const Json& status);

}  // namespace kestrel
