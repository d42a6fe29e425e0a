#include "cli/summary_view.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

namespace kestrel {
namespace {

using Rows = std::vector<Row>;

bool has_problem(const Json& item) {
  const std::string state = item.value("state", "");
  return item.value("failing", false) || state == "silent" || state == "down" || state == "degraded" ||
         state == "stopped";
}

std::string format_peer(const Json& item) { return item.at("peer").is_null() ? "this node" : item.at("peer"); }

std::string format_frame_rate(const Json& rate) { return rate.is_null() ? "unknown" : rate.dump() + "/s"; }

std::string format_reception(const Json& reception) {
  if (reception.is_null()) return "unknown";
  if (reception.at("state") == "stopped") return "none";
  return format_frame_rate(reception.at("frame_rate")) + (reception.at("state") == "degraded" ? ", freezes" : "");
}

// Has a row for each item of the list `key` that `is_shown` accepts, those with a problem first. A row starts with the
// peer's name, and ends with the age of the item's state and that of the summary.
Rows list_items(const Json& peers, const char* key, std::vector<std::string> titles, auto is_shown, auto make_cells) {
  Rows rows;
  Rows other_rows;
  for (const Json& peer : peers) {
    const Json& summary = peer.at("summary");
    if (summary.is_null()) continue;
    const bool is_current = summary.at("current");
    const std::string age = format_milliseconds(summary.at("age_ms")) + " ago";
    for (const Json& item : summary.at(key)) {
      if (!is_shown(item)) continue;
      Row& row = (has_problem(item) ? rows : other_rows).emplace_back(make_cells(item));
      row.emplace(row.begin(), peer.at("name").get<std::string>());
      row.emplace_back(is_current ? format_milliseconds(item.at("state_age_ms")) : "-");
      row.emplace_back(is_current ? Cell(age) : Cell(age + ", may be outdated", Style::kWarning));
    }
  }
  std::ranges::move(other_rows, std::back_inserter(rows));
  titles.insert(titles.end(), {"FOR", "REPORTED"});
  if (!rows.empty()) rows.insert(rows.begin(), make_heading(titles));
  return rows;
}

Style get_usage_style(const Json& usage) {
  if (usage.is_null() || usage.at("state") == "within") return Style::kPlain;
  return usage.at("state") == "near" ? Style::kWarning : Style::kFailing;
}

bool accept_item(const Json& /*item*/) { return true; }

Cell make_state_cell(const Json& item, const std::string& suffix = "") {
  return {item.at("state").get<std::string>() + suffix, has_problem(item) ? Style::kWarning : Style::kPlain};
}

}  // namespace

std::string_view find_reported_problem(const Json& peer) {
  const Json& summary = peer.at("summary");
  if (summary.is_null() || !summary.at("current")) return {};
  for (const auto& [key, label] : {std::pair{"commands", "its commands miss"},
                                   {"streams", "its video fails"},
                                   {"incoming_streams", "lacks video"},
                                   {"links", "a link fails"}}) {
    if (std::ranges::any_of(summary.at(key), has_problem)) return label;
  }
  const auto is_low = [](const Json& link) { return get_usage_style(link.at("usage")) != Style::kPlain; };
  return std::ranges::any_of(summary.at("links"), is_low) ? "allowance" : "";
}

std::string format_command_links(const Json& peer) {
  const Json& summary = peer.at("summary");
  std::set<std::string> names;
  if (!summary.is_null() && summary.at("current")) {
    for (const Json& commands : summary.at("commands")) {
      if (!commands.at("link").is_null()) names.insert(commands.at("link").get<std::string>());
    }
  }
  return names.empty() ? "-" : fmt::format("{}", fmt::join(names, ", "));
}

Rows list_link_usages(const Json& status, const Json& peers) {
  std::multimap<Style, Row, std::greater<>> rows_by_severity;
  const auto add_rows = [&](const Json& node, const Json& links, const std::string& age) {
    for (const Json& link : links) {
      const Json& usage = link.at("usage");
      if (usage.is_null()) continue;
      const Json& allowance = usage.at("allowance_bytes");
      const bool is_own = usage.contains("reset_time_ms");
      const std::time_t reset_time = usage.value("reset_time_ms", std::int64_t{0}) / 1000;
      rows_by_severity.emplace(
          get_usage_style(usage),
          Row{node.at("name").get<std::string>(), link.at("name").get<std::string>(),
              format_bytes(usage.at("used_bytes")), allowance.is_null() ? "none" : format_bytes(allowance),
              Cell(allowance.is_null() ? "-" : usage.at("state").get<std::string>(), get_usage_style(usage)),
              is_own ? fmt::format("{:%F}", fmt::gmtime(reset_time)) : "-",
              is_own ? format_bytes(usage.at("previous_bytes")) : "-", age});
    }
  };
  if (!status.is_null()) add_rows(status, status.at("links"), "-");
  for (const Json& peer : peers) {
    const Json& summary = peer.at("summary");
    if (!summary.is_null()) add_rows(peer, summary.at("links"), format_milliseconds(summary.at("age_ms")) + " ago");
  }
  if (rows_by_severity.empty()) return {};
  Rows rows = {
      make_heading({"NODE", "METERED LINK", "USED", "ALLOWANCE", "STATE", "RESETS", "LAST PERIOD", "REPORTED"})};
  for (auto& entry : rows_by_severity) rows.push_back(std::move(entry.second));
  return rows;
}

Rows list_reported_links(const Json& peers, bool shows_all) {
  return list_items(peers, "links", {"NODE", "ITS LINK", "STATE"}, shows_all ? accept_item : has_problem,
                    [](const Json& link) { return Row{link.at("name").get<std::string>(), make_state_cell(link)}; });
}

Rows list_reported_commands(const Json& peers, bool shows_all) {
  return list_items(peers, "commands", {"NODE", "COMMANDS OF", "ARRIVE ON", "ITS OWN COMMANDS"},
                    shows_all ? accept_item : has_problem, [](const Json& commands) {
                      return Row{format_peer(commands),
                                 commands.at("link").is_null() ? "-" : commands.at("link").get<std::string>(),
                                 has_problem(commands) ? Cell("miss", Style::kWarning) : Cell("-")};
                    });
}

Rows list_reported_streams(const Json& peers) {
  return list_items(
      peers, "streams", {"NODE", "SENDS VIDEO TO", "OFFERED", "USABLE", "SHED", "COMPLETE FRAMES", "STATE"},
      accept_item, [](const Json& stream) {
        const Json& reason = stream.at("reason");
        const std::string notes = fmt::format("{}{}", stream.at("focused") ? ", focused" : "",
                                              stream.at("on_fallback") ? ", on its fallback" : "");
        return Row{fmt::format("{} at {}", format_peer(stream), stream.at("destination").get<std::string>()),
                   format_rate(stream.at("offered_rate_kbit")),
                   format_rate(stream.at("usable_rate_kbit")),
                   format_percent(stream.at("shed_ratio")),
                   format_reception(stream.at("reception")),
                   make_state_cell(stream, reason.is_null() ? notes : notes + ": " + reason.get<std::string>())};
      });
}

Rows list_reported_incoming_streams(const Json& peers) {
  return list_items(peers, "incoming_streams", {"NODE", "GETS VIDEO FROM", "AT", "COMPLETE FRAMES", "STATE"},
                    accept_item, [](const Json& stream) {
                      return Row{format_peer(stream), stream.at("destination").get<std::string>(),
                                 format_reception(stream), make_state_cell(stream)};
                    });
}

}  // namespace kestrel
