#include "cli/status_view.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/summary_view.hpp"

namespace kestrel {
namespace {

using Rows = std::vector<Row>;
using Names = std::vector<std::string>;

// With more peers than this, the default view has one row for each peer.
constexpr std::size_t kMaxDetailedPeerCount = 4;
// An older measurement is shown with its age.
constexpr double kMaxCurrentAgeMs = 5000;

std::string get_text(const Json& object, const char* key) {
  return object.at(key).is_null() ? "-" : object.at(key).get<std::string>();
}

std::string format_time(const Json& milliseconds) {
  return milliseconds.is_null() ? "-" : format_milliseconds(milliseconds);
}

std::string format_age(const Json& milliseconds) {
  return milliseconds.is_null() ? "never" : format_time(milliseconds) + " ago";
}

std::string join_tables(const std::vector<Rows>& tables, bool uses_color) {
  Names texts;
  for (const Rows& rows : tables) {
    if (!rows.empty()) texts.push_back(format_table(rows, uses_color));
  }
  return fmt::format("{}", fmt::join(texts, "\n"));
}

Rows add_heading(const Names& titles, Rows rows) {
  if (!rows.empty()) rows.insert(rows.begin(), make_heading(titles));
  return rows;
}

Cell get_peer_state(const Json& peer) {
  if (peer.at("contact") == "idle") {
    return {peer.at("silence_ms").is_null() ? "idle, never heard" : "idle " + format_time(peer.at("silence_ms"))};
  }
  if (peer.at("contact") == "one_way") return {"one-way", Style::kFailing};
  if (peer.at("contact") == "never_heard") return {"never heard", Style::kFailing};
  if (peer.at("contact") == "older_protocol") return {"older protocol", Style::kFailing};
  if (peer.at("contact") == "newer_protocol") return {"newer protocol", Style::kFailing};
  if (peer.at("contact") == "unanswered") return {"no answer", Style::kFailing};
  if (peer.at("contact") == "lost") return {"lost " + format_time(peer.at("silence_ms")), Style::kFailing};
  if (peer.at("command_state") == "failing") return {"P1 fails", Style::kFailing};
  if (peer.at("incoming_video") == "stopped") return {"video stopped", Style::kWarning};
  if (peer.at("incoming_video") == "degraded") return {"video freezes", Style::kWarning};
  if (peer.at("command_state") == "warning") return {"P1 at risk", Style::kWarning};
  const bool is_shedding =
      std::ranges::any_of(peer.at("streams"), [](const Json& stream) { return !stream.at("shed_reason").is_null(); });
  if (is_shedding) return {"shedding", Style::kWarning};
  const auto has_failed = [&](const Json& path) {
    return path.at("state") == "dead" && !path.at("answer_age_ms").is_null() && !path.at("relayed");
  };
  if (std::ranges::any_of(peer.at("paths"), has_failed)) return {"dead path", Style::kWarning};
  const std::string_view problem = find_reported_problem(peer);
  return problem.empty() ? Cell("ok", Style::kGood) : Cell(problem, Style::kWarning);
}

Cell get_path_state(const Json& path) {
  const std::string state = get_text(path, "state");
  if (state == "alive") return {state, Style::kGood};
  if (state == "dead" && path.at("receiving")) return {"receive-only", Style::kWarning};
  return {state, state == "dead" ? Style::kFailing : Style::kWarning};
}

// Maps each reason to the classes that give it.
std::map<std::string, Names> group_avoidance_reasons(const Json& path) {
  std::map<std::string, Names> classes_by_reason;
  if (path.at("state") == "dead") return classes_by_reason;
  for (const auto& entry : path.at("avoided_by").items()) classes_by_reason[entry.value()].push_back(entry.key());
  return classes_by_reason;
}

Row make_peer_row(const Json& peer) {
  if (!peer.at("connected")) return {get_text(peer, "name"), get_peer_state(peer), "-", "-", "-"};
  const Json& delivered_ratio = peer.at("delivered_command_ratio");
  return {get_text(peer, "name"), get_peer_state(peer), format_time(peer.at("deadlines_ms").at("command")),
          delivered_ratio.is_null() ? "~" + format_percent(peer.at("predicted_command_miss_ratio"))
                                    : format_percent(1 - delivered_ratio.get<double>()),
          format_rate(peer.at("usable_video_rate_kbit"))};
}

Rows list_paths(const Json& peers) {
  Rows rows;
  for (const Json& peer : peers) {
    for (const Json& path : peer.at("paths")) {
      Names reasons;
      for (const auto& [reason, classes] : group_avoidance_reasons(path)) {
        reasons.push_back(fmt::format("{}: {}", fmt::join(classes, ", "), reason));
      }
      Row& row = rows.emplace_back(Row{get_text(peer, "name"), get_text(path, "link"), get_path_state(path),
                                       format_age(path.at("answer_age_ms")), get_text(path, "endpoint")});
      if (path.at("state") == "dead") continue;  // Its figures are from before the failure.
      row.insert(row.end(), {format_time(path.at("min_round_trip_ms")), format_time(path.at("queue_delay_ms")),
                             format_percent(path.at("radio_loss")), format_percent(path.at("congestion_loss")),
                             format_rate(path.at("send_rate_kbit")), format_rate(path.at("allowed_rate_kbit")),
                             fmt::format("{}", fmt::join(reasons, "; "))});
    }
  }
  return add_heading({"PEER", "LINK", "STATE", "ANSWERED", "ENDPOINT", "RTT", "QUEUE", "LOSS", "CONGESTION", "SENDING",
                      "LIMIT", "AVOIDED BY"},
                     std::move(rows));
}

// A hub has a serial link for each peer, so all serial links share one column, as do all relayed paths.
class LinkColumns {
 public:
  explicit LinkColumns(const Json& status) {
    for (const Json& link : status.at("links")) {
      const std::string name = get_text(link, "name");
      columns_by_link_[name] = link.at("type") == "udp" ? name : get_text(link, "type");
    }
    for (const Json& peer : status.at("peers")) {
      for (const Json& path : peer.at("paths")) {
        const std::string column = get_column(path.at("link"));
        if (std::ranges::find(names_, column) == names_.end()) names_.push_back(column);
      }
    }
  }

  [[nodiscard]] const Names& list_names() const { return names_; }

  [[nodiscard]] std::string get_column(const std::string& link_name) const {
    const auto entry = columns_by_link_.find(link_name);
    return entry == columns_by_link_.end() ? "relay" : entry->second;
  }

 private:
  std::map<std::string, std::string> columns_by_link_;
  Names names_;
};

Cell make_grid_cell(const Json& peer, const LinkColumns& columns, const std::string& column) {
  Cell cell = "-";
  for (const Json& path : peer.at("paths")) {
    if (columns.get_column(path.at("link")) != column) continue;
    if (path.at("state") == "alive") {
      const Json& age = path.at("answer_age_ms");
      return fmt::format("{:>6} {:>2.0f}%{}", format_time(path.at("min_round_trip_ms")),
                         path.at("radio_loss").get<double>() * 100,
                         age > kMaxCurrentAgeMs ? fmt::format(" ({})", format_age(age)) : "");
    }
    cell = get_path_state(path);
  }
  return cell;
}

Rows list_peers(const Json& peers, const LinkColumns* columns) {
  Names titles = {"PEER", "STATE", "DEADLINE", "COMMAND MISS", "USABLE VIDEO"};
  const bool shows_command_links =
      columns && std::ranges::any_of(peers, [](const Json& peer) { return format_command_links(peer) != "-"; });
  if (shows_command_links) titles.emplace_back("GETS COMMANDS ON");
  const Names column_names = columns ? columns->list_names() : Names();
  titles.insert(titles.end(), column_names.begin(), column_names.end());
  std::multimap<Style, Row, std::greater<>> rows_by_severity;
  for (const Json& peer : peers) {
    Row& row = rows_by_severity.emplace(get_peer_state(peer).style, make_peer_row(peer))->second;
    if (!columns) continue;
    if (shows_command_links) row.emplace_back(format_command_links(peer));
    for (const std::string& column : column_names) row.push_back(make_grid_cell(peer, *columns, column));
  }
  Rows rows;
  for (auto& entry : rows_by_severity) rows.push_back(std::move(entry.second));
  if (columns) {
    rows.push_back({"Each link shows its round trip and radio loss. `kestrel status PEER` and --paths show more."});
  }
  return add_heading(titles, std::move(rows));
}

Rows list_avoided_links(const Json& peers, const LinkColumns& columns) {
  std::map<std::tuple<std::string, Names, std::string>, Names> peers_by_cause;
  for (const Json& peer : peers) {
    for (const Json& path : peer.at("paths")) {
      for (const auto& [reason, classes] : group_avoidance_reasons(path)) {
        peers_by_cause[{columns.get_column(path.at("link")), classes, reason}].push_back(peer.at("name"));
      }
    }
  }
  Rows rows;
  for (const auto& [cause, names] : peers_by_cause) {
    const auto& [link, classes, reason] = cause;
    rows.push_back({link, format_names(classes), reason, format_names(names, 3)});
  }
  return add_heading({"LINK", "AVOIDED BY", "REASON", "PEERS"}, std::move(rows));
}

std::string format_stream_name(const Json& peer, const Json& stream) {
  const double allowance_ms = stream.at("keyframe_allowance_ms");
  std::string name = get_text(stream, "flow");
  if (stream.value("on_fallback", false)) name += " (its fallback is sent)";
  if (!stream.value("fallback_problem", Json()).is_null()) {
    name += fmt::format(" (no fallback: {})", get_text(stream, "fallback_problem"));
  }
  if (allowance_ms == 0) return name;
  return fmt::format("{} (deadline {} for its keyframes)", name,
                     format_time(peer.at("deadlines_ms").at("video").get<double>() + allowance_ms));
}

Rows list_streams(const Json& peers) {
  Rows rows;
  for (const Json& peer : peers) {
    for (const Json& stream : peer.at("streams")) {
      const bool is_protected = stream.at("meets_minimum_protection");
      const std::string shed = format_percent(stream.at("shed_ratio"));
      rows.push_back({get_text(peer, "name"),
                      format_stream_name(peer, stream),
                      format_rate(stream.at("offered_rate_kbit")),
                      {get_text(stream, "protection") + (is_protected ? "" : " (below minimum)"),
                       is_protected ? Style::kPlain : Style::kWarning},
                      stream.at("usable_links").empty() ? "none" : format_names(stream.at("usable_links")),
                      format_percent(stream.at("parity_ratio")),
                      fmt::format("{} ({})", format_percent(stream.at("measured_miss_ratio")),
                                  format_percent(stream.at("predicted_miss_ratio"))),
                      stream.at("shed_reason").is_null()
                          ? Cell(shed)
                          : Cell(shed + ": " + get_text(stream, "shed_reason"), Style::kWarning)});
    }
  }
  return add_heading({"PEER", "STREAM", "OFFERED", "PROTECTION", "LINKS", "PARITY", "MISS (PREDICTED)", "SHED"},
                     std::move(rows));
}

Rows list_incoming_streams(const Json& peers) {
  Rows rows;
  for (const Json& peer : peers) {
    for (const Json& stream : peer.at("incoming_streams")) {
      const std::string state = get_text(stream, "state");
      const Json& frame_rate = stream.at("frame_rate");
      rows.push_back({get_text(peer, "name"),
                      get_text(stream, "destination"),
                      {state, state == "flowing" ? Style::kGood : Style::kWarning},
                      format_rate(stream.at("rate_kbit")),
                      frame_rate.is_null() ? "unknown" : fmt::format("{:.1f}/s", frame_rate.get<double>()),
                      format_age(stream.at("frame_age_ms"))});
    }
  }
  // A node that only sends video needs no such hint.
  if (rows.empty() && list_streams(peers).empty()) {
    return {{"No video has arrived. A stream that no table lists is not in the video class on its sender."}};
  }
  return add_heading({"VIDEO FROM", "TO", "STATE", "RECEIVED", "COMPLETE FRAMES", "LAST FRAME"}, std::move(rows));
}

std::string format_counters(const Json& counters) {
  Names parts;
  for (const auto& entry : counters.items()) parts.push_back(fmt::format("{} {}", entry.value().dump(), entry.key()));
  return parts.empty() ? "0" : fmt::format("{}", fmt::join(parts, ", "));
}

// `peer` is null for the totals of the node.
Rows list_classes(const Json& classes, const Json& peer) {
  Rows rows = {make_heading({"CLASS", "PACKETS OFFERED", "ACKNOWLEDGED", "RECEIVED", "DROPPED"})};
  if (!peer.is_null()) {
    rows[0].emplace(rows[0].begin() + 1, "DEADLINE", Style::kHeading);
    rows[0].emplace(rows[0].begin() + 2, "GUARANTEED AGE", Style::kHeading);
  }
  for (const auto& entry : classes.items()) {
    if (entry.key() == "bulk") continue;  // The store counts messages.
    const Json& counters = entry.value();
    Row& row = rows.emplace_back(
        Row{entry.key(), counters.at("offered_packets").dump(), counters.at("acknowledged_packets").dump(),
            counters.at("delivered_packets").dump(), format_counters(counters.at("dropped_packets"))});
    if (peer.is_null()) continue;
    row.emplace(row.begin() + 1, format_time(peer.at("deadlines_ms").value(entry.key(), Json())));
    row.emplace(row.begin() + 2, format_time(peer.at("guaranteed_ages_ms").value(entry.key(), Json())));
  }
  return rows;
}

Rows list_links(const Json& links, const LinkColumns& columns) {
  struct Totals {
    std::size_t count = 0;
    std::size_t up_count = 0;
    std::size_t silent_count = 0;
    std::uint64_t sent_bytes = 0;
    std::uint64_t redundancy_bytes = 0;
    std::uint64_t received_bytes = 0;
    std::string link_name;
  };
  std::map<std::string, Totals> totals_by_column;
  for (const Json& link : links) {
    if (link.at("type") == "relay") continue;
    Totals& totals = totals_by_column[columns.get_column(link.at("name"))];
    ++totals.count;
    totals.up_count += link.at("up").get<bool>();
    totals.silent_count += link.at("silent").get<bool>();
    for (const Json& size : link.at("sent_bytes")) totals.sent_bytes += size.get<std::uint64_t>();
    totals.redundancy_bytes += link.at("sent_bytes").value("redundancy", std::uint64_t{0});
    totals.received_bytes += link.at("received_bytes").get<std::uint64_t>();
    totals.link_name = get_text(link, "name") + (link.at("metered") ? " (metered)" : "");
  }
  Rows rows;
  for (const auto& [column, totals] : totals_by_column) {
    const bool is_up = totals.up_count == totals.count;
    std::string state = totals.count > 1 ? fmt::format("{} of {} up", totals.up_count, totals.count)
                        : is_up          ? "up"
                                         : "down";
    if (totals.silent_count > 0) {
      state += totals.count > 1 ? fmt::format(", {} silent", totals.silent_count) : ", silent";
    }
    rows.push_back({totals.count > 1 ? column : totals.link_name,
                    {state, is_up && totals.silent_count == 0 ? Style::kGood : Style::kWarning},
                    format_bytes(totals.sent_bytes),
                    format_bytes(totals.redundancy_bytes),
                    format_bytes(totals.received_bytes)});
  }
  return add_heading({"LINK", "STATE", "SENT", "OF WHICH REDUNDANCY", "RECEIVED"}, std::move(rows));
}

Rows list_summary(const Json& status) {
  const Json& peers = status.at("peers");
  const auto connected_count =
      std::ranges::count_if(peers, [](const Json& peer) { return peer.at("connected").get<bool>(); });
  Rows rows = {make_heading({fmt::format("{}: {} of {} connected, up {}", get_text(status, "name"), connected_count,
                                         format_count(peers.size(), "peer"), format_time(status.at("uptime_ms")))})};
  for (const Json& promise : status.at("promises")) {
    const std::string state = get_text(promise, "state");
    rows.push_back({get_text(promise, "id") + " " + get_text(promise, "name"),
                    {state, get_state_style(state)},
                    get_text(promise, "summary")});
  }
  return rows;
}

Rows list_membership(const Json& status) {
  const Json membership = status.value("membership", Json());
  if (membership.is_null()) return {};
  Rows rows = {{fmt::format("Role {}, by authority {}.", get_text(status, "role"), get_text(membership, "authority"))}};
  for (const Json& policy : membership.at("policies")) {
    rows.push_back({fmt::format("Policy version {} of authority {}: {}, {}.", policy.at("version").dump(),
                                get_text(policy, "authority"), format_count(policy.at("revoked_count"), "revoked key"),
                                format_count(policy.at("command_rule_count"), "command rule"))});
  }
  if (const Json& names = membership.at("peers_without_newest_policy"); !names.empty()) {
    rows.push_back(
        {Cell("Not known to have the newest policy: " + format_names(names, names.size()), Style::kWarning)});
  } else if (!membership.at("policies").empty()) {
    rows.push_back({"Every peer has the newest policy."});
  }
  return rows;
}

Rows list_video_focus(const Json& status) {
  const Json focus = status.value("video_focus", Json());
  if (focus.is_null()) return {};
  return {{Cell(describe_video_focus(focus), focus.at("state") == "confirmed" ? Style::kPlain : Style::kWarning)}};
}

Rows list_alerts(const Json& alerts) {
  Rows rows;
  for (auto alert = alerts.begin(); alert != alerts.end(); ++alert) {
    const std::string severity = get_text(*alert, "severity");
    const Json& duration = alert->at("duration_ms");
    rows.push_back(
        {{severity, get_state_style(severity)},
         describe_alert(*alert) + (duration.is_null() ? "" : fmt::format(" (for {})", format_time(duration)))});
    const auto next = std::next(alert);
    if (next == alerts.end() || next->at("remedy") != alert->at("remedy")) {
      rows.push_back({"", "remedy: " + get_text(*alert, "remedy")});
    }
  }
  return rows;
}

Rows list_store(const Json& status) {
  const Json& bulk = status.at("bulk");
  const auto format_usage = [&](const char* state) {
    const Json& totals = bulk.at("usage").at(state);
    return fmt::format("{} ({})", totals.at("count").dump(), format_bytes(totals.at("bytes")));
  };
  Rows rows = {make_heading({"STORE", "TO SEND", "UNREAD AT PEERS", "EXPIRED", "INBOX"}),
               {fmt::format("{} of {}", format_bytes(bulk.at("used_bytes")), format_bytes(bulk.at("max_bytes"))),
                format_usage("stored"), format_usage("delivered"), format_usage("expired"), format_usage("inbox")}};
  for (const auto& [key, label] : {std::pair{"rejected_frames", "Rejected frames: "},
                                   {"relay_dropped_frames", "Dropped on relayed routes: "},
                                   {"host_dropped_packets", "Dropped by the host: "}}) {
    if (!status.at(key).empty()) rows.insert(rows.end(), {{}, {label + format_counters(status.at(key))}});
  }
  return rows;
}

}  // namespace

std::string describe_alert(const Json& alert, std::size_t max_name_count) {
  const Json& subjects = alert.at(alert.at("peers").empty() ? "links" : "peers");
  return (subjects.empty() ? "" : format_names(subjects, max_name_count) + ": ") + get_text(alert, "message");
}

std::string format_node_status(const Json& status, const StatusViewOptions& options) {
  const Json& peers = status.at("peers");
  const LinkColumns columns(status);
  const bool shows_paths = options.shows_paths || peers.size() <= kMaxDetailedPeerCount;
  return join_tables({list_summary(status), list_alerts(status.at("alerts")), list_membership(status),
                      list_video_focus(status), list_peers(peers, shows_paths ? nullptr : &columns),
                      shows_paths ? list_paths(peers) : list_avoided_links(peers, columns), list_streams(peers),
                      list_incoming_streams(peers), list_reported_streams(peers), list_reported_incoming_streams(peers),
                      list_reported_commands(peers, shows_paths), list_reported_links(peers, shows_paths),
                      list_classes(status.at("classes"), Json()), list_links(status.at("links"), columns),
                      list_link_usages(status, peers), list_store(status)},
                     options.uses_color);
}

std::string format_peer_status(const Json& peer, bool uses_color) {
  const Json peers = Json::array({peer});
  Rows notes = {{fmt::format("Last heard: {}. Clock uncertainty: {}.", format_age(peer.at("silence_ms")),
                             format_time(peer.at("clock_uncertainty_ms")))}};
  if (peer.at("wall_clock") == "contradicted") {
    notes.push_back({Cell("clock_error_ms is ignored: the two wall clocks differ by more. Check their time sources.",
                          Style::kWarning)});
  }
  if (!peer.at("command_link").is_null()) {
    notes.push_back({"Its commands arrive on " + get_text(peer, "command_link") + "."});
  }
  if (const Json& summary = peer.at("summary"); !summary.is_null() && summary.at("omitted_count") > 0) {
    notes.push_back({format_count(summary.at("omitted_count"), "item") + " did not fit its summary."});
  }
  if (!peer.at("command_warning").is_null()) {
    notes.push_back({Cell("P1 cannot hold: " + get_text(peer, "command_warning"), Style::kFailing)});
  }
  return join_tables(
      {list_peers(peers, nullptr), notes, list_paths(peers), list_streams(peers), list_incoming_streams(peers),
       list_reported_streams(peers), list_reported_incoming_streams(peers), list_reported_commands(peers, true),
       list_reported_links(peers, true), list_link_usages(Json(), peers), list_classes(peer.at("classes"), peer)},
      uses_color);
}

}  // namespace kestrel
