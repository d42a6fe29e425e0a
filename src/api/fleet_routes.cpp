#include "api/fleet_routes.hpp"

#include "api/snapshot.hpp"

namespace kestrel {
namespace {

constexpr Duration kBackendTimeout = 8s;
constexpr std::uint64_t kDefaultEventCount = 100;
constexpr std::uint64_t kMaxEventCount = 1000;
constexpr std::size_t kMaxPriorityBodySize = 64 << 10;
constexpr std::array<int, 4> kStatusByFault = {400, 403, 404, 409};

using Operation = std::function<RequestResult<Json>(FleetNode&)>;

// `parse_request` runs on the server's thread, and returns the operation for the node's thread.
void add_route(Router& router, FleetBackend& backend, const std::shared_ptr<TaskQueue>& task_queue, std::string method,
               std::string_view pattern, Operation (*parse_request)(const RouteRequest&)) {
  router.add_route(std::move(method), pattern, [&backend, task_queue, parse_request](const RouteRequest& request) {
    Operation operation = parse_request(request);
    const std::weak_ptr<HttpExchange> exchange = request.exchange;
    request.exchange->set_timeout(kBackendTimeout, [exchange] {
      send_response(exchange,
                    make_error_response(503, "the fleet's thread did not answer; check the state directory's disk"));
    });
    backend.post_request([task_queue, exchange, operation = std::move(operation)](FleetNode& node) {
      task_queue->post_task([exchange, result = operation(node)] {
        send_response(exchange, result ? make_json_response(200, *result)
                                       : make_error_response(kStatusByFault[to_index(result.error().fault)],
                                                             result.error().message));
      });
    });
  });
}

std::optional<std::uint64_t> get_count(const RouteRequest& request, std::string_view name, std::uint64_t max_value) {
  const std::string text = request.get_text(name);
  const auto value = parse_integer<std::uint64_t>(text, 0, max_value);
  if (!value && !text.empty()) {
    throw RequestError{400, fmt::format("{} must be an integer from 0 to {}", name, max_value)};
  }
  return value;
}

Operation parse_event_query(const RouteRequest& request) {
  return [after = get_count(request, "after", INT64_MAX), name = request.get_text("node"),
          limit = get_count(request, "limit", kMaxEventCount).value_or(kDefaultEventCount)](FleetNode& node) {
    std::vector<const Event*> matches;
    for (const Event& event : node.get_event_log().get_events()) {
      if (event.id > after.value_or(0) && (name.empty() || event.node == name)) matches.push_back(&event);
    }
    const std::size_t count = std::min<std::size_t>(limit, matches.size());
    Json events = Json::array();
    for (const Event* event : after ? std::span(matches).first(count) : std::span(matches).last(count)) {
      events.push_back(encode_event(*event));
    }
    return Json{{"events", std::move(events)}};
  };
}

Operation parse_priority_change(const RouteRequest& request) {
  const Bytes& body = request.exchange->get_request().body;
  if (body.size() > kMaxPriorityBodySize) {
    throw RequestError{413, fmt::format("the body is larger than {} bytes", kMaxPriorityBodySize)};
  }
  const RequestError usage{400, R"(the body must be JSON like {"focus": ["drone-7"], "weights": {"drone-1": 2}})"};
  PriorityChange change;
  try {
    const auto json = nlohmann::json::parse(body);
    if (json.contains("focus")) change.focus = json.at("focus").get<std::set<std::string>>();
    if (json.contains("weights")) change.weights = json.at("weights").get<std::map<std::string, double>>();
    const std::size_t field_count = change.focus.has_value() + change.weights.has_value();
    if (field_count == 0 || field_count != json.size()) throw RequestError(usage);
  } catch (const Json::exception&) {
    throw RequestError(usage);
  }
  return [change](FleetNode& node) { return node.change_priorities(change).map(encode_priorities_json); };
}

Operation parse_roster_submission(const RouteRequest& request) {
  std::string_view text = to_text(request.exchange->get_request().body);
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  return [text = std::string(text)](FleetNode& node) {
    return node.submit_roster(text).map([](std::uint64_t version) { return Json{{"version", version}}; });
  };
}

Operation parse_allowance_reset(const RouteRequest& request) {
  return [name = request.get_text("link")](FleetNode& node) {
    return node.reset_allowance(name).map([&] { return Json{{"link", name}, {"used_bytes", 0}}; });
  };
}

Operation parse_priority_query(const RouteRequest& /*request*/) {
  return [](FleetNode& node) { return encode_priorities_json(node.get_priorities()); };
}

}  // namespace

void add_event_routes(Router& router, FleetBackend& backend, const std::shared_ptr<TaskQueue>& task_queue) {
  add_route(router, backend, task_queue, "GET", "/v1/events?after&limit&node", parse_event_query);
}

void add_fleet_control_routes(Router& router, FleetBackend& backend, const std::shared_ptr<TaskQueue>& task_queue) {
  add_route(router, backend, task_queue, "GET", "/v1/video", parse_priority_query);
  add_route(router, backend, task_queue, "PATCH", "/v1/video", parse_priority_change);
  add_route(router, backend, task_queue, "PUT", "/v1/roster", parse_roster_submission);
  add_route(router, backend, task_queue, "POST", "/v1/links/{link}/reset-allowance", parse_allowance_reset);
}

}  // namespace kestrel
