#include "api/router.hpp"

#include <fmt/format.h>

#include <algorithm>
#include "base/strings.hpp"

namespace kestrel {
namespace {

using Arguments = std::vector<std::pair<std::string, std::string>>;

constexpr std::int64_t kMaxMilliseconds = 24h / 1ms;

bool has_name(const Arguments& arguments, std::string_view name) {
  return std::ranges::any_of(arguments, [&](const auto& argument) { return argument.first == name; });
}

std::optional<Arguments> match_path(const HttpTarget& pattern, const HttpTarget& target) {
  if (pattern.segments.size() != target.segments.size()) return std::nullopt;
  Arguments arguments;
  for (std::size_t index = 0; index < pattern.segments.size(); ++index) {
    const std::string& segment = pattern.segments[index];
    if (segment.starts_with('{') && !target.segments[index].empty()) {
      arguments.emplace_back(segment.substr(1, segment.size() - 2), target.segments[index]);
    } else if (segment != target.segments[index]) {
      return std::nullopt;
    }
  }
  return arguments;
}

// An ignored filter would widen a purge, so every mistake is an error.
void add_parameters(const HttpTarget& pattern, const HttpTarget& target, Arguments& arguments) {
  for (const auto& [name, value] : target.parameters) {
    if (!has_name(pattern.parameters, name)) throw RequestError{400, fmt::format("unknown parameter {:?}", name)};
    if (has_name(arguments, name)) throw RequestError{400, fmt::format("parameter {} is repeated", name)};
    if (value.empty()) throw RequestError{400, fmt::format("parameter {} is empty", name)};
    arguments.emplace_back(name, value);
  }
}

}  // namespace

std::string RouteRequest::get_text(std::string_view name) const {
  return std::string(find_header(arguments, name).value_or(""));
}

Duration RouteRequest::get_milliseconds(std::string_view name, Duration default_value, Duration min_value) const {
  const std::string text = get_text(name);
  if (text.empty()) return default_value;
  const auto value = parse_integer<std::int64_t>(text, min_value / 1ms, kMaxMilliseconds);
  if (!value) {
    throw RequestError{400,
                       fmt::format("{} must be an integer from {} to {}", name, min_value / 1ms, kMaxMilliseconds)};
  }
  return *value * 1ms;
}

std::optional<std::size_t> RouteRequest::get_choice(std::string_view name,
                                                    std::span<const std::string_view> choices) const {
  const std::string text = get_text(name);
  if (text.empty()) return std::nullopt;
  const auto match = std::ranges::find(choices, text);
  if (match == choices.end()) {
    throw RequestError{400, fmt::format("{} must be one of {}", name, fmt::join(choices, ", "))};
  }
  return match - choices.begin();
}

void Router::add_route(std::string method, std::string_view pattern, Handler handler, BodyUse body_use) {
  routes_.push_back({std::move(method), parse_target(pattern).value(), std::move(handler), body_use});
}

void Router::route_request(const std::shared_ptr<HttpExchange>& exchange) const try {
  const HttpRequest& request = exchange->get_request();
  const auto target = parse_target(request.target);
  if (!target) throw RequestError{400, "the request target is not a valid path"};
  std::vector<std::string_view> allowed_methods;
  for (const Route& route : routes_) {
    auto arguments = match_path(route.pattern, *target);
    if (!arguments) continue;
    if (route.method == request.method || (route.method == "GET" && request.method == "HEAD")) {
      add_parameters(route.pattern, *target, *arguments);
      if (route.body_use == BodyUse::kRefused && !request.body.empty()) {
        throw RequestError{400, "this route takes no body; put its parameters in the query"};
      }
      return route.handler({exchange, std::move(*arguments)});
    }
    allowed_methods.push_back(route.method);
  }
  if (allowed_methods.empty()) throw RequestError{404, "no such route"};
  const std::string allowed = fmt::format("{}", fmt::join(allowed_methods, ", "));
  HttpResponse response = make_error_response(405, "the method must be " + allowed);
  response.headers.emplace_back("Allow", allowed);
  exchange->send_response(std::move(response));
} catch (const RequestError& error) {
  exchange->send_response(make_error_response(error.status, error.message));
}

}  // namespace kestrel
