// Maps a method and a path to a handler, and validates query parameters.
#pragma once

#include <span>

#include "api/http_server.hpp"

namespace kestrel {

// Thrown by RouteRequest and by handlers before they start any work. The router answers with it.
struct RequestError {
  int status = 400;
  std::string message;
};

struct RouteRequest {
  std::shared_ptr<HttpExchange> exchange;
  // The query parameters, and the path segments that the pattern names.
  std::vector<std::pair<std::string, std::string>> arguments;

  // Returns an empty string if the argument is absent. A present one is never empty.
  [[nodiscard]] std::string get_text(std::string_view name) const;
  [[nodiscard]] Duration get_milliseconds(std::string_view name, Duration default_value, Duration min_value) const;
  // Returns the index of the argument in `choices`.
  [[nodiscard]] std::optional<std::size_t> get_choice(std::string_view name,
                                                      std::span<const std::string_view> choices) const;
};

enum class BodyUse : std::uint8_t { kRefused, kAccepted };

class Router {
 public:
  using Handler = std::function<void(const RouteRequest&)>;

  // `pattern` names the variable segments and every allowed query parameter: "/v1/inbox/{peer}/{stream}?timeout_ms".
  // A GET route also serves HEAD. A request with a body gets 400 unless `body_use` is kAccepted.
  void add_route(std::string method, std::string_view pattern, Handler handler, BodyUse body_use = BodyUse::kRefused);
  void route_request(const std::shared_ptr<HttpExchange>& exchange) const;

 private:
  struct Route {
    std::string method;
    HttpTarget pattern;
    Handler handler;
    BodyUse body_use;
  };

  std::vector<Route> routes_;
};

// Does nothing if the client has gone away.
inline void send_response(const std::weak_ptr<HttpExchange>& exchange, HttpResponse response) {
  if (const auto locked = exchange.lock()) locked->send_response(std::move(response));
}

}  // namespace kestrel
