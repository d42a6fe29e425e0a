// The report as one HTML page with no scripts and no outside resources.
#include <fmt/core.h>

#include "lab/recorder.hpp"
#include "lab/svg_chart.hpp"

namespace kestrel::lab {
namespace {

constexpr std::string_view kHead = R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<title>Kestrel lab report</title>
<style>
body { font-family: sans-serif; max-width: 56rem; margin: 1rem auto; padding: 0 1rem; color: #111; background: #fff }
h1 { font-size: 1.3rem } h2 { font-size: 1.1rem } td, th { padding: 0.15rem 1rem 0.15rem 0; text-align: left }
pre { overflow-x: auto; font-size: 0.75rem } .pass { color: #00694b } .FAIL { color: #b3261e; font-weight: bold }
</style>
)";

std::string format_checks(const std::vector<CheckResult>& results) {
  std::string html = "<table><tr><th>Result<th>Metric<th>Value<th>Bound\n";
  for (const auto& [expectation, value, verdict] : results) {
    html += fmt::format("<tr><td class='{0}'>{0}<td>{1}<td>{2}<td>{3}\n", kVerdictNames[to_index(verdict)],
                        escape_markup(expectation.metric),
                        value ? format_metric(expectation.metric, *value) : "not measured", format_bounds(expectation));
  }
  return html + "</table>\n";
}

std::string format_events(const std::vector<EventCost>& events) {
  if (events.empty()) return {};
  std::string html =
      "<h2>Events and their cost</h2>\n<p>Packets that missed their deadline and frames that were not decodable, out "
      "of "
      "those sent until the next event, for at most 10 s. Outages count.</p>\n"
      "<table><tr><th>Time, s<th>Event<th>Commands missed<th>Voice missed<th>Positions missed<th>Frames missed\n";
  for (const EventCost& cost : events) {
    html += fmt::format("<tr><td>{:.3f}<td>", to_seconds(cost.time));
    for (const std::string& description : cost.descriptions) {
      html += fmt::format("<div>{}</div>", escape_markup(description));
    }
    for (std::size_t index = 0; index < kRealTimeClassCount; ++index) {
      const std::uint64_t missed_count = cost.missed_counts[index];
      html += cost.sent_counts[index] == 0
                  ? "<td>-"
                  : fmt::format("<td class='{}'>{}&nbsp;of&nbsp;{}", missed_count > 0 ? "FAIL" : "pass", missed_count,
                                cost.sent_counts[index]);
    }
    html += '\n';
  }
  return html + "</table>\n";
}

using Points = std::vector<std::pair<double, double>>;

Points list_interval_points(const Series& series, Duration interval) {
  Points points;
  for (std::size_t index = 0; index < series.values.size(); ++index) {
    points.emplace_back((static_cast<double>(index) + 0.5) * to_seconds(interval), series.values[index]);
  }
  return points;
}

// A line through the means of the intervals would stretch a short outage over its neighbors.
Points list_step_points(const Series& series, Duration interval) {
  Points points;
  for (const auto& [time, value] : series.changes) {
    if (!points.empty()) points.emplace_back(to_seconds(time), double{points.back().second});
    points.emplace_back(to_seconds(time), value);
  }
  points.emplace_back(static_cast<double>(series.values.size()) * to_seconds(interval), series.changes.back().second);
  return points;
}

std::string format_chart(std::string_view title, const Report& report) {
  Chart chart{std::string(title), "time, s"};
  for (const Series& series : report.series) {
    if (series.chart != title) continue;
    chart.lines.push_back({series.name, series.changes.empty() ? list_interval_points(series, report.series_interval)
                                                               : list_step_points(series, report.series_interval)});
  }
  return chart.lines.empty() ? "" : format_svg_chart(chart);
}

}  // namespace

std::string format_html_report(const Scenario& scenario, const Report& report) {
  const std::vector<CheckResult> results = evaluate_report(scenario, report);
  std::string html(kHead);
  html += fmt::format("<h1>{}</h1>\n<p class='{}'>{}</p>\n", escape_markup(scenario.description),
                      has_passed(results) ? "pass" : "FAIL", has_passed(results) ? "Passed" : "Failed");
  html += format_checks(results) + format_events(report.events) + "<h2>Over time</h2>\n";
  for (const auto title : {kLinkStateChart, kDelayChart, kRatioChart, kGoodputChart, kLoadChart, kQueueChart}) {
    html += format_chart(title, report);
  }
  return html + fmt::format("<h2>All metrics</h2>\n<pre>{}</pre>\n</html>\n",
                            escape_markup(format_text_report(scenario, report)));
}

}  // namespace kestrel::lab
