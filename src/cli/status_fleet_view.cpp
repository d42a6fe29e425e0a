#include "cli/status_fleet_view.hpp"

#include <fmt/format.h>

#include <map>

namespace kestrel {
namespace {

const std::vector<std::string> kStreamTitles = {"VIDEO FROM",      "TO",           "STATE", "ENCODER SENDS",
                                                "LINKS CAN CARRY", "ARRIVES HERE", "WHY"};

// Returns a list of `node`, or an empty one.
const Json& get_list(const Json& node, const char* key) {
  static const Json kEmptyList = Json::array();
  return node.is_null() ? kEmptyList : node.at(key);
}

std::string get_text(const Json& object, const char* key) {
  return object.at(key).is_null() ? "" : object.at(key).get<std::string>();
}

std::string format_optional_rate(const Json& rate_kbit) { return rate_kbit.is_null() ? "-" : format_rate(rate_kbit); }

// The status and each of its peers have a "name" and a "node".
template <typename Visitor>
void visit_nodes(const Json& status, Visitor visit_node) {
  visit_node(status);
  for (const Json& peer : status.at("peers")) visit_node(peer);
}

void add_stream_rows(const Json& owner, Rows& rows) {
  for (const Json& stream : get_list(owner.at("node"), "streams")) {
    const std::string state = get_text(stream, "state");
    const std::string destination = get_text(stream, "destination");
    rows.push_back(
        {get_text(owner, "name"),
         get_text(stream, "receiver") + destination.substr(std::min(destination.rfind(':'), destination.size())),
         {state, state == "flowing"   ? Style::kGood
                 : state == "stopped" ? Style::kFailing
                                      : Style::kWarning},
         format_optional_rate(stream.at("offered_rate_kbit")),
         format_optional_rate(stream.at("usable_rate_kbit")),
         format_optional_rate(stream.at("received_rate_kbit")),
         get_text(stream, "reason")});
  }
}

}  // namespace

Rows add_heading(const std::vector<std::string>& titles, Rows rows) {
  if (!rows.empty()) rows.insert(rows.begin(), make_heading(titles));
  return rows;
}

std::optional<Cell> describe_node_problem(const Json& node) {
  static const std::map<std::string, std::string_view> kLabels = {
      {"stream", "video stopped"}, {"video", "video shed"},
      {"link", "link lost"},       {"commands", "P1 fails from it"},
      {"roster", "old roster"},    {"role", "refuses a sender"},
      {"route", "split"}};
  std::optional<Cell> worst;
  for (const Json& problem : get_list(node, "problems")) {
    const std::string topic = get_text(problem, "topic");
    const Style style = get_state_style(get_text(problem, "severity"));
    if (!worst || style > worst->style) worst.emplace(kLabels.contains(topic) ? kLabels.at(topic) : topic, style);
  }
  return worst;
}

std::string format_roster_version(const Json& node) {
  return node.is_null() || node.at("roster_version").is_null() || node.at("roster_version") == 0
             ? "-"
             : node.at("roster_version").dump();
}

std::string format_command_links(const Json& node) {
  std::vector<std::string> names;
  for (const Json& link : get_list(node, "links")) {
    if (link.at("commands_to_node") == true) names.push_back(link.at("name"));
  }
  return names.empty() ? "a relay" : fmt::format("{}", fmt::join(names, "+"));
}

Rows list_node_problems(const Json& peer) {
  Rows rows;
  for (const Json& problem : get_list(peer.at("node"), "problems")) {
    const std::string severity = get_text(problem, "severity");
    rows.push_back({{severity, get_state_style(severity)}, get_text(problem, "message")});
    rows.push_back({"", "remedy: " + get_text(problem, "remedy")});
  }
  return rows;
}

Rows list_node_links(const Json& peer) {
  const auto format_flag = [](const Json& flag) { return flag.is_null() ? "-" : flag == true ? "yes" : "no"; };
  Rows rows;
  for (const Json& link : get_list(peer.at("node"), "links")) {
    const std::string state = get_text(link, "state");
    const Json& metered = link.at("metered");
    rows.push_back({get_text(link, "name"),
                    {state, state == "alive"    ? Style::kGood
                            : state == "unused" ? Style::kPlain
                                                : Style::kFailing},
                    format_flag(link.at("commands_to_node")),
                    format_flag(link.at("commands_from_node")),
                    metered.is_null() ? "-" : format_bytes(metered.at("used_bytes"))});
  }
  return add_heading({"ITS LINK", "STATE", "COMMANDS TO IT", "COMMANDS FROM IT", "METERED"}, std::move(rows));
}

Rows list_node_streams(const Json& peer) {
  Rows rows;
  add_stream_rows(peer, rows);
  return add_heading(kStreamTitles, std::move(rows));
}

std::string describe_roster(const Json& status) {
  const Json& version = status.at("fleet").at("roster_version");
  if (version == 0) return "";
  const Json& peers = status.at("peers");
  const auto current_count = std::ranges::count_if(peers, [&](const Json& peer) {
    return !peer.at("node").is_null() && peer.at("node").at("roster_version") == version;
  });
  return fmt::format("Roster version {}, confirmed by {} of {}; {}", version.dump(), current_count,
                     format_count(peers.size(), "peer"),
                     format_count(status.at("fleet").at("revoked_key_count"), "revoked key"));
}

std::string describe_priorities(const Json& priorities) {
  std::vector<std::string> weights;
  for (const auto& entry : priorities.at("weights").items()) {
    weights.push_back(fmt::format("{}={}", entry.key(), entry.value().get<double>()));
  }
  return fmt::format("Focus: {}. Shares: {}.",
                     priorities.at("focus").empty() ? "none" : format_names(priorities.at("focus"), 20),
                     weights.empty() ? "equal" : format_names(weights, 20) + ", others 1");
}

Rows list_fleet_streams(const Json& status) {
  Rows rows;
  visit_nodes(status, [&](const Json& owner) { add_stream_rows(owner, rows); });
  rows = add_heading(kStreamTitles, std::move(rows));
  const Json& priorities = status.at("fleet").at("video");
  if (!priorities.at("focus").empty() || !priorities.at("weights").empty()) {
    rows.push_back({describe_priorities(priorities)});
  }
  return rows;
}

Rows list_metered_links(const Json& status) {
  Rows rows;
  visit_nodes(status, [&](const Json& owner) {
    for (const Json& link : get_list(owner.at("node"), "links")) {
      const Json& metered = link.at("metered");
      if (metered.is_null()) continue;
      const Json& allowance = metered.at("allowance_bytes");
      const std::string state = get_text(metered, "state");
      rows.push_back({get_text(owner, "name"), get_text(link, "name"), format_bytes(metered.at("used_bytes")),
                      allowance.is_null() ? "none" : format_bytes(allowance),
                      state == "within" ? Cell("") : Cell(state == "near" ? "over 80%" : state, Style::kWarning)});
    }
  });
  if (rows.size() > 1) rows.push_back({"all nodes", "", format_bytes(status.at("fleet").at("metered_bytes"))});
  return add_heading({"NODE", "METERED LINK", "SENT AND RECEIVED", "ALLOWANCE"}, std::move(rows));
}

}  // namespace kestrel
