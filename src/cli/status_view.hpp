// The text form of GET /v1/status.
#pragma once

#include "api/json.hpp"

namespace kestrel {

struct StatusViewOptions {
  bool shows_paths = false;  // A row for each path, however many peers there are.
  bool uses_color = false;
};

std::string describe_video_focus(const Json& focus);
std::string format_node_status(const Json& status, const StatusViewOptions& options);
// `peer` is an element of "peers".
std::string format_peer_status(const Json& peer, bool uses_color);

// Returns the names of the peers and links of an element of "alerts", and its message.
std::string describe_alert(const Json& alert, std::size_t max_name_count = 6);

}  // namespace kestrel
